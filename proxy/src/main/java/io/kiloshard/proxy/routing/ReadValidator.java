package io.kiloshard.proxy.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.transaction.Cut;
import io.kiloshard.proxy.transaction.CutCoordinator;
import io.kiloshard.proxy.transaction.CutExport;
import io.kiloshard.proxy.transaction.CutRequest;
import io.kiloshard.proxy.transaction.ReadPlan;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.CutReason;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls of one attempt at a READ COMMITTED statement see each transaction whole or not at
 * all, and no commit without the earlier ones. They normally read the current state, and are
 * rejected if a commit may have prevented that. A later attempt then reads a cut. See
 * docs/isolation.md.
 */
final class ReadValidator {
  private static final int MIN_HOLD_MILLIS = 100;
  private static final int MAX_HOLD_MILLIS = 5000;
  private static final int MAX_REQUESTED_REPETITION_COUNT = 2;

  /** The key of the rounds that are no part of the statement's result. */
  static final Object UNVALIDATED_KEY = new Object();

  /** The calls of one gateway method. Rounds with equal keys replace each other's rows. */
  static final class Round {
    final Object key;
    final @Nullable Transaction transaction;

    /** The shards that the round asks at once, if it is a scatter. */
    List<Integer> shardIds = List.of();

    /** The parts that the round asks for at once, if it is a scatter. */
    private List<Assignment> firstParts = List.of();

    /** Set by a redirect, after which the round may ask one shard twice. */
    boolean isRedirected;

    /** Whether validation can fail even without a redirect. */
    boolean canBeRejected;

    /** Set if the round needs no validation as long as it finds its one row. */
    private boolean expectsKeyedRow;

    /** Whether the round reads an exported snapshot, and so must run outside the transaction. */
    boolean readsExport;

    /** Whether the round opens portals that must see the transaction's later writes. */
    boolean staysInTransaction;

    /** See {@link AnchoredReads}. */
    boolean precedesAnchor;

    /** The exported cut with which the round must agree, although it cannot read that. */
    @Nullable ReadScope exportScope;

    /** Set if the round must agree only with itself. */
    private @Nullable ReadValidator ownValidator;

    @Nullable CompletableFuture<ReadScope> scope;
    final CompletableFuture<Void> end = new CompletableFuture<>();

    Round(@Nullable Object key, @Nullable Transaction transaction) {
      this.key = key == null ? this : key;
      this.transaction = transaction;
    }

    void recordParts(List<Assignment> parts) {
      // An only part that is sent again as a whole has had no effect.
      isRedirected |= shardIds.size() > 1 || !shardIds.isEmpty() && parts.size() > 1;
      if (!isRedirected) {
        firstParts = parts;
        shardIds = parts.stream().map(Assignment::shardId).toList();
      }
    }

    BucketSet findBuckets() {
      int count = 0;
      for (Assignment part : firstParts) {
        count += part.buckets().size();
      }
      return count == 0 || count == Buckets.COUNT
          ? BucketSet.ALL
          : firstParts.stream().map(Assignment::buckets).reduce(BucketSet.EMPTY, BucketSet::union);
    }
  }

  private final SessionGateway session;
  private final ShardClient client;
  private final StatementSavepoint savepoint;
  private long startNanos = Environment.getNanos();
  private final List<CompletableFuture<Void>> runningRounds = new ArrayList<>(1);

  /** Null while the attempt reads the current state. */
  private final @Nullable ReadPlan plan;

  private @Nullable CompletableFuture<Cut> cut;

  /** See {@link ReadPlan#exportsHeldCut}. */
  private @Nullable CompletableFuture<Cut> exportedCut;

  private boolean hasAbandonedCut;

  /**
   * Whether the cut can consist of snapshots on the shards that the transaction has not written.
   * The transaction must not import them, so a later round opens its portals there outside it.
   */
  private boolean mayImportSnapshots;

  private @Nullable Object lastKey;
  private TableSet tables = TableSet.EMPTY;
  private TableSet earlierTables = TableSet.EMPTY;
  private BucketSet buckets = BucketSet.ALL;
  private long nanosBeforeWrite;
  private int roundCount;
  private boolean isSuperseded;
  private boolean hasValidatedWrite;
  private boolean hasWritten;
  private boolean hasScannedUnlockedRows;

  /** The tables in which a locking query of the statement has selected rows. */
  private TableSet lockedTables = TableSet.EMPTY;

