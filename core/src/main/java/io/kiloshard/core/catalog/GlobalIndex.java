package io.kiloshard.core.catalog;

import java.util.List;
import java.util.Objects;

/**
 * A table with an entry for each row of another table, sharded by its first column. See {@link
 * GlobalIndexSql}.
 *
 * @param name the local index with the same leading columns, which every shard also has. During a
 *     rebuild, two global indexes share it
 * @param columns the indexed columns, then those that identify a row and its bucket
 * @param isReady false until the rows from before the index have entries
 * @param epoch counts the changes of {@code isReady}
 * @param splitValues the values of the first column, as text, that have too many rows for one
 *     shard. They have no entries, and so stay split over the local indexes
 */
public record GlobalIndex(
    String name,
    TableName entries,
    List<String> columns,
    boolean isReady,
    long epoch,
    List<String> includedColumns,
    List<String> splitValues) {
  public static final String ENTRY_TABLE_PREFIX = "kiloshard_index_";

  /** A catalog of format version 1 lacks the last two lists. */
  public GlobalIndex {
    includedColumns = Objects.requireNonNullElse(includedColumns, List.of());
    splitValues = Objects.requireNonNullElse(splitValues, List.of());
  }

  /** An index from a catalog of format version 1 has none. It is unused until it is rebuilt. */
  public boolean hasOutbox() {
    return entries.schema().equals(GlobalUniqueKey.CLAIM_SCHEMA);
  }

  public GlobalIndex withNextEpoch(boolean isNowReady) {
    return new GlobalIndex(
        name, entries, columns, isNowReady, epoch + 1, includedColumns, splitValues);
  }

  public GlobalIndex withSplitValues(List<String> values) {
    return new GlobalIndex(name, entries, columns, isReady, epoch, includedColumns, values);
  }

  public TableName deriveOutboxName() {
    return new TableName(entries.schema(), entries.name() + "_outbox");
  }
}
