package io.kiloshard.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or, without assignments, a DELETE.
 *
 * @param from the entries of FROM or USING
 * @param whereEnd the offset where the WHERE clause ends, or where it would be inserted
 */
public record Modification(
    Span span,
    List<CommonTable> with,
    FromItem.TableReference table,
    List<Assignment> assignments,
    List<FromItem> from,
    @Nullable Expression where,
    int whereEnd,
    List<SelectItem> returning)
    implements Statement {

  public boolean mayDelete() {
    return assignments.isEmpty();
  }
}
