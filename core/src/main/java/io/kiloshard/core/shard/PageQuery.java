package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sorted query whose first rows an agent merges over several shards. The statements end with
 * ORDER BY, and the agent appends LIMIT.
 *
 * @param prefix null if the query cannot be answered from the agent's cache
 * @param index null unless a global index has the partition of {@code prefix} in the query's order
 */
public record PageQuery(
    ShardStatement statement,
    List<SortKey> sortKeys,
    @Nullable Prefix prefix,
    @Nullable Index index) {
  /** Each request looks its query up, and nearly always finds the same instance. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || other instanceof PageQuery query
            && statement.equals(query.statement)
            && sortKeys.equals(query.sortKeys)
            && Objects.equals(prefix, query.prefix)
            && Objects.equals(index, query.index);
  }

  @Override
  public int hashCode() {
    return statement.hashCode();
  }

  /**
   * The query on the entries of a global index.
   *
   * @param statement has the query's parameters. It returns the query's columns and then the row's
   *     bucket, of type int4
   */
  public record Index(ShardStatement statement, Coverage coverage) {}

  /** How much of a query the entries can answer. */
  public enum Coverage {
    /** They are its rows. */
    ROWS,
    /** They have the sort keys of its rows, but lack other columns. */
    KEYS,
    /** They lack a column of a condition, so some belong to no row of the result. */
    CANDIDATES
  }

  /**
   * The query without its keyset condition, so that all pages of one listing share its first rows.
   * Its result depends only on its parameters and on the rows of one partition of {@code table}. A
   * partition is the set of rows with one value in one column, such as a merchant's orders.
   *
   * @param statement returns the row's bucket as an additional last column, of type int4
   * @param projection null unless the query lists its whole partition by a unique sort key
   */
  public record Prefix(
      ShardStatement statement, TableName table, @Nullable Projection projection) {}

  /**
   * The table columns that a prefix returns before the bucket, of which the last are {@code
   * sortColumns}.
   *
   * @param partitionIndex the index of its column in {@link WriteScope#partitionColumns}
   * @param hasCanonicalLastKey whether equal values of the last sort column have equal bytes
   */
  public record Projection(
      List<String> columns,
      List<String> sortColumns,
      int partitionIndex,
      boolean hasCanonicalLastKey) {}
}
