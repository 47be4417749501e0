package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.transaction.CommitCoordinator;
import io.kiloshard.proxy.transaction.CommitPlan;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.CutReason;
import io.kiloshard.proxy.transport.ShardClient;
import io.kiloshard.proxy.transport.ShardTransport;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import io.netty.channel.EventLoopGroup;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the proxy's commit coordinator against real agents, and stops it before a chosen step. */
@Tag(TimeBounds.TAG)
class InterruptedCommitTest {
  private static final int ROW_COUNT = 40;
  private static final String COUNT_HELD_ROWS = "SELECT count(*) FROM interrupted WHERE held";

  private final TestCluster cluster = TestCluster.getShared();
  private final EventLoopGroup group = Transport.createEventLoopGroup("coordinator", 1);
  private final CompletableFuture<Void> paused = new CompletableFuture<>();
  private final CompletableFuture<Void> resumed = new CompletableFuture<>();
  private Access access = Access.BATCHED_WRITE;
  private Connection connection;
  private ShardClient client;

  @BeforeEach
  void createTable() throws SQLException {
    connection = cluster.openConnection();
    Sql.executeSql(
        connection,
        "CREATE TABLE interrupted (id int PRIMARY KEY, held boolean) WITH (shard_key = 'id')",
        "INSERT INTO interrupted SELECT id, false FROM generate_series(1, "
            + ROW_COUNT
            + ") AS id");
    try (var store = MetadataStore.connect(cluster.getConfig())) {
      waitUntil("ZooKeeper is connected", store::isConnected);
      client =
          new ShardClient(
              group.next(),
              new ClusterView(ClusterClock.createAbsent(), cluster.getConfig()),
              RpcSecurity.from(cluster.getConfig()));
      client.getView().updateRouting(store.readRoutingTable().orElseThrow());
    }
    client.loadCatalog().join();
  }

  @AfterEach
  void dropTable() throws SQLException {
    Transport.stopEventLoopGroup(group);
    Sql.executeSql(connection, "DROP TABLE interrupted");
    connection.close();
  }

