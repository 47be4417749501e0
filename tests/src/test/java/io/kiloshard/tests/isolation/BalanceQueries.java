package io.kiloshard.tests.isolation;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TestClusterBuilder;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** One read-only statement of each plan. Its first column sums to 0 in any state of a Bank. */
final class BalanceQueries {
  static final String SOURCE = "io.kiloshard.tests.isolation.BalanceQueries#listScripts";

  private BalanceQueries() {}

  /** In each script, the statements before the last one begin a transaction. */
  static List<String> listScripts() {
    return List.of(
        "SELECT sum(balance) FROM accounts",
        "SELECT balance FROM accounts",
        "SELECT balance FROM accounts ORDER BY balance, id LIMIT 100",
        "SELECT a.balance FROM accounts a JOIN savings s ON s.id + 0 = a.id + s.visits",
        "SELECT sum(balance) FROM accounts GROUP BY id % 2",
        // A rank search, which skips 1,800 rows.
        "SELECT balance, n FROM accounts, unnest(ARRAY[%s1]) n ORDER BY n, id OFFSET 1800 LIMIT 20"
            .formatted("0,".repeat(200)),
        // Each shard's result needs a portal.
        "SELECT balance, repeat('x', 500000) FROM accounts",
        // The groups exceed the limit of the proxy, so they need an exchange.
        "SELECT sum(balance) FROM accounts GROUP BY repeat(md5(id::text), 1000)",
        "BEGIN; SELECT sum(balance) FROM accounts",
        "BEGIN; DECLARE rows CURSOR FOR SELECT balance, repeat('x', 500000) FROM accounts; FETCH ALL rows",
        "BEGIN; INSERT INTO savings VALUES (-1, 0); SELECT sum(balance) FROM accounts");
  }

  static TestCluster startCluster() {
    return configureCluster().start();
  }

  static TestClusterBuilder configureCluster() {
    return TestCluster.builder()
        .withShards(3)
        .withAgents(1)
        .withProxies(1)
        .withSetting(Setting.INTERMEDIATE_RESULT_BYTES, 64 << 10);
  }

  static void assertZeroTotal(Connection connection, String script) throws SQLException {
    List<String> statements = List.of(script.split("; "));
    for (String statement : statements.subList(0, statements.size() - 1)) {
      executeSql(connection, statement);
    }
    List<List<String>> rows = queryRows(connection, statements.getLast());
    assertThat(rows).isNotEmpty();
    assertThat(rows.stream().mapToLong(row -> Long.parseLong(row.getFirst())).sum()).isZero();
    if (statements.size() > 1) {
      executeSql(connection, "ROLLBACK");
    }
  }

  static double countCuts(TestCluster cluster) throws IOException, InterruptedException {
    return cluster.sumMetric(Role.PROXY, "kiloshard_proxy_statement_cuts_total");
  }
}
