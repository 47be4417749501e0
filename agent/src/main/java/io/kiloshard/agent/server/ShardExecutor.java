package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.Admission;
import io.kiloshard.agent.admission.CatalogBarrier;
import io.kiloshard.agent.admission.EntryFence;
import io.kiloshard.agent.admission.IsolationCheck;
import io.kiloshard.agent.admission.LockProbe;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.admission.RowQueues;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.SnapshotProbes;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.admission.TimestampReads;
import io.kiloshard.agent.backend.BackendConnector;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.RoutineTypes;
import io.kiloshard.agent.batch.BatchQueues;
import io.kiloshard.agent.cache.CommitObserver;
import io.kiloshard.agent.cache.PageCache;
import io.kiloshard.agent.commit.CommitPipeline;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.durability.CommitMarker;
import io.kiloshard.agent.durability.DiskWitness;
import io.kiloshard.agent.escrow.ShardEscrow;
import io.kiloshard.agent.exchange.ShardExchanges;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.BatchSizer;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.transaction.InheritedTransactions;
import io.kiloshard.agent.transaction.RuntimeIsolationHost;
import io.kiloshard.agent.transaction.Transaction;
import io.kiloshard.agent.transaction.TransactionTable;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.DeferrableTables;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.ClosePortal;
import io.kiloshard.core.shard.ShardRequest.Describe;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.core.shard.ShardStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves the proxies' requests for one shard runtime. Confined to the event loop. */
public final class ShardExecutor {

  private static final int MAX_PROFILE_COUNT = 1024;
  private static final long SWEEP_INTERVAL_MILLIS = 250;

  /** Longer than a cutover's hold and than the detection of a deadlock that involves the pool. */
  private static final long QUEUE_TIMEOUT_MILLIS = 5000;

  private static final long COPY_BACKEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  final StallDetector stallDetector;
  final SnapshotRequests snapshots;

  private final ShardResources shard;
  private final ShardEscrow escrow;
  private final TransactionTable transactions;
  private final Map<ShardStatement, StatementProfile> profiles = new HashMap<>();
  private final BatchQueues batchQueues;

  private final IsolationCheck isolationCheck;
  private final TimestampReads timestampReads;

  private final EntryFence entryFence;
  private final ShardExchanges exchanges;
  private final ShardExchanges.RequestExecutor requestExecutor = this::executeRequest;
  private boolean draining;
  private long maxStartMillis = Long.MAX_VALUE;

  private ShardExecutor(ShardResources shard) {
    this.shard = shard;
    exchanges = shard.runtime().getService(ShardExchanges.class);
    escrow = new ShardEscrow(shard);
    transactions = new TransactionTable(shard, escrow, this::runAutocommit);
    isolationCheck = new IsolationCheck(shard.isolation());
    snapshots = new SnapshotRequests(shard);
    timestampReads = snapshots.timestampReads;
    entryFence = new EntryFence(shard.runtime().getEpoch());
    batchQueues = new BatchQueues(shard, transactions::executeAlone);
    stallDetector = new StallDetector(shard.runtime(), shard.requests());
  }

