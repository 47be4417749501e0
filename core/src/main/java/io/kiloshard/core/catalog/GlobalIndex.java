package io.kiloshard.core.catalog;

import java.util.List;
import java.util.Objects;

/**
 * A table of entries that is sharded by its first column. In a lookup index, proxies write entries
 * that tell which buckets have the rows with a given value: every visible row has an entry, but an
 * entry may have no row. For a covering index see {@link CoveringIndex}.
 *
 * @param name the local index with the same leading columns, which every shard also has
 * @param columns the indexed columns, then those of the primary key
 * @param isReady false until the rows from before the index have entries
 * @param epoch stored in each entry. Once it rises, no write that knew an older epoch can commit
 * @param includedColumns empty in a lookup index, and absent from a catalog of format version 1
 */
public record GlobalIndex(
    String name,
    TableName entries,
    List<String> columns,
    boolean isReady,
    long epoch,
    List<String> includedColumns) {
  public static final String ENTRY_TABLE_PREFIX = "kiloshard_index_";

  public GlobalIndex {
    includedColumns = Objects.requireNonNullElse(includedColumns, List.of());
  }

  public boolean hasIncludedColumns() {
    return !includedColumns.isEmpty();
  }

  public GlobalIndex withNextEpoch(boolean isNowReady) {
    return new GlobalIndex(name, entries, columns, isNowReady, epoch + 1, includedColumns);
  }

  /** Returns the outbox table of a covering index. */
  public TableName deriveOutboxName() {
    return new TableName(entries.schema(), entries.name() + "_outbox");
  }
}
