package io.kiloshard.agent.transaction;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.awaitTimestamp;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestTables;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTest extends AgentFixture {
  @Test
  void preparedDdlOutlastsOtherOrphansUntilItsProxyDisconnects() throws SQLException {
    Participation ddl = createTransaction();
    Participation write = createTransaction();
    proxy.sendStatement(ddl, Access.DDL, "CREATE TABLE slow_table (id int)").join();
    proxy.runWrite(write, "INSERT INTO items VALUES (1)");
    assertThat(proxy.runStep(ddl, Step.PREPARE)).isEqualTo("PREPARE TRANSACTION");
    assertThat(proxy.runStep(write, Step.PREPARE)).isEqualTo("PREPARE TRANSACTION");

    Polling.waitUntil("the later write is resolved", () -> !isPrepared(write));
    assertThat(isPrepared(ddl)).isTrue();

    long startNanos = System.nanoTime();
    proxy.close();
    Polling.waitUntil("the DDL is resolved", () -> !isPrepared(ddl));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(20));
    proxy = agent.connectProxy();
  }

  @ParameterizedTest
  @CsvSource({"STABLE, 7", "VOLATILE, 40001"})
  void functionOfAPortalNeverMissesTheRowsOfAMovedBucket(String volatility, String expected)
      throws SQLException {
    proxy.runWrite("INSERT INTO items VALUES (1, 7)");
    proxy.runWrite(
        "CREATE OR REPLACE FUNCTION get_amount() RETURNS int LANGUAGE plpgsql %s"
                .formatted(volatility)
            + " AS 'BEGIN RETURN (SELECT amount FROM items); END'");
    ShardRuntime runtime = agent.getRuntime();
    Catalog catalog = runtime.getCatalog();
    runtime.setCatalog(
        catalog.withRoutines(List.of(Routine.createRefused("get_amount", false, "a test"))));
    Participation reader = createTransaction();
    var batch =
        (Completed)
            proxy
                .sendStatement(
                    reader, Access.READ, "SELECT get_amount() FROM generate_series(1, 500)")
                .join();
    List<BucketOwner> owners = runtime.callOnLoop(runtime.getGate()::getKnownOwners);
    setOwnedBuckets(BucketSet.of(0), owners);
    try {
      runtime.withConnection(
          connection -> connection.createStatement().execute("DELETE FROM public.items"));

      assertThat(awaitText(proxy.sendRequest(new Fetch(0, reader.id(), batch.portalId(), 1, 1))))
          .isEqualTo(expected);
    } finally {
      setOwnedBuckets(BucketSet.ALL, owners);
      runtime.setCatalog(catalog);
    }
  }

  private void setOwnedBuckets(BucketSet buckets, List<BucketOwner> owners) {
    agent
        .getRuntime()
        .getEventLoop()
        .submit(() -> agent.getRuntime().getGate().setState(buckets, BucketSet.ALL, owners))
        .syncUninterruptibly();
  }

  private boolean isPrepared(Participation transaction) {
    return agent.getRuntime().getService(TransactionTable.class).listPrepared().stream()
        .anyMatch(prepared -> prepared.name().transactionId().equals(transaction.id()));
  }

  /** The exclusive backends of a shard with {@code max_connections} 20. */
  private static final int EXCLUSIVE_BACKEND_COUNT = 10;

  @Test
  void portalReturnsAllRowsAndTheTotalCount() {
    Participation transaction = createTransaction();
    var batch =
        (Completed)
            proxy
                .sendStatement(
                    transaction,
                    Access.WRITE,
                    "INSERT INTO items SELECT generate_series(1, 30000) RETURNING id")
                .join();
    int rowCount = batch.rows().rowCount();
    assertThat(rowCount).isLessThan(30_000);
    while (batch.portalId() != 0) {
      batch =
          (Completed)
              proxy.sendRequest(new Fetch(0, transaction.id(), batch.portalId(), 0, 1)).join();
      rowCount += batch.rows().rowCount();
    }

    assertThat(rowCount).isEqualTo(30_000);
    assertThat(batch.commandTag()).isEqualTo("INSERT 0 30000");
  }

  @Test
  void copyIsAtomic() {
    assertThat(copyRows("1\t5\nx\t6\n")).isEqualTo("22P02");
    assertThat(copyRows("1\t5\n2\t6\n")).isEqualTo("COPY 2");
  }

  @Test
  void failedTransactionCannotBePrepared() {
    Participation transaction = createTransaction();
    proxy.runWrite(transaction, "INSERT INTO items VALUES (1), (1)");

    assertThat(proxy.runStep(transaction, Step.PREPARE)).isEqualTo("40001");
  }

  @Test
  void settingsSurviveRollbackToSavepoint() {
    Participation transaction = createTransaction();
    proxy.sendStatement(transaction, Access.TRANSACTION_CONTROL, "SAVEPOINT first");
    proxy.settings = proxy.settings.withValues(Map.of("work_mem", "7MB"));
    assertThat(proxy.runWrite(transaction, "SELECT 1 / 0")).isEqualTo("22012");
    proxy.sendStatement(transaction, Access.TRANSACTION_CONTROL, "ROLLBACK TO first");

    assertThat(proxy.runWrite(transaction, "SHOW work_mem")).isEqualTo("7MB");
  }

  @Test
  void resolveEndsAnOpenTransactionAndReportsTheDecision() {
    Participation committed = createTransaction();
    Participation open = createTransaction();
    proxy.runWrite(committed, "INSERT INTO items VALUES (1)");
    proxy.runWrite(open, "INSERT INTO items VALUES (2)");
    proxy.runStep(committed, Step.COMMIT_WITH_DECISION);

    assertThat(proxy.runStep(committed, Step.RESOLVE)).isEqualTo("COMMIT");
    assertThat(proxy.runStep(open, Step.RESOLVE)).isEqualTo("ROLLBACK");
    assertThat(proxy.runStep(open, Step.COMMIT_WITH_DECISION)).isEqualTo("40001");
    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
  }

  @Test
  void closedConnectionRollsBackItsTransactions() {
    try (TestProxy other = agent.connectProxy()) {
      other.catalogVersion = proxy.catalogVersion;
      assertThat(other.runWrite(createTransaction(), "INSERT INTO items VALUES (1)"))
          .isEqualTo("INSERT 0 1");
    }

    assertThat(proxy.runWrite("INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
  }

  @Test
  void poolFullOfLockWaitersBlocksNeitherReadsNorRecovery() throws SQLException {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    String update = "UPDATE items SET amount = amount + 1";
    Participation holder = createTransaction();
    proxy.runWrite(holder, update);
    var waiters =
        IntStream.range(0, 2 * EXCLUSIVE_BACKEND_COUNT)
            .mapToObj(_ -> proxy.sendStatement(null, Access.WRITE, update))
            .toList();
    agent.waitForBackends(EXCLUSIVE_BACKEND_COUNT - 1, WAITS_FOR_LOCK);
    assertThat(proxy.runStep(holder, Step.PREPARE)).isEqualTo("PREPARE TRANSACTION");

    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
    proxy.runStep(holder, Step.ROLLBACK_PREPARED);
    assertThat(waiters).map(TestProxy::awaitText).containsOnly("UPDATE 1");
  }

  @Test
  void timeoutOfABatchDoesNotFailTheNextUserOfItsBackend() throws Exception {
    long epoch = agent.getRuntime().getEpoch();
    agent.getRuntime().restart("the test needs an empty pool");
    agent.waitForEpochAfter(epoch);
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
    proxy.settings =
        proxy.settings.withValues(Map.of("default_text_search_config", "pg_catalog.german"));
    try (Connection connection = agent.getPostgres().openConnection();
        Statement statement = connection.createStatement()) {
      // The new setting is looked up in this table, under the batch's lock_timeout.
      statement.execute("BEGIN; LOCK pg_ts_config");
      var reply =
          proxy.sendStatement(createTransaction(), Access.WRITE, "INSERT INTO items VALUES (1)");
      statement.execute("SELECT pg_sleep(0.3); COMMIT");

      assertThat(TestProxy.awaitText(reply)).isEqualTo("INSERT 0 1");
    }
  }

  @Test
  void snapshotThatAFailedExportHasEndedGives40001() throws Exception {
    assertThat(reserveCut(1)).isEmpty();
    assertThat(reserveCut(2)).isEmpty();
    assertThat(awaitText(proxy.sendRequest(new TakeCut(0, 1, 1)))).isEmpty();
    Path snapshots = agent.getPostgres().getDirectory().resolve("pg_snapshots");
    Path moved = Files.move(snapshots, snapshots.resolveSibling("moved_snapshots"));
    try {
      assertThat(awaitText(proxy.sendRequest(new TakeCut(0, 2, 2)))).isEqualTo("SNAPSHOT_LOST");
    } finally {
      Files.move(moved, snapshots);
    }

    var reader = new Participation(createTransaction().id(), Isolation.REPEATABLE_READ, true, 0, 1);
    assertThat(awaitText(proxy.sendStatement(reader, Access.READ, "SELECT count(*) FROM items")))
        .isEqualTo("40001");
  }

  private String reserveCut(long cutId) {
    return awaitText(
        proxy.sendRequest(
            new ReserveCut(0, cutId, TableSet.ALL, true, true, true, 60_000, false, false)));
  }

  @Test
  void transactionOfAnotherShardJoinsAFullPool() {
    for (int index = 0; index < EXCLUSIVE_BACKEND_COUNT; index++) {
      proxy.runWrite(createTransaction(), "INSERT INTO items VALUES (" + index + ")");
    }
    var queued =
        proxy.sendStatement(createTransaction(), Access.WRITE, "INSERT INTO items VALUES (-1)");
    var joining = new Participation(createTransaction().id(), Isolation.READ_COMMITTED, true, 1);

    assertThat(proxy.runWrite(joining, "INSERT INTO items VALUES (-2)")).isEqualTo("INSERT 0 1");
    var second =
        proxy.sendStatement(
            new Participation(createTransaction().id(), Isolation.READ_COMMITTED, true, 1),
            Access.WRITE,
            "INSERT INTO items VALUES (-3)");
    var third = new Participation(createTransaction().id(), Isolation.READ_COMMITTED, true, 2);
    assertThat(proxy.runWrite(third, "INSERT INTO items VALUES (-4)")).isEqualTo("INSERT 0 1");
    assertThat(second).isNotDone();
    assertThat(queued).isNotDone();
  }

  @Test
  void statementsThatWaitedForCatalogChangeAreNotExecuted() throws SQLException {
    Catalog catalog = agent.getRuntime().getCatalog();
    var table = TestTables.createUnshardedTable("items");
    Catalog next = catalog.changeSchema(List.of(table));
    Participation change = createTransaction();
    proxy.sendStatement(change, Access.DDL, "SELECT pg_advisory_xact_lock(1)");
    proxy.sendStatement(change, Access.DDL, "ALTER TABLE items ADD note text");
    storeCatalog(change, Access.DDL, next);
    var unrelated =
        proxy.sendStatement(
            createTransaction(), Access.WRITE, "SELECT 7 FROM pg_advisory_xact_lock(1)");
    var effects = new Effects(List.of(table.name()), List.of(), Set.of());
    var stale =
        List.of(
            proxy.sendCall(
                null, ShardCall.ofText(Access.READ, "SELECT * FROM items").withEffects(effects)),
            proxy.sendCall(
                null,
                ShardCall.ofText(Access.BATCHED_WRITE, "INSERT INTO items VALUES (1)")
                    .withEffects(effects)),
            proxy.sendCall(
                createTransaction(),
                ShardCall.ofText(Access.WRITE, "INSERT INTO items VALUES (2)")
                    .withEffects(effects)));
    agent.waitForBackends(4, WAITS_FOR_LOCK);

    assertThat(proxy.runStep(change, Step.COMMIT)).isEqualTo("COMMIT");
    assertThat(stale).map(TestProxy::awaitText).containsOnly("STALE_CATALOG");
    assertThat(awaitText(unrelated)).isEqualTo("7");
    proxy.catalogVersion = next.version();
    assertThat(proxy.runRead("SELECT * FROM items")).isEqualTo("SELECT 0");
  }

  @Test
  void changeOfMembersHoldsOnlyRequestsWithoutBuckets() throws SQLException {
    Catalog next = agent.getRuntime().getCatalog().changeMembers(List.of(0, 1));
    Participation other = createTransaction();
    Participation change = createTransaction();
    proxy.runWrite(other, "INSERT INTO items VALUES (3)");
    storeCatalog(change, Access.MEMBERSHIP, next);
    try (Connection blocker = agent.getRuntime().openConnection()) {
      blocker.setAutoCommit(false);
      Queries.execute(blocker, "LOCK kiloshard.decisions IN SHARE MODE");
      var commit = proxy.sendRequest(new End(0, Step.COMMIT_WITH_DECISION, change.id(), 0));
      agent.waitForBackends(1, WAITS_FOR_LOCK);

      var withoutBuckets =
          proxy.sendRequest(
              new Execute(
                  0,
                  ShardCall.ofText(Access.READ, "SELECT 1"),
                  proxy.settings,
                  null,
                  BucketSet.EMPTY,
                  next.version() - 1,
                  null,
                  1,
                  0,
                  0));
      assertThat(proxy.runWrite("INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
      assertThat(proxy.runWrite(other, "INSERT INTO items VALUES (2)")).isEqualTo("INSERT 0 1");
      assertThat(List.of(commit, withoutBuckets)).noneMatch(CompletableFuture::isDone);

      blocker.rollback();
      assertThat(awaitText(commit)).isEqualTo("COMMIT");
      assertThat(awaitText(withoutBuckets)).isEqualTo("STALE_CATALOG");
    }
  }

  @Test
  void catalogChangeGetsItsTimestampAfterItsDeferredChecksAndRaisesHorizon() throws SQLException {
    Catalog next = agent.getRuntime().getCatalog().changeMembers(List.of(0, 2));
    proxy.runWrite("CREATE TABLE deferred (id int UNIQUE INITIALLY DEFERRED)");
    Participation blocker = createTransaction();
    Participation change = createTransaction();
    proxy.runWrite(blocker, "INSERT INTO deferred VALUES (1)");
    proxy.runWrite(change, "INSERT INTO deferred VALUES (1)");
    storeCatalog(change, Access.MEMBERSHIP, next);
    var secondCommit = proxy.sendRequest(new End(0, Step.COMMIT, change.id(), 0));
    agent.waitForBackends(1, WAITS_FOR_LOCK);

    long firstTimestamp =
        awaitTimestamp(
            proxy.sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (1)"));
    proxy.runStep(blocker, Step.ROLLBACK);

    ShardClock clock = agent.getRuntime().getService(ShardIsolation.class).getClock();
    assertThat(awaitTimestamp(secondCommit))
        .isGreaterThan(firstTimestamp)
        .isEqualTo(agent.getRuntime().callOnLoop(clock::getHorizon));
  }

  private void storeCatalog(Participation change, Access access, Catalog catalog) {
    proxy
        .sendStatement(
            change,
            access,
            InternalCall.createSql("store_catalog($1, $2)"),
            Long.toString(catalog.version()),
            new String(Json.encode(catalog), StandardCharsets.UTF_8))
        .join();
  }

  private String copyRows(String data) {
    return awaitText(
        proxy.sendCall(
            null,
            new ShardCall(
                ShardStatement.of(Access.WRITE, "COPY items FROM STDIN"),
                Parameters.EMPTY,
                data.getBytes(StandardCharsets.UTF_8),
                0)));
  }
}