  /** Loads the shard's state and registers its services. Blocks the caller. */
  public static void install(
      ShardRuntime runtime,
      DiskWitness witness,
      BatchPacer pacer,
      LoopPinner pinner,
      PageCache pageCache)
      throws SQLException {
    var pool =
        new BackendPool(
            new BackendConnector(runtime)::connect,
            runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS),
            pinner,
            pacer::isHostBusy);
    pool.setRoutineTypes(runtime.withConnection(RoutineTypes::load));
    CommitCounter commitCounter =
        runtime.withConnection(connection -> CommitCounter.load(connection, runtime.getEpoch()));
    witness.checkShard(runtime, commitCounter);
    InheritedTransactions inherited = runtime.withConnection(InheritedTransactions::load);
    var metrics = new ShardMetrics(runtime);
    var requests = new RequestRegistry();
    var resources =
        new ShardResources(
            runtime,
            pool,
            new CatalogBarrier(runtime, pool, pageCache),
            commitCounter,
            new CommitPipeline(runtime, pool, commitCounter),
            witness,
            requests,
            new RowQueues(
                new LockProbe(pool, runtime.getEventLoop()),
                requests,
                () ->
                    ShardResources.createOverloadError(
                        runtime, metrics, "has too many statements waiting for rows"),
                runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS) / 6),
            new SnapshotProbes(pool, runtime.getEventLoop()),
            metrics,
            BatchSizer.start(runtime, metrics),
            pacer,
            CommitObserver.create(runtime, pageCache),
            new ShardIsolation(
                new RuntimeIsolationHost(runtime, pool),
                new ShardClock(
                    runtime.getAgent().getClock(runtime.getEventLoop())::getPhysicalTime,
                    runtime.withConnection(RuntimeIsolationHost::loadCeiling))),
            new DeferrableTables(),
            new CompletableFuture<>());
    ShardExecutor executor =
        runtime.callOnLoop(() -> new ShardExecutor(resources).startServing(inherited));
    // The first backend stays open, so that the runtime closes as soon as the server stops.
    runtime.awaitOnLoop(
        () -> pool.runReserved(BackendPool.SUPERUSER_SETTINGS, Command.ofUnprepared("SELECT")));
    runtime.putService(TransactionControl.class, executor.transactions);
    runtime.putService(TransactionTable.class, executor.transactions);
    runtime.putService(ShardExecutor.class, executor);
    runtime.putService(ShardIsolation.class, resources.isolation());
    runtime.putService(CommitCounter.class, commitCounter);
    runtime.putService(EntryFence.class, executor.entryFence);
    CommitMarker.start(runtime, commitCounter);
    executor.stallDetector.startChecks();
  }

  /** Passes exactly one reply to {@code replySink}. {@code origin} identifies the connection. */
  public void handleRequest(Object origin, ShardRequest request, Consumer<ShardReply> replySink) {
    exchanges.handleRequest(origin, request, replySink, requestExecutor);
  }

  private void executeRequest(Object origin, ShardRequest request, Consumer<ShardReply> replySink) {
    RequestRegistry requests = shard.requests();
    switch (request) {
      case Execute execute ->
          shard
              .writes()
              .observeStatement(
                  execute,
                  holdUntilDurable(execute, replySink),
                  (observed, sink) -> executeRequest(origin, observed, sink));
      case ShardRequest.ReadPage _, ShardRequest.ReadSharedPage _ ->
          throw new IllegalArgumentException("ReadPage is not a request for one shard");
      case Describe describe ->
          executeStatement(
              origin,
              convertDescribe(describe),
              true,
              null,
              replaceOutdatedError(describe, replySink));
      case Fetch fetch ->
          transactions.fetchRows(
              requests.addRequest(
                  new PendingRequest(
                      requests,
                      origin,
                      fetch.queryId(),
                      shard
                          .writes()
                          .delayFetchReply(
                              fetch.transactionId(), holdUntilDurable(fetch, replySink)))),
              fetch);
      case ShardRequest.AwaitSnapshot await ->
          transactions.reportSnapshot(requests.createRequest(replySink), await.transactionId());
      case ClosePortal close -> transactions.closePortal(requests.createRequest(replySink), close);
      case End end ->
          transactions.endTransaction(
              requests.createRequest(shard.writes().delayEndReply(end.transactionId(), replySink)),
              end);
      case ShardRequest.Cancel cancel -> {
        var error =
            new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        requests
            .findRequests(
                pending -> pending.origin.equals(origin) && pending.queryId == cancel.queryId())
            .stream()
            .filter(
                pending ->
                    !(pending instanceof PendingStatement statement
                        && statement.profile.checksSessionLock))
            .forEach(pending -> pending.abort(error));
        replySink.accept(Completed.ofCommand("", 0));
      }
      case ReserveCut _,
          TakeCut _,
          ReleaseCut _,
          ShardRequest.RetainSnapshot _,
          ShardRequest.LeaseHistory _ ->
          snapshots.handleRequest(origin, request, replySink);
      case ShardRequest.GetTopology _ -> sendTopology(requests.createRequest(replySink));
    }
  }

  /** While set, requests that would start a transaction or an autocommit statement are refused. */
  void setDraining(boolean value) {
    draining = value;
  }

  /** Refuses new transactions, except those that began by {@code millis} and use other shards. */
  void setMaxStartMillis(long millis) {
    maxStartMillis = millis;
  }

  /** Omits autocommit statements, which are admitted until this returns false. */
  boolean hasTransactions(boolean ignoresSessionLocks) {
    return transactions.hasClientTransaction(ignoresSessionLocks);
  }

  boolean hasSessionLock() {
    return transactions.hasSessionLock();
  }

  public boolean hasBacklog() {
    return batchQueues.hasBacklog(Environment.getNanos());
  }

  boolean isIdle(boolean ignoresSessionLocks) {
    Predicate<PendingRequest> isIgnored =
        request ->
            ignoresSessionLocks
                && request instanceof PendingStatement statement
                && statement.profile.takesSessionLock;
    return shard.requests().findRequests(isIgnored.negate()).isEmpty()
        && transactions.isEmpty(ignoresSessionLocks);
  }

  /** Returns false for new work while the shard drains or may have been deposed. */
  boolean admitsRequest(ShardRequest request) {
    if (!(request instanceof Execute execute)) {
      return true;
    }
    Participation transaction = execute.transaction();
    return transaction == null
        ? acceptsNewWork()
        : (acceptsNewWork()
                && (maxStartMillis == Long.MAX_VALUE
                    || mayBlockDrain(transaction, execute.queryId())))
            || transactions.contains(transaction.id());
  }

  /**
   * Tests whether an admitted transaction, such as the holder of a session's advisory lock, may
   * wait for a new one.
   */
  private boolean mayBlockDrain(Participation transaction, long queryId) {
    return transaction.otherShardCount() > 0 && transaction.id().startMillis() <= maxStartMillis
        || transactions.hasOpenTransaction(QueryIds.getSessionId(queryId));
  }

  public boolean acceptsNewWork() {
    return !draining && shard.runtime().getLease().isValid();
  }

  /** Tests whether a read would be admitted at once, and its result would be valid. */
  boolean canServeReads(BucketSet buckets, long catalogVersion, long commitCounter) {
    return shard.runtime().isOpen()
        && acceptsNewWork()
        && shard.runtime().getGate().admitsReads(buckets)
        && !shard.barrier().isRaised(CatalogBarrier.Scope.of(buckets))
        && shard.runtime().getCatalog().getRequestVersion(buckets) == catalogVersion
        && shard.commitCounter().hasCommit(commitCounter);
  }

  ShardResources getResources() {
    return shard;
  }

  ShardRuntime getRuntime() {
    return shard.runtime();
  }

  void expediteBatches() {
    batchQueues.expediteBatches();
  }

  /** Ends the statements and open transactions of a connection that has closed. */
  void abortRequests(Object origin) {
    SqlException error = Transaction.createUnknownError();
    exchanges.abortRequests(origin);
    transactions.abortTransactions(origin, error);
    shard.isolation().getCuts().releaseCuts(origin);
    shard
        .requests()
        .findRequests(request -> request.origin.equals(origin))
        .forEach(request -> request.abort(error));
  }

  private ShardExecutor startServing(InheritedTransactions inherited) {
    inherited
        .names()
        .forEach(name -> transactions.inheritPrepared(name, inherited.listFootprints(name)));
    shard
        .runtime()
        .getGate()
        .setActivationListener(
            () -> {
              shard.isolation().recordBucketActivation();
              entryFence.startGeneration();
            });
    shard.metrics().addGauge("backends", shard.pool()::getOpenCount);
    shard.metrics().addGauge("pending.requests", shard.requests()::getRequestCount);
    shard
        .runtime()
        .getEventLoop()
        .schedule(
            () -> shard.advisoryLockGrace().complete(null),
            AdvisoryLockCalls.computeGraceMillis(
                shard.runtime().getAgent().getConfig(), shard.runtime().getInfo().replicated()),
            TimeUnit.MILLISECONDS);
    var sweep =
        shard
            .runtime()
            .getEventLoop()
            .scheduleWithFixedDelay(
                this::removeExpired,
                SWEEP_INTERVAL_MILLIS,
                SWEEP_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    shard
        .runtime()
        .addCloseHook(
            () -> {
              sweep.cancel(false);
              shard.pool().close();
              SqlException cause = shard.runtime().createClosedError();
              shard
                  .requests()
                  .findRequests(_ -> true)
                  .forEach(
                      request -> request.completeWithReply(request.createShutdownReply(cause)));
            });
    return this;
  }

  private Consumer<ShardReply> holdUntilDurable(
      ShardRequest request, Consumer<ShardReply> replySink) {
    return reply -> {
      CompletableFuture<Void> flush =
          shard.commits().getAsynchronousCommits().findPendingFlush(request, reply);
      if (flush == null) {
        replySink.accept(reply);
      } else {
        flush.whenComplete(
            (_, failure) ->
                replySink.accept(
                    failure == null
                        ? reply
                        : ProxyConnection.createUnconfirmedReply(
                            request, SqlException.from(failure))));
      }
    };
  }

  private void sendTopology(PendingRequest request) {
    shard
        .barrier()
        .holdUntilLowered(
            CatalogBarrier.Scope.SCHEMA_AND_MEMBERS,
            request,
            () ->
                request.completeWithReply(
                    new ShardReply.Topology(
                        shard.runtime().getAgent().getRoutingTable(),
                        shard.runtime().getCatalog())));
  }

  /** The planner may have written a column into the text that DDL has dropped during its wait. */
  private Consumer<ShardReply> replaceOutdatedError(
      Describe describe, Consumer<ShardReply> replySink) {
    long schemaVersion = shard.runtime().getCatalog().schemaVersion();
    return reply -> {
      if (!(reply instanceof Failed(SqlException error)
          && error.getSqlState().startsWith("42")
          && shard.runtime().getCatalog().schemaVersion() != schemaVersion)) {
        replySink.accept(reply);
      } else if (describe.transaction() == null) {
        replySink.accept(new NotExecuted(Reason.STALE_CATALOG));
      } else {
        replySink.accept(new Failed(new StaleCatalogException()));
      }
    };
  }

  private static Execute convertDescribe(Describe describe) {
    return new Execute(
        describe.shardId(),
        new ShardCall(describe.statement(), Parameters.EMPTY),
        describe.settings(),
        describe.startTimes(),
        BucketSet.EMPTY,
        describe.catalogVersion(),
        describe.transaction(),
        describe.queryId(),
        0,
        0);
  }

  private void executeRequest(Object origin, Execute request, Consumer<ShardReply> replySink) {
    ReadScope scope = request.readScope();
    if (scope == null || scope.timestamp() == 0) {
      executeStatement(origin, request, false, null, replySink);
    } else {
      timestampReads.runRead(
          scope.timestamp(),
          replySink,
          (attempt, sink) -> executeStatement(origin, request, false, attempt, sink));
    }
  }

  private void executeStatement(
      Object origin,
      Execute request,
      boolean describeOnly,
      TimestampReads.@Nullable Attempt timestampRead,
      Consumer<ShardReply> replySink) {
    if (!shard.commitCounter().hasCommit(request.commitCounter())) {
      shard.witness().reportMissingCommit(shard.runtime(), request.commitCounter());
      replySink.accept(new NotExecuted(Reason.UNAVAILABLE));
      return;
    }
    shard.metrics().recordStatement(request.buckets());
    Participation participation = request.transaction();
    if (shard.requests().isFull()
        && !AdvisoryLockCalls.isCheck(request.call().statement())
        && !(participation != null && transactions.isIdle(participation.id()))) {
      replySink.accept(new Failed(shard.createOverloadError("has too many pending requests")));
      return;
    }
    var statement =
        shard
            .requests()
            .addRequest(
                new PendingStatement(
                    shard,
                    origin,
                    request,
                    getProfile(request.call().statement()),
                    describeOnly,
                    replySink));
    statement.timestampRead = timestampRead;
    if (participation != null) {
      transactions.executeStatement(statement, participation);
    } else {
      var admission = new Admission(shard, statement, null, () -> runAutocommit(statement));
      statement.runAfter(
          shard.writes().awaitSchemaLocks(request),
          () -> isolationCheck.admitStatement(statement, () -> admission.admitStatement(false)));
    }
  }

  private void runAutocommit(PendingStatement statement) {
    if (!entryFence.admitStatement(statement)) {
      return;
    }
    if (!statement.isBatchable() || mayDeferChecks(statement) || !escrow.admitToBatch(statement)) {
      transactions.executeAlone(statement);
    } else if (statement.mayWrite()) {
      Footprint written = statement.getWrittenFootprint();
      statement.runAfter(
          shard.snapshotProbes().probeBeforeCommit(written),
          () -> addBatchedWrite(statement, written));
    } else {
      batchQueues.addStatement(statement);
    }
  }

  /** A cascade can reach a table with deferred checks, which must precede the timestamp. */
  private boolean mayDeferChecks(PendingStatement statement) {
    return statement.mayWrite()
        && shard
            .deferrableTables()
            .find(shard.runtime().getCatalog())
            .intersects(statement.profile.writtenTables);
  }

  private void addBatchedWrite(PendingStatement statement, Footprint written) {
    statement.batchedCommit = shard.isolation().beginLocalCommit(written);
    if (statement.profile.statement.effects().hasFlag(Effects.Flag.SCANS_UNLOCKED_ROWS)) {
      statement.batchedCommit.deferStartUntilEnd();
    }
    statement.runAfter(
        shard.isolation().awaitCommitStart(written.tables()),
        () -> batchQueues.addStatement(statement));
  }

  private StatementProfile getProfile(ShardStatement statement) {
    StatementProfile profile = profiles.get(statement);
    if (profile == null) {
      profile = new StatementProfile(statement);
      if (profiles.size() == MAX_PROFILE_COUNT) {
        profiles.clear();
      }
      if (profile.isWorthPreparing()) {
        profiles.put(statement, profile);
      }
    }
    return profile;
  }

  /**
   * Each COPY opens a backend on every shard at once, which takes long if hundreds share a host.
   */
  private boolean isCopyAwaitingNewBackend(PendingStatement statement, long nowNanos) {
    return statement.isCopy()
        && statement.awaitedPurpose != null
        && !shard.pool().isExhausted(statement.awaitedPurpose)
        && nowNanos - statement.waitStartNanos < COPY_BACKEND_TIMEOUT_NANOS;
  }

  /** Reports wait for each other for as long as they would share the CPU of one PostgreSQL. */
  private boolean isQueuedReport(PendingStatement statement) {
    return statement.awaitedPurpose == BackendPool.Purpose.REPORT
        && shard.pool().isExhausted(BackendPool.Purpose.REPORT);
  }

  /** Like a wait for a row, a transaction's wait for a backend lasts while others get theirs. */
  private boolean isInAdvancingQueue(PendingStatement statement, long deadlineNanos) {
    return statement.awaitedPurpose != null
        && statement.request.transaction() != null
        && statement.mayWrite()
        && shard.pool().hasEndedLeaseSince(statement.awaitedPurpose, deadlineNanos);
  }

  private SqlException createQueueTimeoutError(PendingRequest request) {
    SqlException error =
        shard.createOverloadError(
            "did not run the statement within " + QUEUE_TIMEOUT_MILLIS + " ms");
    return request instanceof PendingStatement statement
            && statement.awaitedPurpose == BackendPool.Purpose.SESSION_LOCK
        ? error.withHint(
            "Each session-level advisory lock that is awaited, or held after a wait, uses a backend of the home"
                + " shard. Raise shard_max_connections.")
        : error;
  }

  private void removeExpired() {
    long nowNanos = Environment.getNanos();
    long deadlineNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(QUEUE_TIMEOUT_MILLIS);
    shard
        .requests()
        .findRequests(
            request ->
                request instanceof PendingStatement statement
                    && !statement.running
                    && statement.waitStartNanos - deadlineNanos < 0
                    && !isCopyAwaitingNewBackend(statement, nowNanos)
                    && !isQueuedReport(statement)
                    && (!statement.profile.takesAdvisoryLock || shard.advisoryLockGrace().isDone())
                    && !isInAdvancingQueue(statement, deadlineNanos))
        .forEach(request -> request.abort(createQueueTimeoutError(request)));
    transactions.findLongTransactions(nowNanos);
    shard.rowQueues().checkQueues(nowNanos);
    escrow.removeIdleRows();
    shard.pool().removeExpired(nowNanos);
    shard.barrier().removeFinished();
    batchQueues.removeFinished();
  }
}
