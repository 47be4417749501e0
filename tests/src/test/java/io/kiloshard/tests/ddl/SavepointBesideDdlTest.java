package io.kiloshard.tests.ddl;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SavepointBesideDdlTest {
  private static final String UPDATE = "UPDATE savepoint_ddl.stock SET quantity = 2 WHERE id = 1";

  private static final class SavepointLostException extends Exception {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/schema-change-discards-savepoint.md",
      withExceptions = SavepointLostException.class)
  void savepointOutlastsAStatementThatWaitedForASchemaChange() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (Connection migration = cluster.openConnection(0)) {
      executeSql(migration, "CREATE SCHEMA savepoint_ddl");
      try (Connection client = cluster.openConnection(0)) {
        executeSql(
            client,
            "CREATE TABLE savepoint_ddl.orders (id int PRIMARY KEY) WITH (shard_key = 'id')",
            "CREATE TABLE savepoint_ddl.stock (id int PRIMARY KEY, quantity int NOT NULL) WITH (shard_key = 'id')",
            "INSERT INTO savepoint_ddl.stock VALUES (1, 1)",
            // With a cached plan, the statement waits in its execution instead of its planning.
            UPDATE,
            "BEGIN",
            "INSERT INTO savepoint_ddl.orders VALUES (1)",
            "SAVEPOINT before_update");
        executeSql(migration, "BEGIN", "ALTER TABLE savepoint_ddl.stock ADD UNIQUE (quantity)");
        var update = new FutureTask<>(() -> tryExecute(client, UPDATE));
        Thread.startVirtualThread(update);
        try {
          Polling.waitUntil("the UPDATE waits for the lock", cluster::hasLockWaiter);
        } finally {
          executeSql(migration, "COMMIT");
        }
        update.get();

        if (!tryExecute(client, "ROLLBACK TO before_update")) {
          throw new SavepointLostException();
        }
        executeSql(client, "COMMIT");
        assertThat(queryLong(client, "SELECT count(*) FROM savepoint_ddl.orders")).isOne();
      } finally {
        executeSql(migration, "DROP SCHEMA savepoint_ddl CASCADE");
      }
    }
  }

  /** Returns false if {@code sql} fails with 40001. */
  private static boolean tryExecute(Connection connection, String sql) throws SQLException {
    try {
      executeSql(connection, sql);
      return true;
    } catch (SQLException e) {
      if (!SqlState.SERIALIZATION_FAILURE.equals(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }
}
