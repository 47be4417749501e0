package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class OldDiskPlacementTest {
  @Test
  void repairRefusesRowsFromBeforeAChangeOfPlacement() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      String insert = "INSERT INTO %s SELECT generate_series(1, 100)";
      Sql.executeSql(
          connection,
          "CREATE TABLE accounts (id int PRIMARY KEY)",
          "CREATE TABLE items (id int PRIMARY KEY) WITH (shard_key = 'id')",
          insert.formatted("accounts"),
          insert.formatted("items"));
      OldDisks.restoreDiskAfter(
          cluster,
          "shard-0",
          () ->
              Sql.executeSql(
                  connection,
                  "ALTER TABLE items RENAME TO products",
                  "DELETE FROM accounts",
                  "ALTER TABLE accounts SET (shard_key = 'id')",
                  insert.formatted("accounts")));

      assertThat(cluster.tryCommand("node", "accept-data-loss", "shard-0").errorOutput())
          .contains("rows of public.accounts from before a change of its placement");

      try (Connection shard = cluster.openShardConnection("shard-0")) {
        Sql.executeSql(shard, "DELETE FROM accounts");
      }
      cluster.runCommand("node", "accept-data-loss", "shard-0");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM accounts")).isBetween(1L, 99L);
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM products")).isEqualTo(100);
    }
  }
}
