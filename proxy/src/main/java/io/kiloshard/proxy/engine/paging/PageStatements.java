package io.kiloshard.proxy.engine.paging;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.FetchSizes;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.SqlTemplate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the sorted, limited and sampling statements of a scatter from its query. Thread-safe. */
final class PageStatements {
  private final ShardStatement query;
  private final List<SortKey> sortKeys;
  private final List<SortKey> sampleKeys = new ArrayList<>();
  private final RowComparator rowComparator;
  private final PageCalls pageCalls;
  private final boolean withTies;
  private final String lockingClause;

  /** Keyed by rounded limits, of which there are fewer than 128. */
  private final Map<Long, ShardStatement> limitedStatements = new ConcurrentHashMap<>();

  private final PositionEstimator positionEstimator = new PositionEstimator();

  private volatile @Nullable ShardStatement offsetStatement;
  private volatile @Nullable ShardStatement sampleStatement;

  PageStatements(
      ShardStatement query,
      List<SortKey> sortKeys,
      boolean withTies,
      String lockingClause,
      @Nullable CacheablePage cacheable) {
    pageCalls = new PageCalls(query, sortKeys, cacheable);
    this.query = query;
    this.sortKeys = List.copyOf(sortKeys);
    this.withTies = withTies;
    this.lockingClause = lockingClause;
    rowComparator = new RowComparator(sortKeys);
    for (SortKey key : sortKeys) {
      sampleKeys.add(
          new SortKey(sampleKeys.size(), key.typeOid(), key.descending(), key.nullsFirst()));
    }
  }

  String getSql() {
    return query.sql();
  }

  PageCalls getPageCalls() {
    return pageCalls;
  }

  PositionEstimator getPositionEstimator() {
    return positionEstimator;
  }

  RowComparator getRowComparator() {
    return rowComparator;
  }

  RowComparator createSampleComparator() {
    return new RowComparator(sampleKeys);
  }

  /**
   * Returns the statement for a shard's first {@code rowCount} rows, or up to half as many more.
   * The limit is a literal, because a generic plan assumes that a parameter selects a tenth of the
   * rows.
   */
  ShardStatement getLimitedStatement(long rowCount) {
    return limitedStatements.computeIfAbsent(
        FetchSizes.roundLimit(rowCount), this::createLimitedStatement);
  }

  /** Selects at least {@code rowCount} rows, after the first {@code position} rows. */
  ShardCall createRowCall(Parameters parameters, long position, int rowCount) {
    if (position == 0) {
      return new ShardCall(getLimitedStatement(rowCount), parameters);
    }
    ShardStatement statement = offsetStatement;
    if (statement == null) {
      statement = deriveStatement(2, sql -> sql + formatOrderBy(sortKeys) + formatRange());
      offsetStatement = statement;
    }
    return new ShardCall(statement, appendCounts(parameters, position, rowCount));
  }

  /** Selects the sort key of each {@code stride}-th row after the first {@code position} rows. */
  ShardCall createSampleCall(Parameters parameters, long position, int sampleCount, long stride) {
    Parameters arguments = appendCounts(parameters, position, sampleCount * stride, stride);
    return new ShardCall(
        getSampleStatement(), arguments.withResultFormats(Parameters.BINARY_FORMAT));
  }

  ShardStatement getSampleStatement() {
    ShardStatement statement = sampleStatement;
    if (statement == null) {
      statement = deriveStatement(3, this::formatSampleQuery);
      sampleStatement = statement;
    }
    return statement;
  }

  private ShardStatement createLimitedStatement(long rowCount) {
    var suffix = new StringBuilder(formatOrderBy(sortKeys));
    if (rowCount != Long.MAX_VALUE) {
      suffix.append(
          withTies ? " FETCH FIRST " + rowCount + " ROWS WITH TIES" : " LIMIT " + rowCount);
    }
    if (!lockingClause.isEmpty()) {
      suffix.append(' ').append(lockingClause);
    }
    return query.appendSql(suffix.toString());
  }

  /** PostgreSQL drops the subquery's unused columns, which allows an index-only scan. */
  private String formatSampleQuery(String sql) {
    int lastColumnIndex = sortKeys.stream().mapToInt(SortKey::columnIndex).max().orElseThrow();
    String columns =
        IntStream.rangeClosed(0, lastColumnIndex)
            .mapToObj(index -> "c" + index)
            .collect(joining(", "));
    String keys = sortKeys.stream().map(key -> "c" + key.columnIndex()).collect(joining(", "));
    String sorted =
        "SELECT %s FROM (%s) AS source (%s)%s%s"
            .formatted(keys, sql, columns, formatOrderBy(sampleKeys), formatRange());
    String numbered =
        "SELECT *, pg_catalog.row_number() OVER (ROWS UNBOUNDED PRECEDING) FROM (%s) AS sorted"
            .formatted(sorted);
    return "SELECT %s FROM (%s) AS numbered WHERE row_number %% $%s = 0"
        .formatted(keys, numbered, query.parameterTypes().length + 3);
  }

  private String formatRange() {
    int parameterCount = query.parameterTypes().length;
    return " OFFSET $" + (parameterCount + 1) + " LIMIT $" + (parameterCount + 2);
  }

  static String formatOrderBy(List<SortKey> keys) {
    return keys.isEmpty()
        ? ""
        : keys.stream().map(PageStatements::formatSortKey).collect(joining(", ", " ORDER BY ", ""));
  }

  private static String formatSortKey(SortKey key) {
    String item = (key.columnIndex() + 1) + (key.descending() ? " DESC" : "");
    if (key.nullsFirst() == key.descending()) {
      return item;
    }
    return item + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  /** Rewrites both texts of the query, with {@code addedCount} more bigint parameters. */
  private ShardStatement deriveStatement(int addedCount, UnaryOperator<String> rewrite) {
    int parameterCount = query.parameterTypes().length;
    int[] types = Arrays.copyOf(query.parameterTypes(), parameterCount + addedCount);
    Arrays.fill(types, parameterCount, types.length, TypeOids.INT8);
    String filteredSql = query.filteredSql();
    if (filteredSql != null) {
      // The bucket filter must remain the last parameter.
      filteredSql =
          rewrite.apply(
              SqlTemplate.renumberParameter(filteredSql, parameterCount + 1, types.length + 1));
    }
    return new ShardStatement(
        rewrite.apply(query.sql()), filteredSql, types, query.access(), null, query.effects());
  }

  private static Parameters appendCounts(Parameters parameters, long... counts) {
    Parameters result = parameters;
    for (long count : counts) {
      result = result.appendBigint(count);
    }
    return result;
  }
}
