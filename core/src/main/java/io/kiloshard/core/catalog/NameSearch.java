package io.kiloshard.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;

/** Finds the names that a statement may use, without parsing it. It can report false matches. */
final class NameSearch {
  /** PostgreSQL truncates an identifier to the characters that fit in 63 bytes. */
  private static final int MIN_TRUNCATED_BYTES = 60;

  private final String text;

  NameSearch(String sql) {
    text = sql.toLowerCase(Locale.ROOT);
  }

  boolean mayContainName(String name) {
    String word = name.toLowerCase(Locale.ROOT).replace("\"", "\"\"");
    for (int start = text.indexOf(word); start >= 0; start = text.indexOf(word, start + 1)) {
      if (!isWordCharacter(start - 1)
          && (!isWordCharacter(start + word.length())
              || name.getBytes(UTF_8).length >= MIN_TRUNCATED_BYTES)) {
        return true;
      }
    }
    // Unicode escapes can spell any name.
    return text.contains("u&\"");
  }

  private boolean isWordCharacter(int index) {
    return index >= 0
        && index < text.length()
        && (Character.isLetterOrDigit(text.charAt(index)) || text.charAt(index) == '_');
  }
}
