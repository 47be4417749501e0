package io.kiloshard.agent.server;

import static io.kiloshard.agent.TestProxy.awaitText;
import static io.kiloshard.agent.TestProxy.awaitTimestamp;
import static io.kiloshard.agent.TestProxy.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestAgent;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.isolation.TimestampCeiling;
import io.kiloshard.agent.schema.EpochFence;
import io.kiloshard.agent.transaction.InheritedTransactions;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.metadata.MetadataServer;
import io.kiloshard.metadata.MetadataStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardRestartTest extends AgentFixture {
  @Test
  void serverCrashReportsEachOutcomeAndKeepsPreparedTransactions() throws Exception {
    long epoch = agent.getRuntime().getEpoch();
    Participation prepared = createTransaction();
    proxy.runWrite(prepared, "INSERT INTO items VALUES (1)");
    proxy.runStep(prepared, Step.PREPARE);
    var replies =
        List.of(
            proxy.sendStatement(null, Access.READ, "SELECT pg_sleep(60)"),
            proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(60)"),
            proxy.sendStatement(createTransaction(), Access.WRITE, "SELECT pg_sleep(60)"));
    agent.waitForBackends(3, "wait_event = 'PgSleep'");

    agent.getPostgres().stopServer();
    assertThat(replies).map(TestProxy::awaitText).containsExactly("UNAVAILABLE", "08007", "40001");
    agent.getPostgres().startServer();
    agent.waitForEpochAfter(epoch);

    // Without a decision row, recovery rolls the inherited transaction back and frees its key.
    assertThat(proxy.runWrite("INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
  }

  @Test
  void timestampsIncreaseAcrossServerCrashAndPreparedPartKeepsItsProposal() throws Exception {
    Participation prepared = createTransaction();
    proxy
        .sendRequest(createRequest(prepared, "INSERT INTO items VALUES (1)", BucketSet.of(7), 7))
        .join();
    // The outcome depends on shard 1, which never answers.
    long proposal =
        awaitTimestamp(proxy.sendRequest(createStep(Step.PREPARE, prepared, List.of(0, 1), 0)));
    Participation decided = createTransaction();
    proxy.runWrite(decided, "INSERT INTO items VALUES (2)");
    long remoteProposal = proposal + 3 * TimestampCeiling.MAX_LEAD_NANOS;
    long timestamp =
        awaitTimestamp(
            proxy.sendRequest(
                createStep(Step.COMMIT_WITH_DECISION, decided, List.of(0), remoteProposal)));
    assertThat(timestamp).isGreaterThan(remoteProposal);

    long epoch = agent.getRuntime().getEpoch();
    agent.getPostgres().stopServer();
    agent.getPostgres().startServer();
    agent.waitForEpochAfter(epoch);

    try {
      assertThat(
              awaitTimestamp(
                  proxy.sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (3)")))
          .isGreaterThan(timestamp);
      assertThat(
              awaitTimestamp(proxy.sendRequest(createStep(Step.RESOLVE, decided, List.of(0), 0))))
          .isEqualTo(timestamp);
      assertThat(
              awaitTimestamp(
                  proxy.sendRequest(createStep(Step.RESOLVE, prepared, List.of(0, 1), 0))))
          .isEqualTo(proposal);
    } finally {
      proxy.runStep(prepared, Step.ROLLBACK_PREPARED);
    }
  }

  private static End createStep(
      Step step, Participation transaction, List<Integer> decisionShardIds, long timestamp) {
    return new End(
        0,
        step,
        transaction.id(),
        decisionShardIds,
        timestamp,
        TableSet.ALL,
        BucketSet.ALL,
        Map.of());
  }

  @Test
  void inheritedWriteToPartitionFencesItsAncestors() throws SQLException {
    proxy.runWrite("CREATE TABLE events (year int) PARTITION BY LIST (year)");
    proxy.runWrite(
        "CREATE TABLE recent_events PARTITION OF events DEFAULT PARTITION BY LIST (year)");
    proxy.runWrite("CREATE TABLE last_events PARTITION OF recent_events DEFAULT");
    Participation prepared = createTransaction();
    proxy.runWrite(prepared, "INSERT INTO last_events VALUES (1)");
    proxy.runStep(prepared, Step.PREPARE);

    TableSet fenced = agent.getRuntime().withConnection(InheritedTransactions::load).lockedTables();

    proxy.runStep(prepared, Step.ROLLBACK_PREPARED);
    assertThat(List.of("events", "recent_events", "last_events"))
        .allMatch(name -> fenced.intersects(TableSet.of(List.of(new TableName("public", name)))));
  }

  @Test
  void inheritedTransactionFencesOnlyItsKeysAndBuckets() throws Exception {
    long negativeKeyHash = Long.MIN_VALUE | (1L << 31) | 7;
    long keyHash = (5L << 40) | 8;
    BucketSet buckets = BucketSet.of(0, 25, 26, 500, 1023);
    Participation prepared = createTransaction();
    List<Execute> writes =
        List.of(
            createRequest(prepared, "INSERT INTO items VALUES (1)", buckets, ShardCall.ANY_KEY),
            createRequest(
                prepared, "INSERT INTO items VALUES (2)", BucketSet.of(7), negativeKeyHash),
            createRequest(prepared, "INSERT INTO items VALUES (3)", BucketSet.of(8), keyHash));
    writes.forEach(
        write -> assertThat(awaitText(proxy.sendRequest(write))).isEqualTo("INSERT 0 1"));
    // The outcome depends on shard 1, which never answers.
    proxy.sendRequest(new End(0, Step.PREPARE, prepared.id(), 1)).join();
    long epoch = agent.getRuntime().getEpoch();
    agent.getPostgres().stopServer();
    agent.getPostgres().startServer();
    agent.waitForEpochAfter(epoch);

    var fencedReads = new ArrayList<CompletableFuture<ShardReply>>();
    buckets.stream().forEach(bucket -> fencedReads.add(countItems(BucketSet.of(bucket), bucket)));
    fencedReads.add(countItems(BucketSet.of(7), negativeKeyHash));
    fencedReads.add(countItems(BucketSet.of(8), keyHash));
    fencedReads.add(countItems(BucketSet.of(8), ShardCall.ANY_KEY));
    BucketSet otherBuckets = BucketSet.ALL.subtract(buckets).subtract(BucketSet.of(7, 8));
    try {
      assertThat(awaitText(countItems(otherBuckets, ShardCall.ANY_KEY))).isEqualTo("0");
      assertThat(awaitText(countItems(BucketSet.of(8), 8))).isEqualTo("0");
    } finally {
      proxy.runStep(prepared, Step.COMMIT_PREPARED);
    }
    assertThat(fencedReads).map(TestProxy::awaitText).containsOnly("3");
  }

  private CompletableFuture<ShardReply> countItems(BucketSet buckets, long keyHash) {
    return proxy.sendRequest(createRequest(null, "SELECT count(*) FROM items", buckets, keyHash));
  }

  private Execute createRequest(
      Participation transaction, String sql, BucketSet buckets, long keyHash) {
    return new Execute(
        0,
        ShardCall.ofText(transaction == null ? Access.READ : Access.BATCHED_WRITE, sql)
            .withRouting(keyHash, false),
        proxy.settings,
        null,
        buckets,
        proxy.catalogVersion,
        transaction,
        2,
        5000,
        0);
  }

  @Test
  void newAgentTerminatesTheBackendsOfItsPredecessor() throws SQLException {
    proxy.sendStatement(null, Access.WRITE, "SELECT pg_sleep(3600)");
    agent.waitForBackends(1, "wait_event = 'PgSleep'");

    agent.restartAgent();
    agent.waitForEpochAfter(0);

    try (TestProxy other = agent.connectProxy()) {
      assertThat(
              other.runRead("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
          .isEqualTo("0");
    }
  }

  @Test
  void diskThatLacksOneCommitServesOnlyAfterTheLossIsAccepted() throws Exception {
    proxy.runWrite("INSERT INTO items VALUES (1)");
    undoWithOldDisk(() -> proxy.runWrite("INSERT INTO items VALUES (2)"));

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
  }

  @Test
  void diskCopiedDuringTheLastTransactionIsStale() throws Exception {
    Participation transaction = createTransaction();
    proxy.runWrite(transaction, "INSERT INTO items VALUES (1)");
    // The copy then contains a higher transaction ID than that of the lost commit.
    proxy.runWrite("INSERT INTO items VALUES (2)");

    undoWithOldDisk(
        () -> {
          assertThat(proxy.runStep(transaction, Step.COMMIT)).isEqualTo("COMMIT");
          agent.stopAgent();
        });
    startAgentAndReconnect();

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT count(*) FROM items WHERE id = 1")).isEqualTo("0");
  }

  @Test
  void agentsDiskKnowsACommitBeforeItIsAcknowledged() throws Exception {
    undoWithOldDisk(
        () -> {
          proxy.runWrite("INSERT INTO items VALUES (1)");
          crashAgent();
        });
    startAgentAndReconnect();

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskCopiedBetweenTheMarkAndTheCommitRecordIsStale(boolean hasAgentCrashed) throws Exception {
    Participation transaction = createTransaction();
    try (Connection blocker = agent.getPostgres().openConnection()) {
      Queries.execute(
          blocker,
          "DROP TABLE IF EXISTS keys; CREATE TABLE keys (id integer UNIQUE INITIALLY DEFERRED); GRANT ALL ON keys TO PUBLIC");
      Queries.execute(blocker, "BEGIN; INSERT INTO keys VALUES (1)");
      proxy.runWrite(transaction, "INSERT INTO keys VALUES (1)");
      var commit = CompletableFuture.supplyAsync(() -> proxy.runStep(transaction, Step.COMMIT));
      agent.waitForBackends(1, "wait_event = 'transactionid'");
      // This commit flushes the mark of the blocked one.
      proxy.runWrite("INSERT INTO items VALUES (2)");

      undoWithOldDisk(
          () -> {
            Queries.execute(blocker, "ROLLBACK");
            assertThat(commit.join()).isEqualTo("COMMIT");
            if (hasAgentCrashed) {
              crashAgent();
            }
          });
    }
    if (hasAgentCrashed) {
      startAgentAndReconnect();
    }

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT count(*) FROM keys")).isEqualTo("0");
  }

  @Test
  void transactionsOfOtherProgramsDoNotHideALostCommit() throws Exception {
    undoWithOldDisk(
        () -> {
          proxy.runWrite("INSERT INTO items VALUES (1)");
          agent.stopAgent();
        });
    try (Connection connection = agent.getPostgres().openConnection()) {
      for (int index = 0; index < 100; index++) {
        Queries.execute(connection, "ANALYZE kiloshard.shard");
      }
    }
    agent.getPostgres().stopServer();
    agent.getPostgres().startServer();

    startAgentAndReconnect();

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT count(*) FROM items WHERE id = 1")).isEqualTo("0");
  }

  @Test
  void crashAfterCommitsAndRollbacksDoesNotMakeTheDiskStale() throws Exception {
    long epoch = agent.getRuntime().getEpoch();
    for (Step step : List.of(Step.ROLLBACK_PREPARED, Step.COMMIT_PREPARED)) {
      Participation prepared = createTransaction();
      proxy.runWrite(prepared, "INSERT INTO items VALUES (1)");
      proxy.runStep(prepared, Step.PREPARE);
      proxy.runStep(prepared, step);
    }
    // This transaction has an ID, writes no WAL of its own, and cannot make a mark.
    Participation readOnly = createTransaction();
    proxy.runWrite(readOnly, "SET TRANSACTION READ ONLY");
    proxy.runWrite(readOnly, "SELECT pg_current_xact_id()");
    assertThat(proxy.runStep(readOnly, Step.COMMIT)).isEqualTo("COMMIT");

    agent.getPostgres().stopServer();
    agent.getPostgres().startServer();

    agent.waitForEpochAfter(epoch);
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
  }

  @Test
  void epochIsRaisedAboveThatOfAnAttemptWhoseCommitWasDelayed() throws Exception {
    try (var other = new TestAgent();
        Connection delayed = other.getPostgres().openConnection();
        Connection connection = other.getPostgres().openConnection()) {
      // Above this epoch the clock has no effect, so both attempts choose the same one.
      Queries.execute(delayed, "INSERT INTO kiloshard.epochs VALUES (2000000001)");
      Queries.execute(delayed, "BEGIN; INSERT INTO kiloshard.epochs VALUES (2000000002)");
      var epoch = new FutureTask<>(() -> EpochFence.raiseEpoch(connection));
      Thread.startVirtualThread(epoch);
      other.waitForBackends(
          1, "wait_event = 'transactionid' AND application_name <> 'kiloshard-agent'");

      Queries.execute(delayed, "COMMIT");

      assertThat(epoch.get()).isGreaterThan(2_000_000_002L);
    }
  }

  @Test
  void acknowledgedSequenceValueIsNotIssuedAgainAfterACrash() throws Exception {
    long epoch = agent.getRuntime().getEpoch();

    proxy.runWrite("CREATE SEQUENCE tickets");
    // This call logs the following values too, and its transaction never flushes the record.
    fetchTicket(createTransaction());
    long acknowledged = fetchTicket(null);

    agent.getPostgres().stopServer();
    agent.getPostgres().startServer();
    agent.waitForEpochAfter(epoch);

    assertThat(fetchTicket(null)).isGreaterThan(acknowledged);
  }

  @Test
  void commitThatOnlyTheProxyKnowsMarksTheShardAsStale() throws SQLException {
    var reply = proxy.sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (1)");
    assertThat(awaitText(reply)).isEqualTo("INSERT 0 1");
    proxy.commitCounter = ((Completed) reply.join()).commitCounter();
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");

    proxy.commitCounter += 100;

    assertThat(proxy.runRead("SELECT 1")).isEqualTo("UNAVAILABLE");
    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("1");
  }

  @Test
  void epochOutlastsTwoToThe32Marks() throws Exception {
    long epoch = agent.getRuntime().getEpoch();
    Participation transaction = createTransaction();
    proxy.runWrite(transaction, "INSERT INTO items VALUES (1)");

    skipMarks(agent, 2L << 32);
    long firstCounter = insertItem(2);
    proxy.runRead("SELECT pg_sleep(0.6)");

    assertThat(proxy.runStep(transaction, Step.COMMIT)).isEqualTo("COMMIT");
    proxy.commitCounter = insertItem(3);
    assertThat(proxy.commitCounter).isGreaterThan(firstCounter);
    assertThat(agent.getRuntime().getEpoch()).isEqualTo(epoch);

    agent.getPostgres().stopServer();
    agent.getPostgres().startServer();
    agent.waitForEpochAfter(epoch);
    assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("3");
    assertThat(insertItem(4)).isGreaterThan(proxy.commitCounter);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskThatLacksOneCommitAfterTwoToThe32MarksIsStale(boolean isCopiedBeforeCarry)
      throws Exception {
    if (!isCopiedBeforeCarry) {
      skipMarks(agent, 1L << 32);
    }
    insertItem(1);
    undoWithOldDisk(
        () -> {
          if (isCopiedBeforeCarry) {
            skipMarks(agent, 1L << 32);
          }
          insertItem(2);
          agent.stopAgent();
          // Only the counter remains as a witness, without the transaction IDs.
          Path directory = agent.getConfig().getNodeDirectory("agent-0");
          Files.deleteIfExists(directory.resolve("commit-log-0"));
          Files.delete(directory.resolve("commit-log-1"));
        });
    startAgentAndReconnect();

    acceptDataLossOnceStale();
    assertThat(proxy.runRead("SELECT id FROM items")).isEqualTo("1");
  }

  @Test
  void newEpochExceedsTheCountersOfItsPredecessorWithoutTheClock() throws Exception {
    try (var other = new TestAgent();
        Connection connection = other.getPostgres().openConnection()) {
      other.stopAgent();
      Queries.execute(connection, "INSERT INTO kiloshard.epochs VALUES (2000000001)");
      long epoch = EpochFence.raiseEpoch(connection);
      skipMarks(other, 5L << 32);

      assertThat(EpochFence.raiseEpoch(connection)).isGreaterThan(epoch + 5);
    }
  }

  private static void skipMarks(TestAgent target, long markCount) throws SQLException {
    try (Connection connection = target.getPostgres().openConnection()) {
      Queries.execute(
          connection,
          "SELECT setval('kiloshard.commit_marks', last_value + 33 * ?) FROM kiloshard.commit_marks",
          markCount);
    }
  }

  /** Returns the commit counter of the reply. */
  private long insertItem(int id) {
    var reply =
        proxy.sendStatement(null, Access.BATCHED_WRITE, "INSERT INTO items VALUES (" + id + ")");
    assertThat(awaitText(reply)).isEqualTo("INSERT 0 1");
    return ((Completed) reply.join()).commitCounter();
  }

  /** Copies the data directory, runs {@code writes}, and restarts the server from the copy. */
  private void undoWithOldDisk(Executable writes) throws Exception {
    TestPostgres postgres = agent.getPostgres();
    Path directory = postgres.getDirectory();
    Path copy = directory.resolveSibling(directory.getFileName() + "-copy");
    runProgram("cp", "-a", directory.toString(), copy.toString());
    assertDoesNotThrow(writes);

    postgres.stopServer();
    runProgram("rm", "-r", directory.toString(), copy + "/postmaster.pid");
    Files.move(copy, directory);
    postgres.startServer();
  }

  /** Stops the agent, and deletes the file that a crash leaves up to a second behind. */
  private void crashAgent() throws IOException {
    agent.stopAgent();
    Files.delete(agent.getConfig().getNodeDirectory("agent-0").resolve("commit-counters.json"));
  }

  private void startAgentAndReconnect() {
    agent.startAgent();
    proxy.close();
    proxy = agent.connectProxy();
  }

  private void acceptDataLossOnceStale() throws SQLException {
    try (Connection connection = agent.getPostgres().openConnection()) {
      Polling.waitUntil(
          "the shard is marked as stale",
          () -> Queries.queryValue(connection, Boolean.class, "SELECT stale FROM kiloshard.shard"));
    }

    assertThat(proxy.runRead("SELECT 1")).isEqualTo("UNAVAILABLE");
    Runnable acceptDataLoss =
        () -> agent.callControlMethod(AcceptDataLoss.METHOD, new AcceptDataLoss("shard-0"));
    // Without the stored routing table, the disk would keep the buckets that have moved away.
    assertThatThrownBy(acceptDataLoss::run).hasMessageContaining("metadata service is unavailable");
    try (var _ = MetadataServer.start(agent.getConfig(), "metadata-0")) {
      MetadataStore store = agent.getContext().getMetadataStore();
      Polling.waitUntil(
          "the routing table is stored",
          () ->
              store.createRoutingTable(agent.getConfig().createInitialRoutingTable())
                  || store.readRoutingTable().isPresent());
      acceptDataLoss.run();
    }
    agent.waitForEpochAfter(0);
    assertThat(proxy.runRead("SELECT 1")).isEqualTo("UNAVAILABLE");
    storeRepairedCatalog();
  }

  /** Does what a proxy's repair does for a shard without reference tables. */
  private void storeRepairedCatalog() {
    Catalog repaired = agent.getRuntime().getCatalog().withVersion(proxy.catalogVersion);
    Participation repair = createTransaction();
    proxy.sendStatement(repair, Access.DDL, InternalCall.createSql("suspend_constraints()")).join();
    proxy
        .sendStatement(
            repair,
            Access.DDL,
            InternalCall.createSql("store_catalog($1, $2)"),
            Long.toString(repaired.version()),
            new String(Json.encode(repaired), StandardCharsets.UTF_8))
        .join();
    assertThat(proxy.runStep(repair, Step.COMMIT)).isEqualTo("COMMIT");
  }

  private long fetchTicket(Participation transaction) {
    return Long.parseLong(
        TestProxy.awaitText(
            proxy.sendCall(
                transaction,
                ShardCall.ofText(Access.WRITE, "SELECT nextval('tickets')")
                    .withEffects(Effects.UNKNOWN.withFlags(Effects.Flag.CALLS_NEXTVAL)))));
  }
}
