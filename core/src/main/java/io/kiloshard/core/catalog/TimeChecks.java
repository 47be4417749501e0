package io.kiloshard.core.catalog;

import java.util.List;
import java.util.Locale;

/**
 * The objects through which a statement can evaluate a CHECK constraint that reads the time. Names
 * have no schema.
 *
 * @param tableNames the tables with such a constraint, and those whose foreign key actions reach
 *     one
 * @param typeNames the domains with such a constraint, and the types and tables that contain one
 */
public record TimeChecks(List<String> tableNames, List<String> typeNames) {
  public static final TimeChecks NONE = new TimeChecks(List.of(), List.of());

  public boolean hasConstraints() {
    return !tableNames.isEmpty() || !typeNames.isEmpty();
  }

  /** Tests whether {@code sql} may evaluate such a constraint. A false match only costs time. */
  public boolean isReachableFrom(String sql, boolean isWrite) {
    if (!isWrite) {
      return containsAnyName(sql, typeNames);
    }
    // A default, a generated column or a constraint of any table can cast to a domain.
    return !typeNames.isEmpty() || containsAnyName(sql, tableNames);
  }

  private static boolean containsAnyName(String sql, List<String> names) {
    if (names.isEmpty()) {
      return false;
    }
    String text = sql.toLowerCase(Locale.ROOT);
    return text.contains("u&\"")
        || names.stream()
            .anyMatch(
                name -> containsWord(text, name.toLowerCase(Locale.ROOT).replace("\"", "\"\"")));
  }

  private static boolean containsWord(String text, String word) {
    for (int start = text.indexOf(word); start >= 0; start = text.indexOf(word, start + 1)) {
      if (!isWordCharacter(text, start - 1) && !isWordCharacter(text, start + word.length())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isWordCharacter(String text, int index) {
    return index >= 0
        && index < text.length()
        && (Character.isLetterOrDigit(text.charAt(index)) || text.charAt(index) == '_');
  }
}
