package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class ScatterReportTest {
  private static final String STATEMENT = "SELECT pg_sleep(?), id FROM visits WHERE n = ?";
  private static final String INDEX = "CREATE UNIQUE INDEX ON \"public\".\"visits\" (\"n\")";

  /** The cluster is private, because other tests' statements could cost more. */
  @Test
  void statusAndSlowQueryLogNameScatteredStatementAndItsIndex() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withShards(3).withAgents(1).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE visits (id int PRIMARY KEY, n int) WITH (shard_key = 'id')",
          "INSERT INTO visits VALUES (1, 77)",
          "SELECT pg_sleep(1.1), id FROM visits WHERE n = 77");

      assertThat(cluster.readLog("proxy-0")).contains("suggested_index=[" + INDEX + "]");
      assertThat(cluster.getStatus().get("scattered_statements"))
          .anySatisfy(
              entry -> {
                assertThat(entry.get("statement").asText()).isEqualTo(STATEMENT);
                assertThat(entry.get("shard_seconds").asDouble()).isGreaterThan(3);
                assertThat(entry.get("suggested_index").asText()).isEqualTo(INDEX);
              });
      assertThat(cluster.runCommand("status")).contains(STATEMENT, INDEX);
    }
  }
}
