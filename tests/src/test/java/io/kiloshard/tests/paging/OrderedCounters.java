package io.kiloshard.tests.paging;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One client increments rows on all shards in turn, so no snapshot has a row ahead of an earlier
 * one.
 */
final class OrderedCounters {
  private static final int ROW_COUNT = 8;
  private static final int ROUND_COUNT = 25;
  private static final int READER_COUNT = 4;

  private OrderedCounters() {}

  /**
   * Repeats {@code query} during the increments.
   *
   * @param query returns {@code total} of the rows of merchant 1 in {@code counters}, by {@code id}
   */
  static void assertQuerySeesCommitOrder(TestCluster cluster, String indexOptions, String query)
      throws Exception {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE counters (id int PRIMARY KEY, merchant int NOT NULL, total int NOT NULL) WITH (shard_key = 'id')",
          "INSERT INTO counters SELECT n, 1, 0 FROM generate_series(1, " + ROW_COUNT + ") n",
          "CREATE INDEX ON counters (merchant, id) " + indexOptions);
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        Future<?> writer = executor.submit(() -> incrementRows(connection));
        var readers = new ArrayList<Future<Integer>>();
        for (int index = 0; index < READER_COUNT; index++) {
          readers.add(executor.submit(() -> checkReads(cluster, query, writer)));
        }
        writer.get();
        for (Future<Integer> reader : readers) {
          assertThat(reader.get()).isPositive();
        }
      } finally {
        executeSql(connection, "DROP TABLE counters");
      }
    }
  }

  private static boolean incrementRows(Connection connection) throws SQLException {
    for (int index = 0; index < ROUND_COUNT * ROW_COUNT; index++) {
      executeSql(
          connection,
          "UPDATE counters SET total = total + 1 WHERE id = " + (index % ROW_COUNT + 1));
    }
    return true;
  }

  /** Returns the number of reads. */
  private static int checkReads(TestCluster cluster, String query, Future<?> writer)
      throws SQLException {
    int readCount = 0;
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      do {
        var totals = new ArrayList<Integer>();
        try (ResultSet rows = statement.executeQuery(query)) {
          while (rows.next()) {
            totals.add(rows.getInt("total"));
          }
        }
        assertThat(totals).hasSize(ROW_COUNT).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(totals.getFirst() - totals.getLast())
            .as("the range of %s", totals)
            .isLessThan(2);
        readCount++;
      } while (!writer.isDone());
    }
    return readCount;
  }
}
