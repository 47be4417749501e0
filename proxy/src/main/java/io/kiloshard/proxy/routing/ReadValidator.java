package io.kiloshard.proxy.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StepKind;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.routing.ReadSet.WritePattern;
import io.kiloshard.proxy.routing.StepClassifier.Validation;
import io.kiloshard.proxy.transaction.ReadPlan;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.CutReason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls of one attempt at a READ COMMITTED statement that is no {@link TimestampRead} see
 * each transaction whole or not at all, and no commit without the earlier ones. They normally read
 * the current state, and are rejected if a commit may have prevented that. A later attempt then
 * reads a cut. See docs/fences-and-cuts.md.
 */
final class ReadValidator {
  private static final int MIN_HOLD_MILLIS = 100;
  private static final int MAX_HOLD_MILLIS = 5000;

  final ReadSet readSet = new ReadSet();
  final RetryNeeds needs = new RetryNeeds();
  final StepClassifier steps;

  private final SessionGateway session;
  private final StatementSavepoint savepoint;

  /** Null while the attempt reads the current state. */
  private final @Nullable ReadPlan plan;

  private final StatementCut cut;
  private final List<CompletableFuture<Void>> runningRounds = new ArrayList<>(1);
  private long startNanos = Environment.getNanos();
  private long nanosBeforeWrite;

  /** Null unless a {@link StatementExecutor} runs the attempt. */
  private SessionGateway.@Nullable EffectMark startMark;

  /** Null before the first validated call or page. */
  private @Nullable CommitOrderCheck order;

  /** Set while the only round is a page, which calls with its key replace. */
  private @Nullable Object pageKey;

  /** Set for an attempt that is too slow for a cut that holds commits between its rounds. */
  private @Nullable AnchoredReads anchoredReads;

  /** Cleared for an attempt that is too slow to hold commits, once its anchors have failed. */
  boolean checksOrder = true;

  /** Set after a deadlock. The {@link WriteLocks} are taken on one shard after another. */
  boolean locksRowsFirst;

  /** The tables of the calls that validation has rejected. */
  TableSet conflictTables = TableSet.EMPTY;

  /** Whether a reply may have shown commits out of order. */
  boolean hasOrderConflict;

  ReadValidator(SessionGateway session, @Nullable ReadPlan plan, StatementSavepoint savepoint) {
    this.session = session;
    this.savepoint = savepoint;
    this.plan = plan;
    cut = new StatementCut(session.getClient(), plan);
    steps = new StepClassifier(readSet, cut);
  }

  void enableRepetition() {
    startMark = session.markEffects();
  }

  /** Must precede the first round of an attempt that has a plan. See {@link AnchoredReads}. */
  void anchorReads(TableSet busyTables, boolean alwaysExportsCut) {
    anchoredReads =
        new AnchoredReads(session, busyTables, requireNonNull(plan).tables(), alwaysExportsCut);
  }

  boolean hasExportedAnchor() {
    return anchoredReads != null && anchoredReads.hasExportedCut();
  }

  void recordConflict(CommitOrderCheck.Read read) {
    conflictTables = conflictTables.union(read.effects().getAccessedTables());
  }

