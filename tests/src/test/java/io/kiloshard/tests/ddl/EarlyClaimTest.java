package io.kiloshard.tests.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A transaction whose first write is an INSERT commits that row's claims outside itself. */
class EarlyClaimTest {
  private static final String INSERT = "INSERT INTO coded VALUES (1, 7, 5)";
  private static final String RIVAL_INSERT = "INSERT INTO coded VALUES (2, 7, 0)";
  private static TestCluster cluster;
  private Connection writer;
  private Connection rival;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(4).withProxies(2).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    writer = cluster.openConnection(0);
    rival = cluster.openConnection(1);
    Sql.executeSql(
        writer,
        "DROP TABLE IF EXISTS coded",
        "CREATE TABLE coded (owner int, code int, amount int, UNIQUE (amount, owner)) WITH (shard_key = 'owner')",
        "CREATE UNIQUE INDEX coded_code ON coded (code)",
        "BEGIN");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    writer.close();
    rival.close();
  }

  @Test
  void rollbackDeletesTheCommittedClaim() throws Exception {
    Sql.executeSql(writer, INSERT);
    assertThat(countCommittedClaims()).isOne();
    assertThat(Sql.queryRows(rival, "SELECT FROM coded WHERE code = 7")).isEmpty();
    assertThat(Sql.queryLong(writer, "SELECT owner FROM coded WHERE code = 7")).isOne();
    Sql.executeSql(writer, "ROLLBACK");
    Polling.waitUntil("the claim is deleted", () -> countCommittedClaims() == 0);
  }

  @Test
  void cancelledInsertDeletesItsClaim() throws Exception {
    Sql.executeSql(rival, "BEGIN", "SAVEPOINT s", "INSERT INTO coded VALUES (1, 99, 5)");
    CompletableFuture<String> outcome = startWaitingStatement(writer, INSERT);
    assertThat(countCommittedClaims()).isOne();
    writer.unwrap(PGConnection.class).cancelQuery();
    assertThat(outcome.get()).isEqualTo("57014");
    Polling.waitUntil("the claim is deleted", () -> countCommittedClaims() == 0);
  }

  @Test
  void assigningTheSameKeyDoesNotDeadlockWithWaitingInsert() throws Exception {
    Sql.executeSql(rival, "INSERT INTO coded VALUES (1, 8, 0)");
    Sql.executeSql(writer, INSERT);
    CompletableFuture<String> outcome = startWaitingStatement(rival, RIVAL_INSERT);
    Sql.executeSql(writer, "UPDATE coded SET code = code WHERE owner = 1", "COMMIT");
    assertThat(outcome.get()).isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE coded SET code = 8",
        "DELETE FROM coded; INSERT INTO coded VALUES (1, 8, 5)",
        "TRUNCATE coded; INSERT INTO coded VALUES (1, 8, 5)",
        "SAVEPOINT s; DELETE FROM coded; ROLLBACK TO s",
        "UPDATE coded SET code = 8; " + RIVAL_INSERT + "; UPDATE coded SET code = 9 WHERE owner = 2"
      })
  void keyKeepsItsClaimThroughLaterWrites(String writes) throws SQLException {
    Sql.executeSql(writer, INSERT, writes, "UPDATE coded SET code = 7 WHERE owner = 1", "COMMIT");
    assertThat(Sql.queryLong(rival, "SELECT owner FROM coded WHERE code = 7")).isOne();
    assertThat(Sql.tryExecuteSql(rival, "INSERT INTO coded VALUES (3, 7, 0)")).isEqualTo("23505");
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, 1", "ROLLBACK, 0"})
  void insertWithRevokedTokenRunsAgainInItsTransaction(String ending, long expectedCount)
      throws Exception {
    try (Connection blocker = cluster.openConnection()) {
      Sql.executeSql(blocker, "BEGIN", "INSERT INTO coded VALUES (1, 99, 5)");
      Sql.executeSql(writer, "SET LOCAL work_mem = '5MB'");
      CompletableFuture<String> outcome = startWaitingStatement(writer, INSERT);
      Sql.executeSql(rival, RIVAL_INSERT, "DELETE FROM coded WHERE owner = 2");
      Sql.executeSql(blocker, "ROLLBACK");
      assertThat(outcome.get()).isEqualTo("success");
    }
    assertThat(Sql.queryRows(writer, "SHOW work_mem")).containsExactly(List.of("5MB"));
    Sql.executeSql(writer, ending);
    assertThat(Sql.queryLong(rival, "SELECT count(*) FROM coded WHERE code = 7"))
        .isEqualTo(Sql.queryLong(rival, "SELECT count(*) FROM coded"))
        .isEqualTo(expectedCount);
  }

  private static CompletableFuture<String> startWaitingStatement(
      Connection connection, String sql) {
    var outcome = CompletableFuture.supplyAsync(() -> Sql.tryExecuteSql(connection, sql));
    Polling.waitUntil("the statement waits", cluster::hasLockWaiter);
    return outcome;
  }

  private static int countCommittedClaims() throws SQLException {
    String table =
        cluster
            .queryShards(
                "SELECT tablename FROM pg_tables WHERE schemaname = 'kiloshard_claims' AND tablename <> 'revocations'")
            .getFirst()
            .getFirst();
    return cluster.queryShards("SELECT digest FROM kiloshard_claims." + table).size();
  }
}
