package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes that miss concurrent rows, or whose proxy dies. */
class OneShardDdlTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "SERIALIZABLE"})
  void refusesOnlyTheChangesThatWouldMissRowsAfterTheSnapshot(String level) throws SQLException {
    try (Connection migration = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      String begin = "BEGIN ISOLATION LEVEL " + level;
      Sql.executeSql(
          migration,
          begin,
          "CREATE TABLE users (id int PRIMARY KEY, name text NOT NULL, email text UNIQUE) WITH (shard_key = 'id')",
          "CREATE INDEX ON users (name, id) WITH (global = true)",
          "CREATE TABLE users_later (id int PRIMARY KEY, name text NOT NULL) WITH (shard_key = 'id')",
          "CREATE TABLE notes (id int PRIMARY KEY, name text)",
          "COMMIT");
      try {
        for (String change :
            new String[] {
              "ALTER TABLE users_later ADD UNIQUE (name)",
              "CREATE INDEX ON users_later (name, id) WITH (global = true)",
              "ALTER TABLE notes SET (shard_key = 'id')"
            }) {
          Sql.executeSql(writer, "DELETE FROM users_later", "DELETE FROM notes");
          Sql.executeSql(migration, begin, "SELECT FROM users");
          Sql.executeSql(
              writer, "INSERT INTO users_later VALUES (1, 'a')", "INSERT INTO notes VALUES (1)");
          assertThat(Sql.tryExecuteSql(migration, change)).as(change).isEqualTo("0A000");
          Sql.executeSql(migration, "ROLLBACK");
        }
        Sql.executeSql(migration, begin, "ALTER TABLE users_later ADD age int", "COMMIT");
      } finally {
        Sql.executeSql(migration, "ROLLBACK", "DROP TABLE users, users_later, notes");
      }
    }
  }

  @Test
  void dropsTheIndexBuildOfADeadProxy() throws SQLException {
    try (Connection builder = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-0")) {
      Sql.executeSql(builder, "CREATE TABLE codes (id int) WITH (shard_key = 'id')");
      // The index is already enforced while its build waits for this snapshot.
      Sql.executeSql(shard, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
      var build =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(builder, "CREATE UNIQUE INDEX CONCURRENTLY ON codes (id)"),
              Thread::startVirtualThread);
      Polling.waitUntil("the build waits", cluster::hasLockWaiter);
      cluster.killNode("proxy-0");
      assertThat(build.join()).isNotEqualTo("success");
      Sql.executeSql(shard, "COMMIT");
      cluster.waitUntilReady();

      assertThat(
              cluster.queryShards(
                  "UPDATE kiloshard.index_builds SET renewed_at = renewed_at - interval '1 minute' RETURNING 1"))
          .hasSize(1);
      Polling.waitUntil(
          "the build is dropped",
          () ->
              cluster
                  .queryShards("SELECT FROM pg_index WHERE indrelid = 'codes'::regclass")
                  .isEmpty());
    }
    try (Connection writer = cluster.openConnection()) {
      Sql.executeSql(writer, "INSERT INTO codes VALUES (1), (1)");
    }
  }
}
