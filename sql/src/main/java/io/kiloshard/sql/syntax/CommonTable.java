package io.kiloshard.sql.syntax;

import java.util.List;

/**
 * One entry of a WITH clause.
 *
 * @param span the entry with the WITH keyword or the comma before it
 * @param bodySpan the body with its parentheses
 * @param isRecursive whether the clause says RECURSIVE, so that the body may refer to the entry
 */
public record CommonTable(
    Span span,
    String name,
    List<String> columnNames,
    Statement body,
    Span bodySpan,
    boolean isRecursive,
    Materialization materialization) {
  /** What the entry says before its body. */
  public enum Materialization {
    UNSPECIFIED,
    MATERIALIZED,
    NOT_MATERIALIZED
  }
}