  /**
   * Whether the steps of a WITH can write or lock other rows than its earlier steps have locked.
   */
  private boolean hasIndependentSteps;

  private final WriteLocks writeLocks = new WriteLocks();

  /** Those of an earlier attempt. */
  private @Nullable WriteLocks earlierWriteLocks;

  private boolean skipsLockedRows;

  /** Set once an attempt was rejected because it did not lock the existing keys that it found. */
  private boolean locksExistingKeys;

  /** Includes those of earlier attempts. */
  private int requestedRepetitionCount;

  private boolean hasWrittenAfterRead;
  private boolean readsAfterWrite;
  private boolean writesAfterWrite;

  /** Null unless a {@link StatementExecutor} runs the attempt. */
  private SessionGateway.@Nullable EffectMark startMark;

  /** Null before the first validated call or page. */
  private @Nullable CommitOrderCheck order;

  /** Set while the only round is a page, which calls with its key replace. */
  private @Nullable Object pageKey;

  /** The calls with this key select only rows of {@link #partitionHash}. */
  private @Nullable Object partitionKey;

  private long partitionHash;

  /** Set for an attempt that is too slow for a cut that holds commits between its rounds. */
  private @Nullable AnchoredReads anchoredReads;

  /** Cleared for an attempt that is too slow to hold commits, once its anchors have failed. */
  boolean checksOrder = true;

  /** Set after a deadlock. The {@link WriteLocks} are taken on one shard after another. */
  boolean locksRowsFirst;

  /** The tables of the calls that validation has rejected. */
  TableSet conflictTables = TableSet.EMPTY;

  /** Whether a validated call of any attempt has written, or read its transaction's writes. */
  boolean needsTransaction;

  /** Whether a reply may have shown commits out of order. */
  boolean hasOrderConflict;