  /** Returns the scope to send with {@code call}, or null if its reply needs no validation. */
  @Nullable CompletableFuture<ReadScope> admitCall(Round round, int shardId, ShardCall call) {
    ShardStatement statement = call.statement();
    needs.recordCall(statement.effects());
    if (round.key.equals(Round.UNVALIDATED_KEY)) {
      return null;
    }
    round.staysInTransaction =
        round.transaction != null && call.rowLimit() != 0 && !cut.mayImportSnapshots();
    boolean dependsOnTransaction = round.dependsOnTransaction(shardId, statement);
    needs.needsTransaction |= dependsOnTransaction;
    if (anchoredReads != null && round.importsSnapshot && dependsOnTransaction) {
      // A redirect has led to a shard on which the transaction has written.
      return CompletableFuture.failedFuture(new ReadConflictException());
    }
    StepKind kind = StepKind.of(call);
    if (round.scope != null) {
      if (round.isRedirected && !round.canBeRejected && kind.writes()) {
        round.canBeRejected = true;
        createSavepoint(round.transaction);
      }
      return round.isRedirected ? round.scope.thenApply(ReadValidator::repeatScope) : round.scope;
    }
    round.validation = steps.classifyRound(round, kind, statement.effects());
    if (round.validation == Validation.STATEMENT) {
      round.scope = startRound(round, shardId, statement, kind.writes());
    } else if (!cut.holdsAcrossWrites() && steps.conflictsWithHold(round, kind)) {
      cut.releaseHold();
    }
    if (round.validation == Validation.OWN_SHARDS) {
      round.scope = startSeparateRound(round, shardId, statement, kind.writes());
    }
    if (kind.writes()) {
      prepareWrite(round);
    }
    if (round.key instanceof CommitWatch watch) {
      watch.hasWrite |= kind.writes();
      return completedFuture(watch.scope);
    }
    return round.scope;
  }

  private void prepareWrite(Round round) {
    cut.limitWriteDuration(round, this::releaseCut);
    if (round.canBeRejected) {
      createSavepoint(round.transaction);
    }
    if (!steps.hasWritten()) {
      nanosBeforeWrite = getElapsedNanos();
    }
    readSet.recordWrite();
    steps.recordWrite();
  }

  /** Must be called with the first batch of each call that writes or locks. */
  void recordWriteResult(Round round, ShardStatement statement, Result result) {
    steps.recordWriteResult(statement, result);
    if (round.validation != Validation.KEYED_ROW) {
      return;
    }
    if (result.continuation() == null && result.getAffectedRowCount() == 1 && readSet.isEmpty()) {
      restartValidation();
    } else {
      readSet.addRound(round.key, statement.effects().getAccessedTables());
      readSet.recordWrite();
    }
  }

  /** Records a page that the agents validate by themselves, or returns false if they cannot. */
  boolean admitPage(@Nullable Object key, ShardStatement statement) {
    if (plan != null || !readSet.isFirstStep(key)) {
      return false;
    }
    pageKey = readSet.isEmpty() ? key : null;
    readSet.addRound(key, statement.effects().getAccessedTables());
    getOrderCheck().recordPage();
    return true;
  }

  /** Returns the check of the page just admitted, or null if it must agree only with itself. */
  @Nullable CommitOrderCheck findEarlierOrderCheck() {
    return readSet.getRoundCount() > 1 ? order : null;
  }

  /** Must precede each call that {@link #admitCall} has admitted. */
  void recordRead(Round round, CommitOrderCheck.Read read) {
    boolean expectsKeyedRow = round.validation == Validation.KEYED_ROW;
    if (anchoredReads != null && (round.precedesAnchor || expectsKeyedRow)) {
      anchoredReads.recordEarlierRead(read);
    }
    if (round.ownValidator != null) {
      round.ownValidator.getOrderCheck().recordRead(read);
    } else if (round.scope != null || expectsKeyedRow) {
      if (round.key.equals(pageKey)) {
        order = null;
      }
      pageKey = null;
      getOrderCheck().recordRead(read);
    }
  }

  /** Whether the reply to a call of {@code round} is consistent with the statement's other ones. */
  boolean acceptsReply(Round round, long quietNanos) {
    if (round.key instanceof CommitWatch watch) {
      watch.hasCommit |= !ReadScope.precedesStart(quietNanos, getElapsedNanos());
      return true;
    }
    if (round.ownValidator != null) {
      return ReadScope.precedesStart(quietNanos, round.ownValidator.getElapsedNanos());
    }
    boolean isOnlyCall =
        readSet.getRoundCount() == 1 && !round.canBeRejected && !round.isRedirected;
    return isOnlyCall || ReadScope.precedesStart(quietNanos, getElapsedNanos());
  }

