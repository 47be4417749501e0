package io.kiloshard.core.catalog;

import java.util.List;
import java.util.Objects;

/**
 * A view, which proxies replace by its query before they plan a statement.
 *
 * @param query SQL whose meaning depends on no session setting other than {@code operatorSchemas}
 * @param operatorSchemas those that the search path must have, because JOIN USING, CASE, NULLIF and
 *     IS DISTINCT FROM cannot name the schema of their operator
 * @param acceptsWrites whether it is known to have neither a CHECK OPTION nor a column default
 */
public record View(
    TableName name, String query, List<String> operatorSchemas, boolean acceptsWrites) {
  /** A catalog that an earlier release has stored lacks the list. */
  public View {
    operatorSchemas = Objects.requireNonNullElse(operatorSchemas, List.of());
  }
}
