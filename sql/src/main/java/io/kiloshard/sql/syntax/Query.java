package io.kiloshard.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query body with the clauses that apply to its result.
 *
 * @param limit null for LIMIT ALL. FETCH FIRST ROW has the literal 1 with an empty span
 * @param locking all FOR UPDATE and FOR SHARE clauses
 */
public record Query(
    Span span,
    List<CommonTable> with,
    QueryBody body,
    List<SortItem> orderBy,
    @Nullable Expression limit,
    @Nullable Expression offset,
    boolean withTies,
    @Nullable Span locking)
    implements Statement {
  public boolean hasRowLimit() {
    return limit != null || offset != null;
  }
}
