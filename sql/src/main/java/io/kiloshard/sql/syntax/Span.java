package io.kiloshard.sql.syntax;

/** A half-open range of UTF-16 offsets in a statement's text. */
public record Span(int start, int end) {
  public String getText(String sql) {
    return sql.substring(start, end);
  }

  public boolean contains(Span other) {
    return start <= other.start && other.end <= end;
  }
}
