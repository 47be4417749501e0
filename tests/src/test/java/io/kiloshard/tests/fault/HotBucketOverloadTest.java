package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HotBucketOverloadTest {
  private static final int CLIENT_COUNT = 80;
  private static final String SLOW_INCREMENT =
      "UPDATE hot_bucket SET value = value + 1 WHERE id = 1 RETURNING pg_sleep(0.06)";

  private final Map<String, String> sqlStatesByMessage = new ConcurrentHashMap<>();
  private final AtomicLong commitCount = new AtomicLong();
  private volatile boolean stopped;

  @Test
  void excessTransactionsOnOneRowAreRejectedWithoutEffect() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE hot_bucket (id int PRIMARY KEY, value int) WITH (shard_key = 'id')",
          "INSERT INTO hot_bucket VALUES (1, 0)");
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index = 0; index < CLIENT_COUNT; index++) {
          var _ = executor.submit(this::runClient);
        }
        try {
          waitUntil(
              "a transaction is rejected",
              () ->
                  sqlStatesByMessage.keySet().stream()
                      .anyMatch(message -> message.endsWith("waiting for one bucket")));
        } finally {
          stopped = true;
        }
      }

      assertThat(sqlStatesByMessage.values()).containsOnly("53300");
      assertThat(Sql.queryLong(connection, "SELECT value FROM hot_bucket"))
          .isEqualTo(commitCount.get());
    }
  }

  private Void runClient() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      while (!stopped) {
        try {
          Sql.executeSql(connection, "BEGIN", SLOW_INCREMENT, "COMMIT");
          commitCount.incrementAndGet();
        } catch (SQLException e) {
          sqlStatesByMessage.put(e.getMessage(), e.getSQLState());
          Sql.executeSql(connection, "ROLLBACK");
        }
      }
    }
    return null;
  }
}
