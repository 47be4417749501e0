package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.List;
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

      assertRepairStopsBeforeEachDrop(cluster, connection);
    }
  }

  /** Each lost migration copies values with a write, which the repair cannot replay. */
  private static void assertRepairStopsBeforeEachDrop(TestCluster cluster, Connection connection)
      throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE prices (id int PRIMARY KEY, cents int, code text, unused int) WITH (shard_key = 'id')",
        "INSERT INTO prices SELECT n, 100, '7' FROM generate_series(1, 100) n");
    List<String> writes =
        List.of(
            "UPDATE prices SET amount = cents / 100",
            "UPDATE prices SET parsed = code::int",
            "INSERT INTO articles TABLE products");
    OldDisks.restoreDiskAfter(
        cluster,
        "shard-1",
        () ->
            Sql.executeSql(
                connection,
                "ALTER TABLE prices ADD amount int, ADD parsed int, DROP unused",
                writes.get(0),
                "ALTER TABLE prices DROP cents",
                writes.get(1),
                "ALTER TABLE prices ALTER code TYPE int USING parsed",
                "CREATE TABLE articles (id int PRIMARY KEY) WITH (shard_key = 'id')",
                writes.get(2),
                "DROP TABLE products"));

    List<String> columnNames = List.of("prices.cents", "prices.code", "products.id");
    String version = "0";
    for (int index = 0; index < writes.size(); index++) {
      String error =
          index == 0
              ? cluster.tryCommand("node", "accept-data-loss", "shard-1").errorOutput()
              : cluster
                  .tryCommand("node", "accept-data-loss", "shard-1", "--accept-drop=" + version)
                  .errorOutput();
      assertThat(error).contains("discards its values of " + columnNames.get(index) + ":");
      version = error.replaceFirst("(?s).*--accept-drop (\\d+).*", "$1");
      try (Connection shard = cluster.openShardConnection("shard-1")) {
        Sql.executeSql(shard, writes.get(index));
      }
    }
    cluster.runCommand("node", "accept-data-loss", "shard-1", "--accept-drop=" + version);

    assertThat(Sql.queryRows(connection, "SELECT sum(amount), sum(code) FROM prices"))
        .containsExactly(List.of("100", "700"));
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM articles")).isEqualTo(100);
  }
}
