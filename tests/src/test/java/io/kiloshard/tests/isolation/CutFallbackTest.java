package io.kiloshard.tests.isolation;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.isolation.BalanceQueries.assertZeroTotal;
import static io.kiloshard.tests.isolation.BalanceQueries.countCuts;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Promise P7 in a cluster that has lost its time source. */
class CutFallbackTest {
  private static TestCluster cluster;

  private final Bank bank = new Bank(cluster);

  CutFallbackTest() throws SQLException {}

  @BeforeAll
  static void startCluster() {
    cluster = BalanceQueries.startCluster();
    cluster.stopNode("id-server-0");
    waitUntil(
        "the proxy has no clock",
        () ->
            cluster
                .readMetrics("proxy-0")
                .lines()
                .anyMatch(line -> line.matches("kiloshard_clock_width_seconds.* \\+Inf")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(BalanceQueries.SOURCE)
  void querySeesWholeTransfersOnACut(String script) throws Exception {
    double cutCount = countCuts(cluster);
    bank.runBeside(
        bank::transferBetweenAccounts,
        1,
        connection ->
            waitUntil(
                "the query has taken five cuts",
                () -> {
                  assertZeroTotal(connection, script);
                  return countCuts(cluster) >= cutCount + 5;
                }));
  }

  /** Both queries of each transaction read its cut, although transfers commit between them. */
  @Test
  void repeatableReadSeesOneStateOnACut() throws Exception {
    String selectBalances = "SELECT balance, id FROM accounts ORDER BY id";
    double cutCount = countCuts(cluster);
    try (Connection observer = bank.openConnection(0)) {
      bank.runBeside(
          bank::transferBetweenAccounts,
          20,
          connection -> {
            executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            // The other shards are first used after later commits.
            String firstBalance =
                queryString(
                    connection, "SELECT balance FROM accounts WHERE id = ?", bank.getKey(0));
            waitUntil(
                "a later transfer has committed",
                () ->
                    !queryString(
                            observer, "SELECT balance FROM accounts WHERE id = ?", bank.getKey(0))
                        .equals(firstBalance));
            assertZeroTotal(connection, selectBalances);
            assertThat(queryRows(connection, selectBalances))
                .contains(List.of(firstBalance, Integer.toString(bank.getKey(0))));
            executeSql(connection, "COMMIT");
          });
    }
    assertThat(countCuts(cluster)).isGreaterThanOrEqualTo(cutCount + 20);
  }

  /** A query of over 5 s outlasts any cut that holds commits. */
  @Test
  void slowQueryAfterAWriteOfAnotherTableEndsBesideTransfers() throws Exception {
    double cutCount = countCuts(cluster);
    String script =
        "BEGIN; SET LOCAL statement_timeout = '25s'; UPDATE savings SET visits = 1; SELECT sum(balance) FROM accounts WHERE id > (SELECT -count(pg_sleep(5.2)) FROM accounts WHERE id = %d)"
            .formatted(bank.getKey(0));

    bank.runBeside(
        bank::transferBetweenAccounts, 1, connection -> assertZeroTotal(connection, script));

    assertThat(countCuts(cluster)).isGreaterThan(cutCount);
  }
}
