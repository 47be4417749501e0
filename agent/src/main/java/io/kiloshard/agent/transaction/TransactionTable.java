package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.IsolationCheck;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.escrow.ShardEscrow;
import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.HotRows;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardRequest.ClosePortal;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The open and prepared transactions of one shard runtime. It is confined to the event loop, to
 * which the methods of {@link TransactionControl} hand their work.
 */
public final class TransactionTable implements TransactionControl {

  private static final long LONG_TRANSACTION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ShardResources shard;
  private final ShardEscrow escrow;
  private final Consumer<PendingStatement> autocommitRunner;
  private final PartTable<Transaction> parts;
  private final TableDrains tableDrains;
  private final SharedSessionLocks sharedLocks;
  private final RowStatistics rowStatistics = new RowStatistics();

  /** Lets the periodic recovery tasks skip the event loop, which would pay for waking them. */
  private volatile boolean hasLongTransaction;

  /** {@code autocommitRunner} takes back an admitted statement that need not run alone any more. */
  public TransactionTable(
      ShardResources shard, ShardEscrow escrow, Consumer<PendingStatement> autocommitRunner) {
    this.shard = shard;
    this.escrow = escrow;
    this.autocommitRunner = autocommitRunner;
    sharedLocks = new SharedSessionLocks(shard);
    parts =
        new PartTable<>(
            shard.runtime().getShardId(),
            new RuntimePartHost(shard),
            shard.isolation(),
            shard.requests(),
            shard.runtime().getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS));
    tableDrains = new TableDrains(shard.runtime().getEventLoop(), parts);
  }

  /** Lets the controller ask for the hot rows of this agent's shards. */
  public static void registerControlMethods(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(
            HotRows.METHOD,
            Empty.class,
            _ ->
                new HotRows(
                    agent.listShards().stream()
                        .collect(
                            Collectors.toMap(
                                ShardRuntime::getShardId, TransactionTable::listHotRows))));
  }

  private static List<HotRows.Entry> listHotRows(ShardRuntime runtime) {
    RowStatistics statistics = runtime.getService(TransactionTable.class).rowStatistics;
    return runtime.callOnLoop(
        () -> statistics.listHotRows(runtime.getCatalog(), Environment.getNanos()));
  }

  public boolean isEmpty(boolean ignoresSessionLocks) {
    return streamTransactions(ignoresSessionLocks).findAny().isEmpty();
  }

  /** Omits the autocommit statements that run alone. */
  public boolean hasClientTransaction(boolean ignoresSessionLocks) {
    return streamTransactions(ignoresSessionLocks)
        .anyMatch(transaction -> !transaction.isAutocommit);
  }

  public int countTransactions() {
    return parts.listParts().size();
  }

  public boolean hasTransactionBefore(long limitNanos) {
    return parts.listParts().stream().anyMatch(part -> part.startNanos - limitNanos < 0);
  }

  public boolean hasSessionLock() {
    return parts.listParts().stream().anyMatch(Transaction::isSessionLock);
  }

  private Stream<Transaction> streamTransactions(boolean ignoresSessionLocks) {
    return parts.listParts().stream()
        .filter(transaction -> !(ignoresSessionLocks && transaction.isSessionLock()));
  }

  public boolean hasOpenTransaction(long sessionId) {
    return parts.listParts().stream().anyMatch(transaction -> transaction.isOpenIn(sessionId));
  }

  /** Whether the transaction has begun on this shard, and has no request in progress. */
  public boolean isIdle(TransactionId id) {
    Transaction transaction = parts.findPart(id);
    return transaction != null && transaction.getCurrentRequest() == null;
  }

  public boolean contains(TransactionId id) {
    return parts.findPart(id) != null;
  }

  public void findLongTransactions(long nowNanos) {
    hasLongTransaction =
        parts.listParts().stream()
            .anyMatch(transaction -> nowNanos - transaction.startNanos > LONG_TRANSACTION_NANOS);
  }

  public void inheritPrepared(PreparedName name, List<Footprint> footprints) {
    hasLongTransaction = true;
    createTransaction(name.transactionId(), this).inheritPrepared(name, footprints);
  }

  public void executeStatement(PendingStatement statement, Participation participation) {
    Transaction transaction = parts.findPart(participation.id());
    if (transaction != null) {
      transaction.executeStatement(statement);
    } else if (participation.mayBegin()) {
      transaction = createTransaction(participation.id(), statement.origin);
      transaction.registerAtGate(
          participation.isolation() != Isolation.READ_COMMITTED, BucketSet.EMPTY);
      transaction.executeStatement(statement);
    } else {
      statement.completeWithError(Transaction.createUnknownError());
    }
  }

  /** Runs an admitted autocommit statement on a backend of its own. */
  public void executeAlone(PendingStatement statement) {
    if (statement.abortError != null) {
      statement.completeWithError(statement.abortError);
      return;
    }
    statement.finishBatchedCommit();
    escrow.removeWriter(statement);
    shard.metrics().isolatedStatements.increment();
    var localId =
        new TransactionId(Environment.getEpochMillis(), Environment.getRandom().nextLong());
    createTransaction(localId, statement.origin).executeAlone(statement, autocommitRunner);
  }

  public void fetchRows(PendingRequest request, Fetch fetch) {
    Transaction transaction = parts.findPart(fetch.transactionId());
    if (transaction == null) {
      request.completeWithError(Transaction.createUnknownError());
    } else {
      transaction.fetchRows(request, fetch);
    }
  }

  public void reportSnapshot(PendingRequest request, TransactionId id) {
    Transaction transaction = parts.findPart(id);
    if (transaction != null
        && transaction.getCurrentRequest() instanceof PendingStatement statement) {
      statement.reportSnapshot(request);
    } else {
      request.completeWithReply(IsolationCheck.SNAPSHOT_LOST);
    }
  }

  public void closePortal(PendingRequest request, ClosePortal close) {
    Transaction transaction = parts.findPart(close.transactionId());
    if (transaction == null) {
      request.completeWithReply(Completed.ofCommand("", 0));
    } else {
      transaction.closePortal(request, close.portalId());
    }
  }

  public void endTransaction(PendingRequest request, End end) {
    end.partnerCounters().forEach(shard.runtime().getAgent().getPartnerCounters()::addCounter);
    parts.runStep(request, end);
  }

  PartTable<Transaction> getParts() {
    return parts;
  }

  public void abortTransactions(Object origin, SqlException error) {
    for (Transaction transaction : List.copyOf(parts.listParts())) {
      if (transaction.origin.equals(origin)) {
        transaction.revoke(error);
      }
    }
  }

  @Override
  public boolean hasLongTransaction() {
    return hasLongTransaction;
  }

  @Override
  public List<BackendUse> listBackends() {
    return hasLongTransaction ? listAllBackends() : List.of();
  }

  /** As {@link #listBackends}, however young the transactions are. */
  public List<BackendUse> listAllBackends() {
    return describeTransactions(
        transaction -> TransactionDescriptions.describeBackend(transaction, parts.host.getNanos()));
  }

  @Override
  public List<AdvisoryWait> listAdvisoryWaits() {
    return shard.runtime().callOnLoop(sharedLocks::listWaits);
  }

  @Override
  public List<OldTransactions.Entry> listWithoutBackend() {
    return describeTransactions(
        transaction -> TransactionDescriptions.describeState(transaction, parts.host.getNanos()));
  }

  @Override
  public List<PreparedTransaction> listPrepared() {
    return describeTransactions(
        transaction ->
            TransactionDescriptions.describePrepared(transaction, parts.host.getNanos()));
  }

  @Override
  public Decision resolveTransaction(TransactionId id) {
    int shardId = shard.runtime().getShardId();
    return Decision.fromResolution(runStep(new End(shardId, Step.RESOLVE, id, shardId)));
  }

  @Override
  public void finishPrepared(PreparedName name, Decision decision) {
    runStep(decision.createEndRequest(shard.runtime().getShardId(), name));
  }

  @Override
  public void abortWait(TransactionId id, Duration minAge, SqlException error) {
    shard
        .runtime()
        .getEventLoop()
        .execute(
            () -> {
              Transaction transaction = parts.findPart(id);
              if (transaction != null) {
                transaction.abortWait(minAge, error);
              }
            });
  }

  private <T> List<T> describeTransactions(Function<Transaction, Optional<T>> describer) {
    return shard
        .runtime()
        .callOnLoop(
            () -> parts.listParts().stream().map(describer).flatMap(Optional::stream).toList());
  }

  /** Blocks until the step has ended. */
  private Completed runStep(End end) {
    ShardReply reply =
        shard
            .runtime()
            .awaitOnLoop(
                () -> {
                  var future = new CompletableFuture<ShardReply>();
                  endTransaction(shard.requests().createRequest(future::complete), end);
                  return future;
                });
    if (reply instanceof Failed(SqlException error)) {
      throw error;
    }
    return (Completed) reply;
  }

  private Transaction createTransaction(TransactionId id, Object origin) {
    return parts.addPart(
        new Transaction(shard, parts, escrow, tableDrains, sharedLocks, rowStatistics, id, origin));
  }
}