  /** Completes with whether the reply to {@code read} shows commits in their real order. */
  CompletableFuture<Boolean> checkCommitOrder(
      Round round, CommitOrderCheck.Read read, long commitAgeNanos) {
    CommitOrderCheck check = (round.ownValidator == null ? this : round.ownValidator).order;
    boolean isExempt =
        round.scope == null
            || !checksOrder
            || !canRepeatAttempt()
            || round.ownValidator == null
                && readSet.getRoundCount() == 1
                && !round.isScatter()
                && !round.isRedirected;
    return isExempt || check == null
        ? completedFuture(true)
        : check
            .checkReply(read, commitAgeNanos)
            .thenApply(
                isOrdered -> {
                  hasOrderConflict |= !isOrdered;
                  return isOrdered;
                });
  }

  /** Whether a rejection would lead to another attempt, and not to an error. */
  boolean canRepeatAttempt() {
    SessionGateway.EffectMark mark = session.markEffects();
    return startMark != null
        && (savepoint.exists()
            ? mark.irreversibleCount() == startMark.irreversibleCount()
            : mark.equals(startMark));
  }

  boolean isUnused() {
    return plan == null && readSet.isEmpty() && !steps.hasWritten();
  }

  /** Whether the result depends on no call before {@code round}, which may replace a page. */
  boolean canStartAtTimestamp(Round round) {
    return isUnused() || readSet.getRoundCount() == 1 && round.key.equals(pageKey);
  }

  /** Validates the following rounds as if they began the statement. None may be in progress. */
  void forgetRounds() {
    releaseCut();
    restartValidation();
    readSet.forgetRounds();
    cut.resetCut();
    steps.setScannedUnlockedRows(false);
  }

  /** Does nothing unless {@code transaction} is the session's. */
  void createSavepoint(@Nullable Transaction transaction) {
    if (transaction != null && transaction.equals(session.getTransaction())) {
      savepoint.create(transaction);
    }
  }

  /** Whether the reads before the first write took longer than any cut can hold commits. */
  boolean exceedsMaxHold() {
    return TimeUnit.NANOSECONDS.toMillis(steps.hasWritten() ? nanosBeforeWrite : getElapsedNanos())
        > MAX_HOLD_MILLIS;
  }

  /** Whether a cut could have held commits for this whole attempt. */
  boolean fitsMaxHold() {
    return TimeUnit.NANOSECONDS.toMillis(getElapsedNanos()) <= MAX_HOLD_MILLIS;
  }

  boolean hasTableOutsidePlan() {
    return plan != null && !plan.tables().containsAll(readSet.getTables());
  }

  boolean hasPlan() {
    return plan != null;
  }

  long getElapsedNanos() {
    return Environment.getNanos() - startNanos;
  }

  /**
   * Returns what the next attempt's cut must cover.
   *
   * @param ownTables those that the transaction wrote before the statement
   */
  ReadPlan describeReads(TableSet ownTables) {
    ReadPlan previous = plan == null ? ReadPlan.EMPTY : plan;
    int holdMillis =
        Math.clamp(
            2 * TimeUnit.NANOSECONDS.toMillis(getElapsedNanos()), MIN_HOLD_MILLIS, MAX_HOLD_MILLIS);
    WritePattern pattern = readSet.getWritePattern();
    boolean readsAfterWrite = pattern.includes(WritePattern.READ_AFTER_WRITE);
    boolean holdsAcrossWrites =
        pattern.includes(WritePattern.WRITE_AFTER_WRITE)
            || (readsAfterWrite || previous.readsAfterWrite())
                && ownTables.intersects(readSet.getTables());
    var observed =
        new ReadPlan(
            readSet.getTables(),
            // Only such a cut holds all commits for a single round that waits for its snapshot.
            readSet.getRoundCount() > 1 || anchoredReads != null && needs.needsTransaction,
            pattern != WritePattern.NONE,
            readsAfterWrite,
            holdsAcrossWrites ? holdMillis : 0,
            holdMillis);
    // No held commit delays an anchored attempt, so it shows how long the writes themselves take.
    return anchoredReads == null ? previous.union(observed) : observed.union(previous);
  }

  void releaseCut() {
    cut.releaseCut();
    if (anchoredReads != null) {
      anchoredReads.releaseCut();
    }
  }

