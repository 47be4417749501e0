package io.kiloshard.tests.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;

/**
 * Transfers amounts between rows of one listing on different shards, and checks that each page has
 * the constant total and is as new as an earlier read of one row.
 */
final class PageTransfers {
  private static final int ROW_COUNT = 8;

  private final TestCluster cluster;
  private final String table;
  private final AtomicBoolean isRunning = new AtomicBoolean(true);

  /** Creates {@code table}, with {@code indexOptions} after its index's key columns. */
  PageTransfers(TestCluster cluster, String table, String indexOptions) throws SQLException {
    this.cluster = cluster;
    this.table = table;
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE %s (id int PRIMARY KEY, owner int NOT NULL, amount int, version int) WITH (shard_key = 'id')"
              .formatted(table),
          "INSERT INTO %s SELECT n, 1, 0, 0 FROM generate_series(1, %d) n"
              .formatted(table, ROW_COUNT),
          "CREATE INDEX ON %s (owner, id) %s".formatted(table, indexOptions));
    }
  }

  /**
   * Checks pages until {@code disturbance} has ended and {@code transferCount} transfers are done.
   */
  void checkPages(int transferCount, Runnable disturbance) throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> readers =
          List.of(executor.submit(this::readPages), executor.submit(this::readPages));
      try {
        Future<?> disturbed = executor.submit(disturbance);
        writeTransfers(count -> count < transferCount || !disturbed.isDone());
        disturbed.get();
      } finally {
        isRunning.set(false);
      }
      for (Future<Integer> reader : readers) {
        assertThat(reader.get()).isPositive();
      }
    }
  }

  private void writeTransfers(IntPredicate continues) throws SQLException, InterruptedException {
    var random = new Random(1);
    String update =
        "UPDATE " + table + " SET amount = amount + ?, version = version + 1 WHERE id = ?";
    try (Connection writer = cluster.openConnection()) {
      writer.setAutoCommit(false);
      for (int count = 0; continues.test(count); count++) {
        Sql.executeUpdate(writer, update, 1, 1);
        Sql.executeUpdate(writer, update, -1, 2 + random.nextInt(ROW_COUNT - 1));
        writer.commit();
        // The pauses let pages return to the cache or the index.
        Thread.sleep(random.nextInt(10) == 0 ? 250 : random.nextInt(5));
      }
    }
  }

  private int readPages() throws SQLException {
    int pageCount = 0;
    try (Connection reader = cluster.openConnection(1)) {
      for (; isRunning.get(); pageCount++) {
        int id = 1 + pageCount % ROW_COUNT;
        long version = Sql.queryLong(reader, "SELECT version FROM " + table + " WHERE id = ?", id);
        List<List<String>> page =
            Sql.queryRows(
                reader,
                "SELECT amount, version FROM " + table + " WHERE owner = 1 ORDER BY id LIMIT 20");
        assertThat(page.stream().mapToInt(row -> Integer.parseInt(row.getFirst())).sum())
            .as("total of %s", page)
            .isZero();
        assertThat(Long.parseLong(page.get(id - 1).getLast()))
            .as("row %d of %s", id, page)
            .isGreaterThanOrEqualTo(version);
      }
    }
    return pageCount;
  }
}
