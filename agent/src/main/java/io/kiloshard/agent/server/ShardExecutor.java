package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.CatalogBarrier;
import io.kiloshard.agent.admission.EntryFence;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.QueueTimeouts;
import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.batch.BatchQueues;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.exchange.ShardExchanges;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.transaction.InheritedTransactions;
import io.kiloshard.agent.transaction.Transaction;
import io.kiloshard.agent.transaction.TransactionTable;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Serves the proxies' requests for one shard runtime. Confined to the event loop. */
public final class ShardExecutor {
  /**
   * A drain returns the queued statements once this many have waited for {@link #BACKLOG_NANOS}.
   */
  private static final int BACKLOG_STATEMENT_COUNT = 32;

  private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Limited, because an open transaction can wait for another that needs such a statement. */
  private static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SWEEP_INTERVAL_MILLIS = 250;

  final StallDetector stallDetector;
  final SnapshotRequests snapshots;

  private final ShardResources shard;
  private final TransactionTable transactions;
  private final BatchQueues batchQueues;
  private final StatementRunner statements;
  private final QueueTimeouts queueTimeouts;
  private final ShardExchanges exchanges;
  private final ShardExchanges.RequestExecutor requestExecutor = this::executeRequest;
  private boolean draining;
  private long maxStartMillis = Long.MAX_VALUE;
  private long refusalEndNanos = Environment.getNanos();

  ShardExecutor(ShardResources shard) {
    this.shard = shard;
    exchanges = shard.runtime().getService(ShardExchanges.class);
    snapshots = new SnapshotRequests(shard);
    statements = new StatementRunner(shard, snapshots.timestampReads);
    transactions = statements.transactions;
    batchQueues = statements.batchQueues;
    queueTimeouts = new QueueTimeouts(shard);
    stallDetector = new StallDetector(shard.runtime(), shard.requests());
  }

  /** Passes exactly one reply to {@code replySink}. {@code origin} identifies the connection. */
  public void handleRequest(Object origin, ShardRequest request, Consumer<ShardReply> replySink) {
    exchanges.handleRequest(origin, request, replySink, requestExecutor);
  }

  private void executeRequest(Object origin, ShardRequest request, Consumer<ShardReply> finalSink) {
    // An exchange task can continue after the close hook has answered all pending requests.
    if (!shard.runtime().isOpen()) {
      finalSink.accept(new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
      return;
    }
    RequestRegistry requests = shard.requests();
    var replySink = new CommitRecordWait(shard, request, finalSink);
    switch (request) {
      case Execute execute ->
          shard
              .writes()
              .observeStatement(
                  execute,
                  holdUntilDurable(execute, replySink),
                  (observed, sink) ->
                      statements.executeStatement(origin, observed, replySink.overlapWith(sink)));
      case ShardRequest.ReadPage _, ShardRequest.ReadSharedPage _ ->
          throw new IllegalArgumentException("ReadPage is not a request for one shard");
      case Describe describe -> statements.describeStatement(origin, describe, replySink);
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
              requests.createRequest(
                  WaitReason.COMMIT,
                  replySink.overlapWith(
                      shard.writes().delayEndReply(end.transactionId(), replySink))),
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
      case ShardRequest.GetTopology(int _, long knownVersion) ->
          sendTopology(requests.createRequest(replySink), knownVersion);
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

  /**
   * If autocommit statements have a backlog, returns those that have not started to their proxies,
   * and refuses new ones for a while. A drain would otherwise not end on an overloaded shard.
   */
  void returnBacklog(boolean extendsRefusal) {
    long nowNanos = Environment.getNanos();
    if (extendsRefusal && nowNanos - refusalEndNanos < 0) {
      refusalEndNanos = nowNanos + REFUSAL_NANOS;
    }
    List<PendingRequest> queued =
        shard
            .requests()
            .findRequests(
                request ->
                    request instanceof PendingStatement statement && statement.isReturnable());
    if (queued.stream().filter(request -> nowNanos - request.receivedNanos > BACKLOG_NANOS).count()
        >= BACKLOG_STATEMENT_COUNT) {
      refusalEndNanos = nowNanos + REFUSAL_NANOS;
      queued.forEach(request -> ((PendingStatement) request).returnToProxy());
    }
  }

  int countTransactions() {
    return transactions.countTransactions();
  }

  /** Omits autocommit statements, which are admitted until this returns false. */
  boolean hasTransactions(boolean ignoresSessionLocks) {
    return transactions.hasClientTransaction(ignoresSessionLocks);
  }

  boolean hasTransactionBefore(long limitNanos) {
    return transactions.hasTransactionBefore(limitNanos)
        || shard.isolation().getCuts().hasTransactionCutBefore(limitNanos);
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
            && (maxStartMillis == Long.MAX_VALUE || Environment.getNanos() - refusalEndNanos >= 0)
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

  public ShardResources getResources() {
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

  /** Must follow {@link #startServing}. */
  void registerServices() {
    ShardRuntime runtime = shard.runtime();
    runtime.putService(TransactionControl.class, transactions);
    runtime.putService(TransactionTable.class, transactions);
    runtime.putService(ShardExecutor.class, this);
    runtime.putService(ShardIsolation.class, shard.isolation());
    runtime.putService(CommitCounter.class, shard.commitCounter());
    runtime.putService(EntryFence.class, statements.entryFence);
  }

  ShardExecutor startServing(InheritedTransactions inherited) {
    inherited
        .names()
        .forEach(name -> transactions.inheritPrepared(name, inherited.listFootprints(name)));
    shard
        .runtime()
        .getGate()
        .setActivationListener(
            () -> {
              shard.isolation().recordBucketActivation();
              statements.entryFence.startGeneration();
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
        shard
            .requests()
            .waits
            .measureWait(WaitReason.WAL_FLUSH, flush)
            .whenComplete(
                (_, failure) ->
                    replySink.accept(
                        failure == null
                            ? reply
                            : ProxyConnection.createUnconfirmedReply(
                                request, SqlException.from(failure))));
      }
    };
  }

  private void sendTopology(PendingRequest request, long knownVersion) {
    shard
        .barrier()
        .holdUntilLowered(
            CatalogBarrier.Scope.SCHEMA_AND_MEMBERS,
            request,
            () ->
                request.completeWithReply(
                    new ShardReply.Topology(
                        shard.runtime().getAgent().getRoutingTable(),
                        shard.barrier().createDelta(knownVersion))));
  }

  private void removeExpired() {
    long nowNanos = Environment.getNanos();
    queueTimeouts.abortExpired(nowNanos);
    shard.requests().accountWaits(nowNanos);
    shard.requests().waits.exportWaits(shard.metrics()::addWaits);
    transactions.findLongTransactions(nowNanos);
    shard.rowQueues().checkQueues(nowNanos);
    statements.escrow.removeIdleRows();
    shard.pool().removeExpired(nowNanos);
    shard.barrier().removeFinished();
    batchQueues.removeFinished();
  }
}
