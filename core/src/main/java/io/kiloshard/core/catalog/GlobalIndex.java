package io.kiloshard.core.catalog;

import java.util.List;

/**
 * A table of entries, sharded by its first column, that tells which buckets have the rows with a
 * given value. Every visible row has an entry, but an entry may have no row.
 *
 * @param name the local index with the same leading columns, which every shard also has
 * @param columns the indexed columns, then those of the primary key
 * @param isReady false until the rows from before the index have entries
 * @param epoch stored in each entry. Once it rises, no write that knew an older epoch can commit
 */
public record GlobalIndex(
    String name, TableName entries, List<String> columns, boolean isReady, long epoch) {
  public static final String ENTRY_TABLE_PREFIX = "kiloshard_index_";
}
