package io.kiloshard.core.catalog;

import java.util.List;

/**
 * A foreign key of a table.
 *
 * @param assignsColumns whether it has a SET NULL or SET DEFAULT action
 * @param assignsDefaults whether it has a SET DEFAULT action
 */
public record ForeignKey(
    String name,
    List<String> columns,
    TableName target,
    List<String> targetColumns,
    boolean assignsColumns,
    boolean assignsDefaults,
    boolean cascadesUpdates,
    boolean cascadesDeletes) {
  /** Tests whether a write to {@code target} can change rows of the referencing table. */
  public boolean hasAction() {
    return assignsColumns || cascadesUpdates || cascadesDeletes;
  }
}
