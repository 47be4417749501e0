package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Foreign keys to a reference table also act on the second copy of a moving bucket's rows. */
class ReferenceDeleteTest {
  @Test
  void outdatedCopyCausesNeitherAPermanentErrorNorARestart() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start();
        Connection connection = cluster.openConnection();
        Connection source = cluster.openShardConnection("shard-0");
        Connection target = cluster.openShardConnection("shard-1")) {
      Sql.executeSql(
          connection,
          "CREATE TABLE kinds (id int PRIMARY KEY) WITH (reference = true)",
          "CREATE TABLE cleaned_first (id int)",
          "CREATE TABLE items (kind int REFERENCES kinds, deferred_kind int REFERENCES kinds INITIALLY DEFERRED)",
          "CREATE TABLE labels (kind int PRIMARY KEY REFERENCES kinds ON DELETE CASCADE)",
          "CREATE TABLE notes (label int REFERENCES labels ON DELETE CASCADE)",
          "CREATE TABLE written_last (id int)",
          "INSERT INTO kinds SELECT generate_series(0, 5)",
          "INSERT INTO items VALUES (1, 0), (2, NULL), (3, NULL)",
          "INSERT INTO labels VALUES (4), (5)",
          "INSERT INTO notes VALUES (4), (4), (5)",
          "INSERT INTO written_last VALUES (1)");

      // Tables are copied and cleaned in the order of their names.
      Sql.executeSql(target, "BEGIN", "LOCK written_last IN SHARE MODE");
      Sql.executeSql(source, "BEGIN", "LOCK cleaned_first IN SHARE MODE");
      var move =
          CompletableFuture.runAsync(
              () -> cluster.runCommand("bucket", "move", "0", "--to", "shard-1"));
      Polling.waitUntil(
          "the target has copied rows",
          () -> Sql.queryLong(target, "SELECT count(*) FROM items, labels, notes") > 0);
      Sql.executeSql(
          connection, "DELETE FROM items WHERE kind = 1", "DELETE FROM kinds WHERE id = 4");
      Sql.assertSqlState("40001", connection, "DELETE FROM kinds WHERE id = 1");
      Sql.executeSql(connection, "BEGIN", "DELETE FROM kinds WHERE id = 0");
      Sql.assertSqlState("40001", connection, "COMMIT");
      Sql.assertSqlState(
          "23503", connection, "INSERT INTO kinds VALUES (6); INSERT INTO items VALUES (7)");

      Sql.executeSql(target, "ROLLBACK");
      Polling.waitUntil(
          "the target owns the bucket",
          () -> Sql.queryLong(target, "SELECT count(*) FROM kiloshard.imports") == 0);
      Sql.executeSql(
          connection, "DELETE FROM kinds WHERE id = 1", "DELETE FROM items WHERE kind = 2");
      Sql.assertSqlState("40001", connection, "DELETE FROM kinds WHERE id = 2");

      Sql.executeSql(source, "ROLLBACK");
      move.join();
      Polling.waitUntil(
          "the retry succeeds",
          () -> Sql.executeUpdate(connection, "DELETE FROM kinds WHERE id = 2") == 1);
      Sql.assertSqlState("23503", connection, "DELETE FROM kinds WHERE id = 3");
      assertThat(
              Sql.queryRows(
                  connection, "SELECT items.kind, labels.kind, label FROM items, labels, notes"))
          .containsExactly(List.of("3", "5", "5"));
      assertThat(cluster.readLog("agent-0")).doesNotContain("The move from");
    }
  }
}
