package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.Admission;
import io.kiloshard.agent.admission.EntryFence;
import io.kiloshard.agent.admission.IsolationCheck;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.admission.TimestampReads;
import io.kiloshard.agent.batch.BatchQueues;
import io.kiloshard.agent.escrow.ShardEscrow;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.transaction.TransactionTable;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.Describe;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Registers the statements of one shard, and passes each to its transaction, or through admission
 * to a batch or a backend of its own. Confined to the event loop.
 */
final class StatementRunner implements Admission.Owner {
  private static final int MAX_PROFILE_COUNT = 1024;

  final ShardEscrow escrow;
  final TransactionTable transactions;
  final BatchQueues batchQueues;
  final EntryFence entryFence;

  private final ShardResources shard;
  private final Map<ShardStatement, StatementProfile> profiles = new HashMap<>();
  private final IsolationCheck isolationCheck;
  private final TimestampReads timestampReads;

  StatementRunner(ShardResources shard, TimestampReads timestampReads) {
    this.shard = shard;
    escrow = new ShardEscrow(shard);
    transactions = new TransactionTable(shard, escrow, this::runAdmitted);
    isolationCheck = new IsolationCheck(shard.isolation());
    this.timestampReads = timestampReads;
    entryFence = new EntryFence(shard.runtime().getEpoch());
    batchQueues = new BatchQueues(shard, transactions::executeAlone);
  }

  void describeStatement(Object origin, Describe describe, Consumer<ShardReply> replySink) {
    startStatement(
        origin, convertDescribe(describe), true, null, replaceOutdatedError(describe, replySink));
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

  void executeStatement(Object origin, Execute request, Consumer<ShardReply> replySink) {
    ReadScope scope = request.readScope();
    if (scope == null || scope.timestamp() == 0) {
      startStatement(origin, request, false, null, replySink);
    } else {
      timestampReads.runRead(
          scope.timestamp(),
          replySink,
          (attempt, sink) -> startStatement(origin, request, false, attempt, sink));
    }
  }

  private void startStatement(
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
      Admission.admitStatement(shard, statement, this);
    }
  }

  @Override
  public CompletableFuture<Void> awaitTableLocks(PendingStatement statement) {
    return shard.writes().awaitSchemaLocks(statement.request);
  }

  /** An autocommit statement queues for its row only once it has to run alone. */
  @Override
  public @Nullable TransactionId findRowWaiterId(PendingStatement statement) {
    return null;
  }

  @Override
  public IsolationCheck getIsolationCheck() {
    return isolationCheck;
  }

  @Override
  public BucketGate.@Nullable Ticket getTicket() {
    return null;
  }

  @Override
  public boolean changesCatalog() {
    return false;
  }

  @Override
  public void runAdmitted(PendingStatement statement) {
    if (!entryFence.admitStatement(statement)) {
      return;
    }
    if (!statement.isBatchable() || mayDeferChecks(statement) || !escrow.admitToBatch(statement)) {
      transactions.executeAlone(statement);
    } else if (statement.mayWrite()) {
      Footprint written = statement.getWrittenFootprint();
      statement.runAfter(
          WaitReason.SNAPSHOT_PROBE,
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
        WaitReason.CUT,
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
}
