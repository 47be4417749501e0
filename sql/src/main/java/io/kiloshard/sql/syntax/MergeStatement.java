package io.kiloshard.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A MERGE. It is no {@link Statement}, because the planner replaces it by others before any
 * analysis.
 *
 * @param condition the condition after ON
 */
public record MergeStatement(
    Span span,
    List<CommonTable> with,
    FromItem.TableReference target,
    FromItem source,
    Expression condition,
    List<Clause> clauses) {

  /** One WHEN clause. */
  public record Clause(boolean isMatched, @Nullable Expression condition, Action action) {}

  /** What follows THEN. */
  public sealed interface Action {}

  public record DoNothing() implements Action {}

  public record Delete() implements Action {}

  public record Update(List<Assignment> assignments) implements Action {}

  /**
   * An INSERT.
   *
   * @param overriding "system" or "user"
   * @param values empty for DEFAULT VALUES
   */
  public record InsertRow(
      List<String> columns, @Nullable String overriding, List<Expression> values)
      implements Action {}
}
