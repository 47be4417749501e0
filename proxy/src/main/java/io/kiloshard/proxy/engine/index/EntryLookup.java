package io.kiloshard.proxy.engine.index;

import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.EntryTable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the entries of a global index that correspond to a page of its table. Thread-safe. */
public final class EntryLookup {
  private static final short[] ALL_BINARY = {Parameters.BINARY_FORMAT};

  private final String indexName;
  private final ShardStatement statement;

  /** Bounded, because only shallow pages use an index. */
  private final Map<Integer, ShardStatement> limitedStatements = new ConcurrentHashMap<>();

  private EntryLookup(EntryTable sql, CacheablePage page, boolean descending) {
    indexName = sql.index().name();
    statement =
        ShardStatement.of(
            ShardStatement.Access.READ,
            sql.formatPage(
                page.sortColumns().size(), descending, page.cursor().size(), page.includesCursor()),
            IntStream.rangeClosed(0, page.cursor().size())
                .map(key -> sql.getColumn(key).typeOid())
                .toArray());
  }

  /** Returns null unless a complete index starts with the partition column and the sort columns. */
  public static @Nullable EntryLookup planLookup(CacheablePage page, List<SortKey> sortKeys) {
    boolean descending = sortKeys.getFirst().descending();
    List<String> columns =
        Stream.concat(Stream.of(page.partitionColumnName()), page.sortColumns().stream()).toList();
    for (GlobalIndex index : page.table().listLookupIndexes()) {
      if (index.isReady()
          && Collections.indexOfSubList(index.columns(), columns) == 0
          && sortKeys.stream().allMatch(key -> key.descending() == descending)) {
        return new EntryLookup(new EntryTable(page.table(), index), page, descending);
      }
    }
    return null;
  }

  public String getIndexName() {
    return indexName;
  }

  /** Returns the bucket of the entries whose first key is the binary {@code partitionValue}. */
  public int getBucket(byte[] partitionValue) {
    int typeOid = statement.parameterTypes()[0];
    return ShardKeys.getBucket(typeOid, typeOid, true, partitionValue);
  }

  /** All values are binary. The call returns each entry's sort keys, then its row's bucket. */
  public ShardCall createCall(byte[] partitionValue, byte[][] cursor, int limit) {
    byte[][] values = new byte[cursor.length + 1][];
    values[0] = partitionValue;
    System.arraycopy(cursor, 0, values, 1, cursor.length);
    return new ShardCall(
        limitedStatements.computeIfAbsent(limit, _ -> statement.appendSql(" LIMIT " + limit)),
        new Parameters(ALL_BINARY, values, ALL_BINARY));
  }
}
