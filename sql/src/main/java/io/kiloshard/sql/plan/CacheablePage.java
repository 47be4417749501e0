package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import io.kiloshard.sql.analysis.KeyValue;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A sorted query that agents can answer from the cached first rows of one partition, and that a
 * global index can restrict to a few shards.
 *
 * @param prefixQuery the query without its keyset condition, ORDER BY and LIMIT, with the sort
 *     columns and the row's bucket after the visible ones
 * @param prefixSql maps the client's parameters to those of {@code prefixQuery}
 * @param cursor the values of the keyset condition, one for each leading sort column
 */
public record CacheablePage(
    Table table,
    ShardStatement prefixQuery,
    RenumberedSql prefixSql,
    List<String> sortColumns,
    String partitionColumnName,
    PartitionColumn partitionColumn,
    KeyValue partitionValue,
    List<KeyValue> cursor,
    boolean includesCursor,
    PageQuery.@Nullable Projection projection) {
  private static final Pattern RELATIVE_TIME =
      Pattern.compile("(?<![a-z])(now|today|tomorrow|yesterday)", Pattern.CASE_INSENSITIVE);

  /** Tests whether the text, read as a date or time, could have another value later. */
  public static boolean mayDependOnClock(String text) {
    return RELATIVE_TIME.matcher(text).find();
  }
}