  @Test
  void reportsRollbackWhenRecoveryOvertakesPausedCoordinator() throws SQLException {
    CompletableFuture<Void> commit =
        commitUntil(Step.COMMIT_WITH_DECISION, /* isOneRound= */ false);
    assertThat(countHeldRows()).isZero();
    assertThat(countHeldRowsAfterRecovery()).isZero();
    resumed.complete(null);
    assertThat(commit.handle((_, failure) -> SqlException.from(failure).getSqlState()).join())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(countHeldRowsAfterRecovery()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsAllPartsBeforeCommitPreparedAndAcknowledgesOnlyAfterIt(boolean isOneRound)
      throws SQLException {
    CompletableFuture<Void> commit = commitUntil(Step.COMMIT_PREPARED, isOneRound);
    assertThat(countHeldRows()).isEqualTo(ROW_COUNT);
    assertThat(commit).isNotDone();
    resumed.complete(null);
    commit.join();
    assertThat(cluster.queryShards("SELECT gid FROM pg_prepared_xacts")).isEmpty();
    assertThat(countHeldRowsAfterRecovery()).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "PREPARE, false, 0",
    "COMMIT_WITH_DECISION, false, 0",
    "COMMIT_PREPARED, false, " + ROW_COUNT,
    "PREPARE, true, 0",
    "COMMIT_PREPARED, true, " + ROW_COUNT
  })
  void finishesTransactionOfDeadCoordinator(
      Step firstOmittedStep, boolean isOneRound, long expectedCount) throws SQLException {
    var _ = commitUntil(firstOmittedStep, isOneRound);
    Transport.stopEventLoopGroup(group);
    assertThat(countHeldRowsAfterRecovery()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesDecidedCommitAndFinishesItWhenTheShardReturns(boolean isOneRound)
      throws SQLException {
    commitWithOutage(Step.COMMIT_PREPARED, isOneRound, /* changesCatalog= */ false).join();

    assertThat(countHeldRows()).isEqualTo(ROW_COUNT);
    resumed.complete(null);
    assertThat(countHeldRowsAfterRecovery()).isEqualTo(ROW_COUNT);
  }

  @Test
  void acknowledgesNoSchemaChangeThatAShardHasNotCommitted() throws SQLException {
    assertThat(
            getSqlState(commitWithOutage(Step.COMMIT_PREPARED, false, /* changesCatalog= */ true)))
        .isEqualTo(SqlState.OUTCOME_UNKNOWN);

    resumed.complete(null);
    assertThat(countHeldRowsAfterRecovery()).isEqualTo(ROW_COUNT);
  }

  /** The last shard prepares too, so recovery alone would commit. */
  @Test
  void withdrawsPreparedPartsWhenAShardFallsSilent() throws SQLException {
    assertThat(getSqlState(commitWithOutage(Step.PREPARE, /* isOneRound= */ true, false)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);

    assertThat(cluster.queryShards("SELECT gid FROM pg_prepared_xacts")).hasSizeLessThan(2);
    assertThat(countHeldRowsAfterRecovery()).isZero();
  }

  private static String getSqlState(CompletableFuture<Void> commit) {
    return commit.handle((_, failure) -> SqlException.from(failure).getSqlState()).join();
  }

  /** An agent gives the schema change of a responsive proxy 60 s to prepare. */
  @Test
  void rollsBackPreparedSchemaChangeOfPausedProxy() throws SQLException {
    access = Access.DDL;
    var _ = commitUntil(Step.COMMIT_WITH_DECISION, /* isOneRound= */ false);
    group.execute(resumed::join);
    try {
      assertThat(countHeldRowsAfterRecovery()).isZero();
    } finally {
      resumed.complete(null);
    }
  }

  @Test
  void unresolvedPartsDelayNoStatementOnAnotherTable() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE unfenced (id int, at timestamptz DEFAULT now()) WITH (shard_key = 'id')",
        "CREATE VIEW unfenced_ids AS SELECT id FROM unfenced",
        "INSERT INTO unfenced SELECT generate_series(1, 9)");
    runOnLoop(() -> client.refreshTopology(client.chooseShard())).join();
    var id = new TransactionId(System.currentTimeMillis(), System.nanoTime());
    List<TableName> tables = List.of(new TableName("public", "interrupted"));
    updateAllShards(id, new Effects(tables, tables, Set.of()));
    sendStepToAllShards(id, Step.PREPARE);
    try {
      assertThat(
              List.of(
                  "SELECT id + 1 FROM unfenced ORDER BY 1 LIMIT 2",
                  "SELECT avg(id) FROM unfenced",
                  "SELECT id FROM unfenced_ids",
                  "SELECT id FROM unfenced WHERE id = 1 AND at > 'yesterday'",
                  "INSERT INTO unfenced SELECT * FROM unfenced WHERE id < 0"))
          .map(sql -> Sql.tryExecuteSql(connection, sql))
          .containsOnly("success");
    } finally {
      sendStepToAllShards(id, Step.ROLLBACK_PREPARED);
      Sql.executeSql(connection, "DROP TABLE unfenced CASCADE");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/acknowledged-transaction-stays-locked.md",
      withExceptions = AssertionError.class)
  void rowsStayInUseWhileTheirDecisionShardIsDown() {
    var id = new TransactionId(System.currentTimeMillis(), System.nanoTime());
    List<TableName> tables = List.of(new TableName("public", "interrupted"));
    updateAllShards(id, new Effects(tables, tables, Set.of()));
    sendStepToAllShards(id, Step.PREPARE);
    try {
      assertThat(Sql.tryExecuteSql(connection, "SELECT held FROM interrupted WHERE id = 1"))
          .isEqualTo("success");
    } finally {
      sendStepToAllShards(id, Step.ROLLBACK_PREPARED);
    }
  }

  @Test
  void readsAtATimestampAndOfACutWaitForAnUnreachableDecisionShard() throws Exception {
    var id = new TransactionId(System.currentTimeMillis(), System.nanoTime());
    List<TableName> tables = List.of(new TableName("public", "interrupted"));
    updateAllShards(id, new Effects(tables, tables, Set.of()));
    sendStepToAllShards(id, Step.PREPARE);
    CompletableFuture<String> read;
    CompletableFuture<String> cutRead;
    try {
      cutRead = readCut(tables);
      assertThat(Sql.tryExecuteSql(connection, COUNT_HELD_ROWS)).isEqualTo(SqlState.OVERLOADED);
      assertThat(cutRead.join()).isEqualTo(SqlState.OVERLOADED);
      assertThat(client.getView().getCutCounter(CutReason.CONFLICT).sum()).isPositive();

      // After 53300, a proxy rejects new scatters for a short backoff.
      Thread.sleep(500);
      read = CompletableFuture.supplyAsync(() -> Sql.tryExecuteSql(connection, COUNT_HELD_ROWS));
      cutRead = readCut(tables);
      Thread.sleep(1000);
    } finally {
      sendStepToAllShards(id, Step.ROLLBACK_PREPARED);
    }

    assertThat(read.join()).isEqualTo("success");
    assertThat(cutRead.join()).isEqualTo("success");
  }

  /** {@link #client} has no clock, so a statement takes a cut after two conflicts. */
  private CompletableFuture<String> readCut(List<TableName> tables) {
    ShardCall call =
        ShardCall.ofText(Access.READ, COUNT_HELD_ROWS)
            .withEffects(new Effects(tables, List.of(), Set.of(Effects.Flag.SCANS_ROWS)));
    var attemptCount = new AtomicInteger();
    return runOnLoop(
            () -> {
              var gateway =
                  new SessionGateway(
                      client, new SessionSettings(cluster.getUser().name(), Map.of()), _ -> {});
              return gateway.runStatement(
                  () -> {
                    if (attemptCount.incrementAndGet() <= 2) {
                      throw new ReadConflictException();
                    }
                    return gateway.scatterCall(BucketSet.ALL, _ -> call);
                  });
            })
        .handle(
            (_, failure) -> failure == null ? "success" : SqlException.from(failure).getSqlState());
  }

  /** The step names a decision shard that never answers. */
  private void sendStepToAllShards(TransactionId id, Step step) {
    for (int shardId : client.getView().getCatalog().shardIds()) {
      var end = new ShardRequest.End(shardId, step, id, 999);
      assertThat(runOnLoop(() -> client.sendRequest(end)).join())
          .isInstanceOf(ShardReply.Completed.class);
    }
  }

  private void updateAllShards(TransactionId id, Effects effects) {
    RoutingTable routing = client.getView().getRoutingTable();
    List<Integer> shardIds = client.getView().getCatalog().shardIds();
    for (int shardId : shardIds) {
      var update =
          new ShardRequest.Execute(
              shardId,
              ShardCall.ofText(access, "UPDATE interrupted SET held = true").withEffects(effects),
              new SessionSettings(cluster.getUser().name(), Map.of()),
              null,
              routing.getBuckets(shardId),
              client.getView().getCatalog().version(),
              new ShardRequest.Participation(id, Isolation.READ_COMMITTED, true, 0),
              0,
              1000,
              0);
      waitUntil(
          "the shard runs the update",
          () -> runOnLoop(() -> client.sendRequest(update)).join() instanceof ShardReply.Completed);
    }
  }

  /**
   * Updates every shard and starts the commit. Returns when it is about to send {@code step}.
   * PREPARE is held only for the last shard.
   */
  private CompletableFuture<Void> commitUntil(Step step, boolean isOneRound) {
    CompletableFuture<Void> commit =
        startCommit(shardId -> new PausingTransport(step, shardId), isOneRound, false);
    CompletableFuture.anyOf(paused, commit).join();
    return commit;
  }

  /**
   * The last shard is unreachable for the coordinator from {@code step} on, until it is resumed.
   */
  private CompletableFuture<Void> commitWithOutage(
      Step step, boolean isOneRound, boolean changesCatalog) {
    return startCommit(shardId -> new OutageTransport(step, shardId), isOneRound, changesCatalog);
  }

  private CompletableFuture<Void> startCommit(
      IntFunction<ShardTransport> transportFactory, boolean isOneRound, boolean changesCatalog) {
    var id = new TransactionId(System.currentTimeMillis(), System.nanoTime());
    updateAllShards(id, Effects.UNKNOWN);
    List<Integer> shardIds = client.getView().getCatalog().shardIds();
    var tablesByShard = new LinkedHashMap<Integer, TableSet>();
    shardIds.forEach(shardId -> tablesByShard.put(shardId, TableSet.ALL));
    return runOnLoop(
        new CommitCoordinator(
                transportFactory.apply(shardIds.getLast()),
                id,
                new CommitPlan(
                    tablesByShard,
                    isOneRound ? shardIds : shardIds.subList(0, 1),
                    Map.of(),
                    changesCatalog))
            ::commit);
  }

  /** The update waits for the row locks of every unfinished part. */
  private long countHeldRowsAfterRecovery() throws SQLException {
    long startNanos = System.nanoTime();
    waitUntil(
        "all locks are released",
        () -> Sql.executeUpdate(connection, "UPDATE interrupted SET held = held") == ROW_COUNT);
    TimeBounds.checkBound(
        "orphaned transaction", System.nanoTime() - startNanos, Duration.ofSeconds(5));
    return countHeldRows();
  }

  private long countHeldRows() throws SQLException {
    return Sql.queryLong(connection, COUNT_HELD_ROWS);
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.supplyAsync(task, group).thenCompose(future -> future);
  }

  /** Its timeouts pass 20 times as fast. A PREPARE arrives, and only its reply is lost. */
  private final class OutageTransport implements ShardTransport {
    private final Step firstStep;
    private final int lastShardId;
    private boolean isDown;

    OutageTransport(Step firstStep, int lastShardId) {
      this.firstStep = firstStep;
      this.lastShardId = lastShardId;
    }

    @Override
    public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
      Step step = ((ShardRequest.End) request).step();
      isDown |= step == firstStep;
      if (!isDown || resumed.isDone() || request.shardId() != lastShardId) {
        return client.sendRequest(request);
      }
      return (step == Step.PREPARE ? client.sendRequest(request) : CompletableFuture.allOf())
          .thenApply(
              _ ->
                  new ShardReply.Failed(
                      new SqlException(SqlState.OUTCOME_UNKNOWN, "connection lost")));
    }

    @Override
    public CompletableFuture<Void> scheduleDelay(long delayMillis) {
      return client.scheduleDelay(delayMillis / 20);
    }

    @Override
    public long getNanos() {
      return client.getNanos();
    }
  }

  private final class PausingTransport implements ShardTransport {
    private final Step step;
    private final int lastShardId;

    PausingTransport(Step step, int lastShardId) {
      this.lastShardId = lastShardId;
      this.step = step;
    }

    @Override
    public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
      if (((ShardRequest.End) request).step() != step
          || step == Step.PREPARE && request.shardId() != lastShardId) {
        return client.sendRequest(request);
      }
      paused.complete(null);
      return resumed.thenComposeAsync(_ -> client.sendRequest(request), group);
    }

    @Override
    public CompletableFuture<Void> scheduleDelay(long delayMillis) {
      return client.scheduleDelay(delayMillis);
    }

    @Override
    public long getNanos() {
      return client.getNanos();
    }
  }
}