  private CommitOrderCheck getOrderCheck() {
    if (order == null) {
      order = new CommitOrderCheck(session);
    }
    return order;
  }

  private void restartValidation() {
    order = null;
    startNanos = Environment.getNanos();
    if (anchoredReads != null) {
      anchoredReads = anchoredReads.createSuccessor();
    }
  }

  /** A repeated attempt gives the round a cut of its own, which holds no commit between steps. */
  private CompletableFuture<ReadScope> startSeparateRound(
      Round round, int shardId, ShardStatement statement, boolean writes) {
    TableSet tables = statement.effects().getAccessedTables();
    ReadPlan ownPlan =
        plan == null ? null : new ReadPlan(tables, false, writes, false, 0, plan.holdMillis());
    var validator = new ReadValidator(session, ownPlan, savepoint);
    round.ownValidator = validator;
    round.end.thenRun(validator::releaseCut);
    return validator.startRound(round, shardId, statement, writes);
  }

  private CompletableFuture<ReadScope> startRound(
      Round round, int shardId, ShardStatement statement, boolean writes) {
    ReadSet.Extent previousExtent = readSet.getExtent();
    readSet.addValidatedRound(round, statement.effects().getAccessedTables(), writes);
    ReadSet.Extent extent = readSet.getExtent();
    // A call in progress was sent with the narrower scope, so it cannot report these tables.
    CompletableFuture<Void> start =
        anchoredReads == null && extent.equals(previousExtent)
            ? CompletableFuture.allOf()
            : CompletableFuture.allOf(runningRounds.toArray(CompletableFuture<?>[]::new));
    runningRounds.removeIf(CompletableFuture::isDone);
    runningRounds.add(round.end);
    if (anchoredReads != null) {
      boolean needsHeldCut =
          round.dependsOnTransaction(shardId, statement)
              || round.shardIds.stream().anyMatch(id -> round.dependsOnTransaction(id, statement));
      round.canBeRejected = true;
      return anchoredReads.startRound(
          round,
          statement.effects().getAccessedTables(),
          start,
          needsHeldCut ? () -> startSeparateRound(round, shardId, statement, writes) : null);
    }
    if (readSet.getRoundCount() == 1 && plan != null && cut.fitsPlan(readSet, writes)) {
      startCut(round, plan);
    }
    if (!cut.coversRound(readSet, writes)) {
      return CompletableFuture.failedFuture(new ReadConflictException());
    }
    round.canBeRejected |=
        readSet.getRoundCount() > 1 || round.isScatter() || plan != null && plan.hasSeveralRounds();
    Long partitionHash = readSet.findPartitionHash(round);
    return cut.joinRound(round, shardId, writes, start)
        .thenApply(
            cutId ->
                new ReadScope(
                    extent.tables(),
                    extent.earlierTables(),
                    cutId,
                    cut.isLastStep(writes),
                    extent.buckets(),
                    partitionHash));
  }

  private void startCut(Round round, ReadPlan current) {
    CutReason reason =
        current.writes() || session.hasWritten() ? CutReason.WRITE : CutReason.CONFLICT;
    session.getClient().getView().recordCut(locksRowsFirst ? CutReason.DEADLOCK : reason);
    // A call that outlasts the hold must agree with snapshots that are older than the first call.
    getOrderCheck();
    cut.takeCut(round, () -> lockEarlierRows(round.transaction, current));
  }

  private CompletableFuture<Void> lockEarlierRows(
      @Nullable Transaction transaction, ReadPlan current) {
    WriteLocks locks = needs.earlierWriteLocks;
    if (locks == null || transaction == null || current.heldWriteMillis() == 0 && !locksRowsFirst) {
      return CompletableFuture.allOf();
    }
    createSavepoint(transaction);
    return locks.lockRows(session, transaction).thenRun(this::restartValidation);
  }

  private static ReadScope repeatScope(ReadScope scope) {
    return new ReadScope(
        scope.tables(),
        scope.tables(),
        scope.cutId(),
        scope.isLastStep(),
        BucketSet.ALL,
        scope.partitionHash());
  }
}
