package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise P7 at a timestamp, and without a clock. */
class TimestampReadTest {
  private static TestCluster cluster;

  private final Bank bank = new Bank(cluster);

  TimestampReadTest() throws SQLException {}

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(3).withAgents(1).withProxies(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** An overloaded host can lose its clock, so one series of reads without a cut is enough. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(balance) FROM accounts",
        "SELECT balance FROM accounts",
        "SELECT balance FROM accounts ORDER BY balance, id LIMIT 100",
        "SELECT a.balance FROM accounts a JOIN savings s ON s.id + 0 = a.id + s.visits",
        "SELECT sum(balance) FROM accounts GROUP BY id % 2"
      })
  void querySeesWholeTransfersWithoutACut(String query) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    double cutCount;
    double snapshotCount;
    do {
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left for reads without a cut")
          .isPositive();
      cutCount = countCuts();
      snapshotCount = countSnapshotReads();
      bank.runBeside(
          bank::transferBetweenAccounts,
          30,
          connection -> assertThat(sumRows(connection, query)).isZero());
    } while (countCuts() > cutCount || countSnapshotReads() == snapshotCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // Each shard's result needs a portal.
        "SELECT balance, repeat('x', 500000) FROM accounts",
        "WITH total AS (SELECT sum(balance) AS amount FROM accounts) UPDATE savings SET visits = amount FROM total RETURNING visits"
      })
  void unsupportedStatementSeesWholeTransfers(String sql) throws Exception {
    bank.runBeside(
        bank::transferBetweenAccounts,
        10,
        connection -> assertThat(sumRows(connection, sql)).isZero());
  }

  @Test
  void querySeesAcknowledgedAndOwnWrites() throws SQLException {
    String selectTotal = "SELECT sum(balance) FROM accounts";
    try (Connection writer = bank.openConnection(0);
        Connection reader = bank.openConnection(0)) {
      for (int total = 1; total <= 50; total++) {
        executeSql(writer, "BEGIN");
        assertThat(queryLong(writer, selectTotal)).isEqualTo(total - 1);
        executeSql(writer, Bank.formatUpdate("accounts", bank.drawKey(), 1));
        assertThat(queryLong(writer, selectTotal)).isEqualTo(total);
        executeSql(writer, "COMMIT");
        assertThat(queryLong(reader, selectTotal)).isEqualTo(total);
      }
    }
  }

  private static long sumRows(Connection connection, String sql) throws SQLException {
    return queryRows(connection, sql).stream()
        .mapToLong(row -> Long.parseLong(row.getFirst()))
        .sum();
  }

  private static double countCuts() throws IOException, InterruptedException {
    return cluster.sumMetric(Role.PROXY, "kiloshard_proxy_statement_cuts_total");
  }

  private static double countSnapshotReads() throws IOException, InterruptedException {
    return cluster.sumMetric(
        Role.AGENT, "kiloshard_agent_timestamp_reads_total{outcome=\"snapshot\"");
  }
}
