package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.Timestamps;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times one page far into a merchant's orders, by OFFSET and by keyset, and checks its rows. */
public final class DeepPage {
  private static final String SELECTION = "SELECT * FROM orders WHERE merchant_id = ";
  private static final String ORDERING =
      " ORDER BY created_at DESC, order_id DESC LIMIT " + PageCheck.PAGE_SIZE;

  private record SortKey(long createdMicros, long orderId) {}

  /** The latencies of the repeated executions of one query. */
  public record Timing(double minMillis, double medianMillis, double maxMillis) {}

  private final Connection connection;
  private final String offsetQuery;
  private final String keysetQuery;
  private final List<SortKey> expectedKeys;

  /** Computes the expected rows of page {@code pageNumber}, counted from 1. Nobody may write. */
  public DeepPage(Connection connection, Dataset dataset, int merchantId, int pageNumber)
      throws SQLException {
    if (pageNumber < 2) {
      throw new IllegalArgumentException(
          "the page number must be at least 2, but is " + pageNumber);
    }
    this.connection = connection;
    long offset = (pageNumber - 1L) * PageCheck.PAGE_SIZE;
    List<SortKey> keys =
        streamNewestFirst(dataset, merchantId)
            .skip(offset - 1)
            .limit(PageCheck.PAGE_SIZE + 1)
            .toList();
    if (keys.size() < 2) {
      throw new IllegalArgumentException(
          "merchant %d has no page %d; load more --orders or fewer --merchants"
              .formatted(merchantId, pageNumber));
    }
    expectedKeys = keys.subList(1, keys.size());
    SortKey bound = keys.getFirst();
    offsetQuery = SELECTION + merchantId + ORDERING + " OFFSET " + offset;
    keysetQuery =
        "%s%d AND (created_at, order_id) < ('%s', %d)%s"
            .formatted(
                SELECTION,
                merchantId,
                Timestamps.formatMicros(bound.createdMicros),
                bound.orderId,
                ORDERING);
  }

  /** Orders that earlier runs placed are newer than all loaded ones, and are sorted here. */
  private Stream<SortKey> streamNewestFirst(Dataset dataset, int merchantId) throws SQLException {
    int lastIndex = dataset.getOrderCount() - 1;
    String lastLoadedTime = Timestamps.formatMicros(Dataset.computeCreatedMicros(lastIndex));
    Stream<SortKey> placedKeys =
        readKeys(SELECTION + merchantId + " AND created_at > '" + lastLoadedTime + "'").stream()
            .sorted(
                Comparator.comparingLong(SortKey::createdMicros)
                    .thenComparingLong(SortKey::orderId)
                    .reversed());
    Stream<SortKey> loadedKeys =
        IntStream.generate(
                dataset.getMerchantSequence().openCursor(merchantId, lastIndex + 1)::readOrderIndex)
            .takeWhile(index -> index >= 0)
            .mapToObj(
                index ->
                    new SortKey(
                        Dataset.computeCreatedMicros(index),
                        dataset.computeOrderId(index, dataset.computeBuyerId(index))));
    return Stream.concat(placedKeys, loadedKeys);
  }

  public Timing measureOffsetQuery(int repeatCount) throws SQLException {
    return measureQuery(offsetQuery, repeatCount);
  }

  public Timing measureKeysetQuery(int repeatCount) throws SQLException {
    return measureQuery(keysetQuery, repeatCount);
  }

  public List<String> explainOffsetQuery() throws SQLException {
    var lines = new ArrayList<String>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("EXPLAIN ANALYZE " + offsetQuery)) {
      while (rows.next()) {
        lines.add(rows.getString(1));
      }
    }
    return lines;
  }

  private Timing measureQuery(String query, int repeatCount) throws SQLException {
    double[] millis = new double[repeatCount];
    for (int index = 0; index < repeatCount; index++) {
      long startNanos = System.nanoTime();
      List<SortKey> keys = readKeys(query);
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
      if (!keys.equals(expectedKeys)) {
        throw new IllegalStateException(
            "wrong answer to %s: got %s, expected %s".formatted(query, keys, expectedKeys));
      }
    }
    Arrays.sort(millis);
    return new Timing(millis[0], millis[repeatCount / 2], millis[repeatCount - 1]);
  }

  private List<SortKey> readKeys(String query) throws SQLException {
    var keys = new ArrayList<SortKey>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        byte[] time = rows.getString("created_at").getBytes(StandardCharsets.US_ASCII);
        keys.add(
            new SortKey(Timestamps.parseMicros(time, 0, time.length), rows.getLong("order_id")));
      }
    }
    return keys;
  }
}
