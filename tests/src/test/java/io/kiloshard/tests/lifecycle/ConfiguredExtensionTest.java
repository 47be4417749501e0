package io.kiloshard.tests.lifecycle;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfiguredExtensionTest {
  private static final String SELECT_EXTENSIONS =
      "SELECT string_agg(extname, ' ' ORDER BY extname) FROM pg_extension";
  private static final List<String> EXPECTED_ROW = List.of("bloom cube earthdistance plpgsql");
  private static final String COUNT_NEAR_SHOPS =
      "SELECT count(*) FROM shops WHERE earth_box(ll_to_earth(0, 0), 1200000) @> ll_to_earth(latitude, 0)";

  @Test
  void installsSupportedExtensionsOnRunningAndNewShards() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      assertSqlState("42501", connection, "CREATE EXTENSION bloom");

      ConfigFile.writeConfig(
          cluster.getConfigFile(),
          cluster
              .getConfig()
              .withExtensions(
                  List.of("absent", "pg_trgm", "intagg", "pg_prewarm", "earthdistance", "bloom")));
      waitUntil(
          "both shards have the extensions",
          () -> cluster.queryShards(SELECT_EXTENSIONS).equals(List.of(EXPECTED_ROW, EXPECTED_ROW)));
      assertThat(cluster.readLog("agent-0"))
          .contains(
              "absent is not available",
              "pg_trgm is trusted",
              "extension intagg on shard-0: the ",
              "extension pg_prewarm on shard-1: the volatile function");
      executeSql(
          connection,
          "CREATE EXTENSION IF NOT EXISTS cube",
          "CREATE EXTENSION IF NOT EXISTS earthdistance",
          "CREATE TABLE shops (shop_id int PRIMARY KEY, latitude float8, home earth) WITH (shard_key = 'shop_id')",
          "CREATE INDEX ON shops USING gist (ll_to_earth(latitude, 0))",
          "CREATE INDEX ON shops USING bloom (shop_id)",
          "INSERT INTO shops SELECT n, n, ll_to_earth(n, 0) FROM generate_series(1, 80) n");
      assertSqlState("42501", connection, "DROP EXTENSION bloom CASCADE");

      cluster.runCommand("shard", "add");

      assertThat(cluster.queryShards(SELECT_EXTENSIONS)).hasSize(3).containsOnly(EXPECTED_ROW);
      assertThat(queryLong(connection, COUNT_NEAR_SHOPS)).isEqualTo(10);
      assertThat(
              queryLong(
                  connection, "SELECT count(*) FROM shops WHERE home = ll_to_earth(latitude, 0)"))
          .isEqualTo(80);
    }
  }
}
