package io.kiloshard.tests.isolation;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.isolation.BalanceQueries.assertZeroTotal;
import static io.kiloshard.tests.isolation.BalanceQueries.countCuts;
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
import org.junit.jupiter.params.provider.MethodSource;

/** Promise P7 for statements that read at a timestamp. */
class TimestampReadTest {
  private static TestCluster cluster;

  private final Bank bank = new Bank(cluster);

  TimestampReadTest() throws SQLException {}

  @BeforeAll
  static void startCluster() {
    cluster = BalanceQueries.startCluster();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** An overloaded host can lose its clock, so one series of reads without a cut is enough. */
  @ParameterizedTest
  @MethodSource(BalanceQueries.SOURCE)
  void querySeesWholeTransfersWithoutACut(String script) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    double cutCount;
    double snapshotCount;
    do {
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left for reads without a cut")
          .isPositive();
      cutCount = countCuts(cluster);
      snapshotCount = countSnapshotReads();
      bank.runBeside(
          bank::transferBetweenAccounts, 30, connection -> assertZeroTotal(connection, script));
    } while (countCuts(cluster) > cutCount || countSnapshotReads() == snapshotCount);
  }

  @Test
  void queryOfOnePartitionSeesWholeTransfers() throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(connection, "CREATE INDEX ON accounts (visits, id)");
    }
    bank.runBeside(
        connection -> {
          bank.transferBetweenAccounts(connection);
          // The partition is then often quiet when a query arrives.
          Thread.sleep(20);
        },
        500,
        connection ->
            assertZeroTotal(connection, "SELECT sum(balance) FROM accounts WHERE visits = 0"));
  }

  /** Its second step starts after the shards' history of the timestamp has ended. */
  @Test
  void slowQueryOfSeveralStepsTakesNoCut() throws Exception {
    String sql =
        "SELECT sum(balance) FROM accounts WHERE id > (SELECT -count(pg_sleep(CASE id WHEN %d THEN 3.5 ELSE 0 END)) FROM savings)"
            .formatted(bank.getKey(0));
    bank.runBeside(
        bank::transferBetweenAccounts,
        1,
        connection ->
            waitUntil(
                "an execution takes no cut",
                () -> {
                  double cutCount = countCuts(cluster);
                  assertZeroTotal(connection, sql);
                  return countCuts(cluster) == cutCount;
                }));
  }

  @Test
  void writeAfterAQuerySeesWholeTransfers() throws Exception {
    String sql =
        "WITH total AS (SELECT sum(balance) AS amount FROM accounts) UPDATE savings SET visits = amount FROM total RETURNING visits";
    bank.runBeside(
        bank::transferBetweenAccounts, 10, connection -> assertZeroTotal(connection, sql));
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

  private static double countSnapshotReads() throws IOException, InterruptedException {
    return cluster.sumMetric(
        Role.AGENT, "kiloshard_agent_timestamp_reads_total{outcome=\"snapshot\"");
  }
}
