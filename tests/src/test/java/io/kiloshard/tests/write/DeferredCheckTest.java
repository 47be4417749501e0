package io.kiloshard.tests.write;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A deferred foreign key check that waits for a row behaves like any other wait for a row. */
class DeferredCheckTest {
  private static final String INSERT_ON_ALL_SHARDS =
      "INSERT INTO deferred_entries SELECT generate_series(1, 40)";

  private final TestCluster cluster = TestCluster.getShared();
  private Connection holder;
  private Connection writer;

  @BeforeEach
  void lockFirstAccount() throws SQLException {
    holder = cluster.openConnection();
    writer = cluster.openConnection();
    executeSql(
        holder,
        "CREATE TABLE deferred_accounts (id int PRIMARY KEY, balance int) WITH (shard_key = 'id')",
        "CREATE TABLE deferred_entries (id int REFERENCES deferred_accounts INITIALLY DEFERRED) WITH (shard_key = 'id')",
        "INSERT INTO deferred_accounts SELECT generate_series(1, 40)",
        "BEGIN",
        "SELECT FROM deferred_accounts WHERE id = 1 FOR UPDATE");
  }

  @AfterEach
  void dropTables() throws SQLException {
    writer.close();
    executeSql(holder, "ROLLBACK", "DROP TABLE deferred_entries, deferred_accounts");
    holder.close();
  }

  @Test
  void waitOutlastsTheRecoveryOfOrphansAndTheStatementTimeout() throws SQLException {
    executeSql(writer, "BEGIN", INSERT_ON_ALL_SHARDS, "SET statement_timeout = '2s'");
    CompletableFuture<String> commit = startWaiter("COMMIT");

    assertThat(commit).failsWithin(Duration.ofSeconds(4));
    executeSql(holder, "COMMIT");

    assertThat(commit.join()).isEqualTo("success");
    assertThat(queryLong(holder, "SELECT count(*) FROM deferred_entries")).isEqualTo(40);
  }

  @Test
  void deadlockThroughAnotherShardIsDetected() throws SQLException {
    // The accounts of the same shard are left out, whose deadlock PostgreSQL itself would detect.
    String otherId =
        cluster
            .queryShards("SELECT min(id) FROM deferred_accounts HAVING min(id) > 1")
            .getFirst()
            .getFirst();
    String update = "UPDATE deferred_accounts SET balance = 1 WHERE id = " + otherId;
    executeSql(writer, "BEGIN", "INSERT INTO deferred_entries VALUES (1)", update);
    CompletableFuture<String> commit = startWaiter("COMMIT");

    String holderOutcome = tryExecuteSql(holder, update);

    assertThat(List.of(holderOutcome, commit.join())).containsExactlyInAnyOrder("40P01", "success");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO deferred_entries VALUES (1)",
        "BEGIN; INSERT INTO deferred_entries VALUES (1); COMMIT",
        INSERT_ON_ALL_SHARDS,
        "BEGIN; " + INSERT_ON_ALL_SHARDS + "; COMMIT"
      })
  void cancelRequestEndsTheWait(String sql) throws SQLException {
    CompletableFuture<String> outcome = startWaiter(sql);

    writer.unwrap(PGConnection.class).cancelQuery();

    assertThat(outcome).succeedsWithin(Duration.ofSeconds(20)).isEqualTo("57014");
    executeSql(holder, "COMMIT");
    assertThat(queryLong(holder, "SELECT count(*) FROM deferred_entries")).isZero();
  }

  @Test
  void cancelRequestEndsTheWaitBesideATriggerThatWrites() throws SQLException {
    checkCancelRequest("TRIGGER touch AFTER INSERT ON deferred_entries");
  }

  @Test
  void cancelRequestEndsTheWaitBesideADeferredTriggerThatWrites() throws SQLException {
    checkCancelRequest(
        "CONSTRAINT TRIGGER touch AFTER INSERT ON deferred_entries INITIALLY DEFERRED");
  }

  private void checkCancelRequest(String trigger) throws SQLException {
    executeSql(
        holder,
        "ROLLBACK",
        """
        CREATE FUNCTION deferred_touch() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN DELETE FROM deferred_accounts WHERE id = NEW.id AND balance < 0; RETURN NULL; END'""",
        "CREATE " + trigger + " FOR EACH ROW EXECUTE FUNCTION deferred_touch()",
        "BEGIN",
        "SELECT FROM deferred_accounts WHERE id = 1 FOR UPDATE");
    try {
      cancelRequestEndsTheWait("BEGIN; INSERT INTO deferred_entries VALUES (1); COMMIT");
    } finally {
      executeSql(holder, "ROLLBACK", "DROP FUNCTION deferred_touch CASCADE");
    }
  }

  @Test
  void readOnlyTransactionHasNothingToCheck() throws SQLException {
    executeSql(writer, "BEGIN READ ONLY", "LOCK deferred_entries IN ACCESS SHARE MODE");

    assertThat(tryExecuteSql(writer, "COMMIT")).isEqualTo("success");
  }

  private CompletableFuture<String> startWaiter(String sql) {
    var outcome =
        CompletableFuture.supplyAsync(() -> tryExecuteSql(writer, sql), Thread::startVirtualThread);
    waitUntil("the check waits", cluster::hasLockWaiter);
    return outcome;
  }
}
