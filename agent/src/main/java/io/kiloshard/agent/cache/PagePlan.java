package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.RowComparator;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What an agent derives once from a page query. Confined to the event loop. */
final class PagePlan {
  private record Variant(ShardStatement statement, int limit) {}

  /** A listing holds this multiple of the rows that a page needs, for the pages that follow. */
  static final int READ_AHEAD_FACTOR = 3;

  /** Read-ahead needs one request that finds its listing for this many new listings. */
  private static final int CREDIT_PER_HIT = 3;

  private static final int MAX_READ_AHEAD_CREDIT = 16;

  private final List<SortKey> sortKeys;

  /** Indexed by the number of leading sort keys that are compared. */
  private final List<RowComparator> comparators;

  /** Bounded, because limits are rounded. */
  private final Map<Variant, ShardStatement> limitedStatements = new HashMap<>();

  private int readAheadCredit = MAX_READ_AHEAD_CREDIT;

  PagePlan(List<SortKey> sortKeys) {
    this.sortKeys = sortKeys;
    comparators =
        IntStream.rangeClosed(0, sortKeys.size())
            .mapToObj(count -> new RowComparator(sortKeys.subList(0, count)))
            .toList();
  }

  RowComparator getComparator() {
    return comparators.getLast();
  }

  void recordLookup(boolean hasListing) {
    readAheadCredit =
        Math.clamp(
            readAheadCredit + (hasListing ? CREDIT_PER_HIT : -1L),
            -MAX_READ_AHEAD_CREDIT,
            MAX_READ_AHEAD_CREDIT);
  }

  /** Returns how many rows a listing reads from all shards for a page that ends at {@code end}. */
  int computeRowCount(int end, boolean isNewListing, ListingPolicy policy, boolean isDiskBound) {
    // One more row shows that the next page's cursor is within the listing.
    long rowCount =
        isDiskBound
            ? end + 1L
            : isNewListing && readAheadCredit <= 0
                ? end
                : Math.max((long) end * READ_AHEAD_FACTOR, policy.minRowCount());
    return (int) Math.min(rowCount, ListingPolicy.MAX_READ_ROW_COUNT);
  }

  ShardStatement limitStatement(ShardStatement statement, int limit) {
    return limitedStatements.computeIfAbsent(
        new Variant(statement, limit), _ -> statement.appendSql(" LIMIT " + limit));
  }

  /** Appends an OFFSET, whose value is an additional last parameter. */
  ShardStatement addOffsetParameter(ShardStatement statement) {
    int[] types = Arrays.copyOf(statement.parameterTypes(), statement.parameterTypes().length + 1);
    types[types.length - 1] = TypeOids.INT8;
    return new ShardStatement(
        statement.sql() + " OFFSET $" + types.length,
        null,
        types,
        statement.access(),
        null,
        statement.effects());
  }

  /** Adds the result format of a prefix's bucket column. */
  Parameters addBucketFormat(Parameters parameters) {
    return parameters.withBinaryColumns(getColumnCount(), getColumnCount() + 1);
  }

  private int getColumnCount() {
    return sortKeys.getLast().columnIndex() + 1;
  }

  /** Returns the number of sorted {@code rows} that the keyset condition removes. */
  int countRowsBeforePage(SortedRows rows, PageCall.Lookup lookup) {
    byte[][] cursor = lookup.cursor();
    if (cursor.length == 0) {
      return 0;
    }
    byte[][] cursorRow = new byte[getColumnCount()][];
    for (int index = 0; index < cursor.length; index++) {
      cursorRow[sortKeys.get(index).columnIndex()] = cursor[index];
    }
    RowBatch bound = RowBatch.encodeRows(List.<byte[][]>of(cursorRow));
    return rows.findRowIndex(
        0, comparators.get(cursor.length).createCursor(bound), !lookup.includesCursor());
  }
}
