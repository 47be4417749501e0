package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import io.kiloshard.sql.analysis.KeyValue;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A sorted query of one partition, which the agents' cache or a global index may be able to answer.
 *
 * @param prefixQuery the query without its keyset condition, ORDER BY and LIMIT, with the sort
 *     columns and the row's bucket after the visible ones
 * @param prefixSql maps the client's parameters to those of {@code prefixQuery}
 * @param cursor the values of the keyset condition, one for each leading sort column
 * @param isCacheable false if a condition has a relative time
 * @param indexQuery null unless a global index has the partition in the order of the page
 */
public record CacheablePage(
    Table table,
    ShardStatement prefixQuery,
    RenumberedSql prefixSql,
    PartitionColumn partitionColumn,
    KeyValue partitionValue,
    List<KeyValue> cursor,
    boolean includesCursor,
    PageQuery.@Nullable Projection projection,
    boolean isCacheable,
    @Nullable IndexQuery indexQuery) {
  /**
   * The query on the entries of a global index, without ORDER BY and LIMIT. The sort columns and
   * the row's bucket follow the visible ones.
   */
  public record IndexQuery(
      GlobalIndexSql index, ShardStatement statement, PageQuery.Coverage coverage) {}

  private static final Pattern RELATIVE_TIME =
      Pattern.compile("(?<![a-z])(now|today|tomorrow|yesterday)", Pattern.CASE_INSENSITIVE);

  /** Tests whether the text, read as a date or time, could have another value later. */
  public static boolean mayDependOnClock(String text) {
    return RELATIVE_TIME.matcher(text).find();
  }
}