  ReadValidator(SessionGateway session, @Nullable ReadPlan plan, StatementSavepoint savepoint) {
    this.session = session;
    this.savepoint = savepoint;
    this.plan = plan;
    client = session.getClient();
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

  boolean isAnchored() {
    return anchoredReads != null;
  }

  void recordConflict(CommitOrderCheck.Read read) {
    conflictTables = conflictTables.union(read.effects().getAccessedTables());
  }

  /** Returns the scope to send with {@code call}, or null if its reply needs no validation. */
  @Nullable CompletableFuture<ReadScope> admitCall(Round round, int shardId, ShardCall call) {
    // The next attempt may choose other rows, which are free.
    skipsLockedRows |= call.statement().effects().hasFlag(Effects.Flag.OBSERVES_LOCKS);
    if (round.key.equals(UNVALIDATED_KEY)) {
      return null;
    }
    round.staysInTransaction =
        round.transaction != null && call.rowLimit() != 0 && !mayImportSnapshots;
    boolean dependsOnTransaction = dependsOnTransaction(round, shardId, call.statement());
    needsTransaction |= dependsOnTransaction;
    if (anchoredReads != null && round.readsExport && dependsOnTransaction) {
      // A redirect has led to a shard on which the transaction has written.
      return CompletableFuture.failedFuture(new ReadConflictException());
    }
    if (round.scope != null) {
      if (round.isRedirected
          && !round.canBeRejected
          && call.statement().access() != ShardStatement.Access.READ) {
        round.canBeRejected = true;
        createSavepoint(round.transaction);
      }
      return round.isRedirected ? round.scope.thenApply(ReadValidator::repeatScope) : round.scope;
    }
    ShardStatement statement = call.statement();
    boolean writes = statement.access() != ShardStatement.Access.READ;
    boolean scansRows =
        !(round.key instanceof CommitWatch)
            && statement.effects().hasFlag(Effects.Flag.SCANS_ROWS)
            && !call.isWholeStatement()
            && (round.transaction == null || !round.transaction.hasSingleSnapshot());
    boolean isScatter = round.shardIds.size() > 1;
    int heldWriteMillis = plan == null ? 0 : plan.heldWriteMillis();
    boolean keepsCut = cut != null && heldWriteMillis > 0;
    Effects effects = statement.effects();
    boolean scansUnlockedRows = effects.hasFlag(Effects.Flag.SCANS_UNLOCKED_ROWS);
    // A locked row stays as it is, so a statement can as well begin once it has that row.
    round.expectsKeyedRow =
        scansRows
            && writes
            && !isScatter
            && roundCount == 0
            && effects.hasKeyedTarget()
            && (plan == null || !plan.readsAfterWrite());
    if (scansRows
        && !round.expectsKeyedRow
        && (scansUnlockedRows
            || !revisitsTargetRows(effects, writes, isScatter)
            || keepsCut && (!writes || isScatter))) {
      hasScannedUnlockedRows |= scansUnlockedRows;
      round.scope = startRound(round, shardId, statement, writes);
    } else {
      if (!keepsCut && (writes || hasWritten && scansRows)) {
        // The cut must hold neither the statement's own commit, nor one that it waits for.
        releaseHold();
      }
      if (scansRows && isScatter) {
        round.scope = startSeparateRound(round, shardId, statement, writes);
      }
    }
    if (writes && cut != null && heldWriteMillis > 0) {
      cut.thenCompose(_ -> client.scheduleDelay(heldWriteMillis)).thenRun(() -> abandonCut(round));
    }
    if (writes && round.canBeRejected) {
      createSavepoint(round.transaction);
    }
    if (writes && !hasWritten) {
      nanosBeforeWrite = getElapsedNanos();
    }
    hasWrittenAfterRead |= writes && roundCount > 0;
    hasWritten |= writes;
    if (round.key instanceof CommitWatch watch) {
      watch.hasWrite |= writes;
      return completedFuture(watch.scope);
    }
    return round.scope;
  }

  private static boolean dependsOnTransaction(Round round, int shardId, ShardStatement statement) {
    Transaction transaction = round.transaction;
    return statement.access() != ShardStatement.Access.READ
        || round.staysInTransaction
        || transaction != null
            && transaction.hasWritten(shardId, statement.effects().getAccessedTables());
  }

  /**
   * Tests whether a step that scans only its target continues the work of earlier steps on the same
   * rows. As in PostgreSQL, it may then see them newer than those steps did.
   */
  private boolean revisitsTargetRows(Effects effects, boolean writes, boolean isScatter) {
    if (!writes) {
      return hasIndependentSteps
          ? effects.getAccessedTables().intersects(lockedTables)
          : hasWritten;
    }
    TableSet targetTables = findTargetTables(effects);
    boolean followsCandidates =
        roundCount > 0
            && !hasWritten
            && !hasScannedUnlockedRows
            && targetTables.containsAll(tables);
    return targetTables.intersects(lockedTables) || followsCandidates && !isScatter;
  }

  /** A step's written tables include those that the statement's other steps lock. */
  private static TableSet findTargetTables(Effects effects) {
    List<TableName> readTables = effects.readTables();
    return TableSet.of(
        readTables == null
            ? effects.writtenTables()
            : readTables.stream().filter(effects::mayWrite).toList());
  }

  /** See {@link ShardGateway#separateSteps}. */
  void separateSteps() {
    hasIndependentSteps = true;
  }

  void finishStep() {
    if (hasIndependentSteps) {
      lockedTables = TableSet.EMPTY;
    }
  }

  /** Must be called before each validated call that writes or locks in a transaction. */
  void recordValidatedWrite(BucketSet callBuckets, ShardCall call, SessionSettings settings) {
    Effects effects = call.statement().effects();
    if (effects.hasFlag(Effects.Flag.SCANS_ROWS) && !skipsLockedRows) {
      writeLocks.addWrite(callBuckets, call, settings);
    }
  }

  boolean maySkipKeyLocks() {
    return !locksExistingKeys && canRepeatAttempt();
  }

  void requireKeyLocks() {
    locksExistingKeys = true;
  }

  /** Adopts the locks that earlier attempts needed: the writes of the one that got furthest. */
  void adoptLocks(ReadValidator previous) {
    locksExistingKeys = previous.locksExistingKeys;
    requestedRepetitionCount = previous.requestedRepetitionCount;
    needsTransaction = previous.needsTransaction;
    WriteLocks earlier = previous.earlierWriteLocks;
    earlierWriteLocks =
        earlier != null && earlier.supersedes(previous.writeLocks) ? earlier : previous.writeLocks;
  }

  /** Must be called with the first batch of each call that writes or locks. */
  void recordWriteResult(Round round, ShardStatement statement, Result result) {
    Effects effects = statement.effects();
    boolean isComplete = result.continuation() == null;
    if (effects.hasFlag(Effects.Flag.SCANS_ROWS)
        && (isComplete
            ? result.commandTag().startsWith("SELECT")
            : statement.writeScope() == null || statement.writeScope().tables().isEmpty())) {
      lockedTables = lockedTables.union(findTargetTables(effects));
    }
    if (!round.expectsKeyedRow) {
      return;
    }
    if (isComplete && result.getAffectedRowCount() == 1 && roundCount == 0) {
      restartValidation();
    } else {
      addRound(round.key, statement);
      hasWrittenAfterRead = true;
    }
  }

  /** Records a page that the agents validate by themselves, or returns false if they cannot. */
  boolean admitPage(@Nullable Object key, ShardStatement statement) {
    boolean isFirstStep = earlierTables.isEmpty() && (roundCount == 0 || replacesLastRound(key));
    if (plan == null && isFirstStep) {
      pageKey = roundCount == 0 ? key : null;
      addRound(key, statement);
      getOrderCheck().recordPage();
      return true;
    }
    return false;
  }

  /** Returns the check of the page just admitted, or null if it must agree only with itself. */
  @Nullable CommitOrderCheck findEarlierOrderCheck() {
    return roundCount > 1 ? order : null;
  }

  void restrictToPartition(@Nullable Object key, long hash) {
    partitionKey = key;
    partitionHash = hash;
  }

  /** Must precede each call that {@link #admitCall} has admitted. */
  void recordRead(Round round, CommitOrderCheck.Read read) {
    if (anchoredReads != null && (round.precedesAnchor || round.expectsKeyedRow)) {
      anchoredReads.recordEarlierRead(read);
    }
    if (round.ownValidator != null) {
      round.ownValidator.getOrderCheck().recordRead(read);
    } else if (round.scope != null || round.expectsKeyedRow) {
      if (round.key.equals(pageKey)) {
        order = null;
      }
      pageKey = null;
      getOrderCheck().recordRead(read);
    }
  }

  /**
   * Completes with whether the reply to {@code read} shows commits in the order in which they
   * happened.
   */
  CompletableFuture<Boolean> checkCommitOrder(
      Round round, CommitOrderCheck.Read read, long commitAgeNanos) {
    CommitOrderCheck check = (round.ownValidator == null ? this : round.ownValidator).order;
    boolean isExempt =
        round.scope == null
            || !checksOrder
            || !canRepeatAttempt()
            || round.ownValidator == null
                && roundCount == 1
                && round.shardIds.size() <= 1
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

  private CommitOrderCheck getOrderCheck() {
    if (order == null) {
      order = new CommitOrderCheck(session);
    }
    return order;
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
    boolean isOnlyCall = roundCount == 1 && !round.canBeRejected && !round.isRedirected;
    return isOnlyCall || ReadScope.precedesStart(quietNanos, getElapsedNanos());
  }

  boolean isUnused() {
    return plan == null && roundCount == 0 && !hasWritten;
  }

  /** Whether the result depends on no call before {@code round}, which may replace a page. */
  boolean canStartAtTimestamp(Round round) {
    return isUnused() || roundCount == 1 && round.key.equals(pageKey);
  }

  /** See {@link ShardGateway#requestRepetition}. */
  void requestRepetition() {
    if (requestedRepetitionCount < MAX_REQUESTED_REPETITION_COUNT && canRepeatAttempt()) {
      requestedRepetitionCount++;
      throw new ReadConflictException();
    }
  }

  void validateNextLock() {
    hasScannedUnlockedRows |= canRepeatAttempt();
  }

  /** Lets the next round replace the rows of all earlier ones. */
  void supersedeRounds() {
    earlierTables = TableSet.EMPTY;
    isSuperseded = true;
  }

  /** Validates the following rounds as if they began the statement. None may be in progress. */
  void forgetRounds() {
    releaseCut();
    restartValidation();
    tables = TableSet.EMPTY;
    earlierTables = TableSet.EMPTY;
    roundCount = 0;
    hasWrittenAfterRead = false;
    hasAbandonedCut = false;
    mayImportSnapshots = false;
    hasScannedUnlockedRows = false;
  }

  private void restartValidation() {
    order = null;
    startNanos = Environment.getNanos();
    if (anchoredReads != null) {
      anchoredReads = anchoredReads.createSuccessor();
    }
  }

  /** Does nothing unless {@code transaction} is the session's. */
  void createSavepoint(@Nullable Transaction transaction) {
    if (transaction != null && transaction.equals(session.getTransaction())) {
      savepoint.create(transaction);
    }
  }

  /** Whether the reads before the first write took longer than any cut can hold commits. */
  boolean exceedsMaxHold() {
    return TimeUnit.NANOSECONDS.toMillis(hasWritten ? nanosBeforeWrite : getElapsedNanos())
        > MAX_HOLD_MILLIS;
  }

  /** Whether a cut could have held commits for this whole attempt. */
  boolean fitsMaxHold() {
    return TimeUnit.NANOSECONDS.toMillis(getElapsedNanos()) <= MAX_HOLD_MILLIS;
  }

  TableSet getTables() {
    return tables;
  }

  boolean hasTableOutsidePlan() {
    return plan != null && !plan.tables().containsAll(tables);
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
    boolean holdsAcrossWrites =
        writesAfterWrite
            || (readsAfterWrite || previous.readsAfterWrite()) && ownTables.intersects(tables);
    var observed =
        new ReadPlan(
            tables,
            // Only such a cut holds all commits for a single round that waits for its snapshot.
            roundCount > 1 || anchoredReads != null && needsTransaction,
            hasValidatedWrite || readsAfterWrite,
            readsAfterWrite,
            holdsAcrossWrites ? holdMillis : 0,
            holdMillis);
    // No held commit delays an anchored attempt, so it shows how long the writes themselves take.
    return anchoredReads == null ? previous.union(observed) : observed.union(previous);
  }

  void releaseCut() {
    releaseHold();
    if (exportedCut != null) {
      exportedCut.thenAccept(Cut::release);
      exportedCut = null;
    }
    if (anchoredReads != null) {
      anchoredReads.releaseCut();
    }
  }

  /** A slow write probably waits for a held commit. The later rounds read the current state. */
  private void abandonCut(Round write) {
    if (!write.end.isDone() && cut != null) {
      hasAbandonedCut = true;
      releaseCut();
    }
  }

  private void releaseHold() {
    if (cut != null) {
      cut.thenAccept(Cut::release);
      cut = null;
    }
  }

  /** A repeated attempt gives the round a cut of its own, which holds no commit between steps. */
  private CompletableFuture<ReadScope> startSeparateRound(
      Round round, int shardId, ShardStatement statement, boolean writes) {
    var validator =
        new ReadValidator(
            session,
            plan == null
                ? null
                : new ReadPlan(
                    statement.effects().getAccessedTables(),
                    false,
                    writes,
                    false,
                    0,
                    plan.holdMillis()),
            savepoint);
    round.ownValidator = validator;
    round.end.thenRun(validator::releaseCut);
    return validator.startRound(round, shardId, statement, writes);
  }

  private CompletableFuture<ReadScope> startRound(
      Round round, int shardId, ShardStatement statement, boolean writes) {
    TableSet previousTables = tables;
    TableSet previousEarlierTables = earlierTables;
    BucketSet previousBuckets = buckets;
    addRound(round.key, statement);
    // A later round can rely on an earlier one for the absence of rows in the buckets that it
    // skips.
    buckets = roundCount == 1 ? round.findBuckets() : BucketSet.ALL;
    hasValidatedWrite |= writes;
    readsAfterWrite |= hasWrittenAfterRead;
    writesAfterWrite |= writes && hasWrittenAfterRead;
    if (anchoredReads != null) {
      return startAnchoredRound(anchoredReads, round, shardId, statement, writes);
    }
    // A call in progress was sent with the narrower scope, so it cannot report these tables.
    CompletableFuture<Void> start =
        tables.equals(previousTables)
                && earlierTables.equals(previousEarlierTables)
                && buckets.equals(previousBuckets)
            ? CompletableFuture.allOf()
            : CompletableFuture.allOf(runningRounds.toArray(CompletableFuture<?>[]::new));
    runningRounds.removeIf(CompletableFuture::isDone);
    runningRounds.add(round.end);
    if (roundCount == 1) {
      startCut(round);
    }
    ReadPlan current = plan;
    if (current != null && !hasAbandonedCut && !coversRound(current, writes)) {
      return CompletableFuture.failedFuture(new ReadConflictException());
    }
    round.canBeRejected |=
        roundCount > 1
            || round.shardIds.size() > 1
            || current != null && current.hasSeveralRounds();
    TableSet scopeTables = tables;
    BucketSet scopeBuckets = buckets;
    Long scopePartitionHash = round.key.equals(partitionKey) ? partitionHash : null;
    TableSet scopeEarlierTables = earlierTables;
    boolean isLastStep =
        current == null || !current.hasSeveralRounds() || writes && current.heldWriteMillis() == 0;
    boolean readsCopy = !writes && exportedCut != null;
    round.readsExport = readsCopy;
    CompletableFuture<Cut> source = readsCopy ? exportedCut : cut;
    if (writes && isLastStep && cut != null) {
      // The write can wait for a transaction whose commit another shard holds.
      List<Integer> writtenShardIds = round.shardIds.isEmpty() ? List.of(shardId) : round.shardIds;
      CompletableFuture<Cut> taken = cut;
      start = start.thenAcceptBoth(taken, (_, held) -> held.retainShards(writtenShardIds));
    }
    return start
        .thenCombine(
            source == null ? completedFuture(0L) : source.thenApply(Cut::getId), (_, id) -> id)
        .thenApply(
            cutId ->
                new ReadScope(
                    scopeTables,
                    scopeEarlierTables,
                    cutId,
                    isLastStep,
                    scopeBuckets,
                    scopePartitionHash));
  }

  private CompletableFuture<ReadScope> startAnchoredRound(
      AnchoredReads anchored, Round round, int shardId, ShardStatement statement, boolean writes) {
    CompletableFuture<Void> earlierRounds =
        CompletableFuture.allOf(runningRounds.toArray(CompletableFuture<?>[]::new));
    runningRounds.removeIf(CompletableFuture::isDone);
    runningRounds.add(round.end);
    boolean needsHeldCut =
        dependsOnTransaction(round, shardId, statement)
            || round.shardIds.stream().anyMatch(id -> dependsOnTransaction(round, id, statement));
    round.canBeRejected = true;
    return anchored.startRound(
        round,
        statement.effects().getAccessedTables(),
        earlierRounds,
        needsHeldCut ? () -> startSeparateRound(round, shardId, statement, writes) : null);
  }

  private void addRound(@Nullable Object key, ShardStatement statement) {
    if (roundCount++ > 0 && !replacesLastRound(key)) {
      earlierTables = tables;
    }
    isSuperseded = false;
    lastKey = key;
    tables = tables.union(statement.effects().getAccessedTables());
  }

  private boolean replacesLastRound(@Nullable Object key) {
    return isSuperseded || key != null && key.equals(lastKey);
  }

  private void startCut(Round round) {
    Transaction transaction = round.transaction;
    ReadPlan current = plan;
    if (current == null) {
      return;
    }
    Collection<Integer> shardIds =
        current.hasSeveralRounds() || round.shardIds.isEmpty()
            ? client.listOwnerShardIds()
            : round.shardIds;
    client.getView().recordCut(classifyCut(current));
    // A call that outlasts the hold must agree with snapshots that are older than the first call.
    getOrderCheck();
    mayImportSnapshots = !round.staysInTransaction && !current.writes();
    Set<Integer> heldShardIds =
        shardIds.stream()
            .filter(id -> !mayImportSnapshots || transaction != null && transaction.hasWritten(id))
            .collect(Collectors.toSet());
    var request =
        new CutRequest(
            shardIds,
            current.tables(),
            heldShardIds,
            current.hasSeveralRounds() && !heldShardIds.isEmpty(),
            current.holdMillis());
    CompletableFuture<Void> locked = CompletableFuture.allOf();
    if ((current.heldWriteMillis() > 0 || locksRowsFirst)
        && earlierWriteLocks != null
        && transaction != null) {
      createSavepoint(transaction);
      locked = earlierWriteLocks.lockRows(session, transaction).thenRun(this::restartValidation);
    }
    cut = locked.thenCompose(_ -> CutCoordinator.of(client).takeCut(request));
    if (current.exportsHeldCut()) {
      List<Integer> availableShardIds =
          shardIds.stream().filter(id -> client.getOutageNanos(id) < 0).toList();
      CompletableFuture<Cut> exported =
          cut.thenCompose(
              held -> CutExport.exportCut(client, held, availableShardIds, current.tables()));
      exportedCut = exported;
      // No write may end the hold before the export.
      cut = cut.thenCombine(exported, (held, _) -> held);
    }
  }

  private CutReason classifyCut(ReadPlan current) {
    if (locksRowsFirst) {
      return CutReason.DEADLOCK;
    }
    return current.writes() || session.hasWritten() ? CutReason.WRITE : CutReason.CONFLICT;
  }

  private boolean coversRound(ReadPlan current, boolean writes) {
    return (cut != null || !writes && exportedCut != null)
        && (!writesAfterWrite || current.heldWriteMillis() > 0)
        && current.tables().containsAll(tables)
        && (roundCount == 1 || current.hasSeveralRounds())
        && (!writes || current.writes())
        && (!readsAfterWrite || current.readsAfterWrite());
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
