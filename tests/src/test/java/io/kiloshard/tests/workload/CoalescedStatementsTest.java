package io.kiloshard.tests.workload;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Runs on an agent that always counts as busy and has 48 senders, with statements that are slow
 * enough to be grouped on any host. Each client checks that it reads its own writes, applied once.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CoalescedStatementsTest {
  private static final int EVENT_LOOP_COUNT = 48;
  private static final int CLIENT_COUNT = 4 * EVENT_LOOP_COUNT;
  private static final int DELAYED_REPLY_COUNT = 100;

  private final TestCluster cluster =
      TestCluster.builder()
          .withShards(2)
          .withAgents(1)
          .withProxies(1)
          .withSetting(Setting.PROXY_EVENT_LOOPS, EVENT_LOOP_COUNT)
          .withSetting(Setting.AGENT_EVENT_LOOPS, 1)
          .withSetting(Setting.BATCH_TARGET_CPU_PERCENT, 0)
          .start();
  private final Connection connection = cluster.openConnection();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> clients = new ArrayList<>();
  private final AtomicBoolean isStopping = new AtomicBoolean();

  CoalescedStatementsTest() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE counters (id int PRIMARY KEY, value int NOT NULL) WITH (shard_key = 'id')",
        "INSERT INTO counters SELECT n, 0 FROM generate_series(0, " + CLIENT_COUNT + ") n");
  }

  @AfterAll
  void stopCluster() throws SQLException {
    executor.close();
    connection.close();
    cluster.close();
  }

  @BeforeEach
  void startClients() throws Exception {
    isStopping.set(false);
    for (int id = 1; id <= CLIENT_COUNT; id++) {
      int counterId = id;
      Connection client = cluster.openConnection();
      clients.add(executor.submit(() -> incrementUntilStopped(client, counterId)));
    }
    waitUntilRepliesAreDelayed();
  }

  @AfterEach
  void stopClients() throws Exception {
    isStopping.set(true);
    for (Future<?> client : clients) {
      client.get();
    }
    clients.clear();
  }

  @Test
  void statementTimeoutEndsAWriteThatWaitsForALock() throws Exception {
    try (Connection holder = cluster.openConnection()) {
      retryOverload(
          () -> {
            Sql.executeSql(
                holder, "ROLLBACK", "BEGIN", "SELECT FROM counters WHERE id = 0 FOR UPDATE");
            return 0;
          });
      // The shorter timeouts expire while the proxy holds the statement.
      for (int timeoutMillis = 1; timeoutMillis <= 256; timeoutMillis *= 2) {
        try (Connection writer = cluster.openConnection()) {
          Sql.executeSql(writer, "SET statement_timeout = " + timeoutMillis);
          String write = "UPDATE counters SET value = 1 WHERE id = 0";
          assertThatThrownBy(() -> retryOverload(() -> Sql.executeUpdate(writer, write)))
              .hasFieldOrPropertyWithValue("SQLState", "57014");
        }
      }
      Sql.executeSql(holder, "COMMIT");
    }

    waitUntilRepliesAreDelayed();
    assertThat(readCounter(connection, 0)).isZero();
  }

  @Test
  void heldStatementsFollowABucketMoveAndASchemaChange() throws Exception {
    long bucket = retryOverload(() -> Sql.queryLong(connection, "SELECT kiloshard.get_bucket(1)"));
    for (String shardName : List.of("shard-0", "shard-1", "shard-0")) {
      cluster.runCommand("bucket", "move", Long.toString(bucket), "--to", shardName);
    }
    retryOverload(() -> Sql.executeUpdate(connection, "ALTER TABLE counters ADD COLUMN note text"));

    waitUntilRepliesAreDelayed();
  }

  private long incrementUntilStopped(Connection client, int id) throws Exception {
    try (client) {
      String increment = "UPDATE counters SET value = value + 1 WHERE id = ?";
      long expectedValue = readCounter(client, id);
      while (!isStopping.get()) {
        retryOverload(() -> Sql.executeUpdate(client, increment, id));
        assertThat(readCounter(client, id)).isEqualTo(++expectedValue);
      }
      return expectedValue;
    }
  }

  private static long readCounter(Connection client, int id) throws Exception {
    return retryOverload(
        () -> Sql.queryLong(client, "SELECT value, pg_sleep(0.03) FROM counters WHERE id = ?", id));
  }

  /** The backlog can make the cluster shed a statement, which then has had no effect. */
  private static <T> T retryOverload(Callable<T> statement) throws Exception {
    while (true) {
      try {
        return statement.call();
      } catch (SQLException e) {
        if (!SqlState.OVERLOADED.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  /** Also returns if a client has failed, which {@link #stopClients} reports. */
  private void waitUntilRepliesAreDelayed() throws Exception {
    double expectedCount = countDelayedReplies() + DELAYED_REPLY_COUNT;
    waitUntil(
        "the agent has delayed " + DELAYED_REPLY_COUNT + " more replies",
        Duration.ofMinutes(2),
        () -> countDelayedReplies() >= expectedCount || clients.stream().anyMatch(Future::isDone));
  }

  private double countDelayedReplies() throws Exception {
    return cluster.sumMetric(Role.AGENT, "kiloshard_agent_delayed_replies_total");
  }
}
