package io.kiloshard.sql.syntax;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Rewrites a statement by replacing disjoint ranges of its text. All other text is unchanged. */
public final class Splicer {
  private record Edit(int start, int end, String text) {}

  private final String sql;
  private final List<Edit> edits = new ArrayList<>();

  public Splicer(String sql) {
    this.sql = sql;
  }

  public void replaceSpan(Span span, String text) {
    edits.add(new Edit(span.start(), span.end(), text));
  }

  /** Insertions at one offset keep the order of the calls. */
  public void insertText(int offset, String text) {
    edits.add(new Edit(offset, offset, text));
  }

  /** Returns the text of {@code span} with the edits that lie inside it. */
  public String renderSpan(Span span) {
    edits.sort(Comparator.comparingInt(Edit::start).thenComparingInt(Edit::end));
    var text = new StringBuilder();
    int offset = span.start();
    for (Edit edit : edits) {
      if (edit.start() >= span.start() && edit.end() <= span.end()) {
        appendSeparated(text, sql.substring(offset, edit.start()));
        appendSeparated(text, edit.text());
        offset = edit.end();
      }
    }
    appendSeparated(text, sql.substring(offset, span.end()));
    return text.toString();
  }

  /** Keeps adjacent tokens apart, as when {@code $1} replaces the string in {@code LIKE'a'}. */
  private static void appendSeparated(StringBuilder text, String fragment) {
    if (!text.isEmpty()
        && !fragment.isEmpty()
        && isWordCharacter(text.charAt(text.length() - 1))
        && isWordCharacter(fragment.charAt(0))) {
      text.append(' ');
    }
    text.append(fragment);
  }

  private static boolean isWordCharacter(char character) {
    return Character.isJavaIdentifierPart(character) || character == '"' || character == '\'';
  }
}
