package io.kiloshard.agent.isolation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.isolation.CommitHistory.Commit;
import io.kiloshard.agent.isolation.Decision.Outcome;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders one shard's commits against its reads, so that no client sees part of a transaction. It
 * does no I/O itself. See docs/fences-and-cuts.md. Confined to the event loop.
 *
 * <p>A cross-shard transaction's timestamp is the highest that its shards have issued for it, and a
 * cut raises the clocks above every earlier timestamp.
 */
public final class ShardIsolation {
  private static final int MAX_RECENT_DECISION_COUNT = 1024;

  /** A statement has its snapshot sooner, unless it waits for a table's lock or for a backend. */
  private static final long MAX_ORDER_HOLD_MILLIS = 250;

  private static final CompletableFuture<Void> PASSED = CompletableFuture.allOf();
  private static final ShardReply CUT_LOST =
      new ShardReply.NotExecuted(ShardReply.Reason.SNAPSHOT_LOST);

  /** A transaction that has its timestamp and commits on this shard first. */
  private static final class PendingDecision {
    final WriteSet writes;
    final TableSet remoteTables;
    final long timestamp;
    final CompletableFuture<Void> end = new CompletableFuture<>();
    boolean isSent;

    PendingDecision(WriteSet writes, TableSet remoteTables, long timestamp) {
      this.writes = writes;
      this.remoteTables = remoteTables;
      this.timestamp = timestamp;
    }
  }

  private final IsolationHost host;
  private final CommitHistory history;
  private final Cuts cuts = new Cuts();
  private final List<Fence> fences = new ArrayList<>();
  private final Map<TransactionId, PendingDecision> pendingDecisions = new LinkedHashMap<>();
  private final LinkedHashMap<TransactionId, Long> recentTimestamps = new LinkedHashMap<>();
  private final ShardClock clock;
  public final TimestampCeiling ceiling;
  private final TimestampHistory timestampHistory;
  private boolean refusesTransactionCuts;

  public ShardIsolation(IsolationHost host, ShardClock clock) {
    this.clock = clock;
    timestampHistory = new TimestampHistory(clock);
    ceiling = new TimestampCeiling(clock.getLastTimestamp(), host::storeCeiling);
    this.host = host;
    history = new CommitHistory(host::getNanos);
  }

  public ShardClock getClock() {
    return clock;
  }

  public TimestampHistory getTimestampHistory() {
    return timestampHistory;
  }

  public Cuts getCuts() {
    return cuts;
  }

  /**
   * Makes all later commits follow {@code timestamp}. Completes when the earlier ones on {@code
   * rows} are visible, except for the returned writes, whose decision shard is unreachable.
   */
  public CompletableFuture<List<WriteSet>> awaitCommitsUpTo(long timestamp, Footprint rows) {
    clock.observeTimestamp(timestamp);
    var unresolved = new ArrayList<WriteSet>();
    return awaitReachable(
            fences.stream().filter(fence -> fence.writes.mayChange(rows)).toList(),
            fence -> fence.awaitOrderAbove(timestamp),
            unresolved)
        .thenCombine(timestampHistory.awaitCommitsUpTo(timestamp, rows), (_, _) -> unresolved);
  }

  /**
   * Returns a test of whether a snapshot that PostgreSQL takes after this call has all commits up
   * to a timestamp. The test is valid after {@link #awaitCommitsUpTo} that timestamp.
   */
  public LongPredicate markEndedCommits() {
    List<Fence> present = List.copyOf(fences);
    long endedTimestamp = timestampHistory.findEndedTimestamp();
    return timestamp ->
        timestamp <= endedTimestamp
            && present.stream()
                .noneMatch(fence -> fence.isDecided() && fence.getTimestamp() <= timestamp);
  }

  /** Tests whether the state at {@code timestamp} is known to equal that at {@code other}. */
  public boolean hasSameState(long timestamp, long other) {
    long high = Math.max(timestamp, other);
    clock.observeTimestamp(high);
    return fences.stream().allMatch(fence -> fence.isDecided() || fence.getTimestamp() > high)
        && !timestampHistory.mayHaveChangeBetween(Math.min(timestamp, other), high);
  }

  /** Whether a statement with {@code footprint} would have to wait in {@link #passFences}. */
  public boolean hasFence(Footprint footprint) {
    for (Fence fence : fences) {
      if (fence.writes.overlaps(footprint)) {
        return true;
      }
    }
    return false;
  }

  public boolean hasAnyFence() {
    return !fences.isEmpty();
  }

  /**
   * Completes when {@code footprint} has every transaction of which some part is visible now. Later
   * fences do not delay it.
   */
  public CompletableFuture<Void> passFences(Footprint footprint, BooleanSupplier isAbandoned) {
    return awaitEach(listFences(footprint), fence -> fence.awaitPassage(isAbandoned));
  }

  /**
   * Passes all fences for a snapshot that any statement may read later. Returns the rows that the
   * snapshot cannot serve, because their decision shard is unreachable.
   */
  public CompletableFuture<List<WriteSet>> passAllFences() {
    var unresolved = new ArrayList<WriteSet>();
    return awaitReachable(
            listFences(Footprint.ALL),
            fence -> fence.awaitPassage(fence::isUnreachable),
            unresolved)
        .thenApply(_ -> unresolved);
  }

  /** Returns {@link Completed#quietNanos} for a read of the current state that ends now. */
  public long measureQuietNanos(Footprint read, ReadScope scope) {
    return history.measureQuietNanos(read, scope);
  }

  /** Returns {@link Completed#commitAgeNanos} for a read of the current state that ends now. */
  public long measureCommitAgeNanos(Footprint read) {
    return history.measureCommitAgeNanos(read);
  }

  /** Tests whether {@code read} can see a commit that {@code cut} has stopped holding. */
  public boolean hasCommitAfterCut(Cut cut, Footprint read) {
    return !cut.holdsNewCommits()
        && history.measureCommitAgeNanos(read) <= history.getTime() - cut.holdStartTime;
  }

  /** Returns {@link Completed#quietNanos} for a read on a cut that was kept by holding commits. */
  public long getNanosSinceUnknownCommits() {
    return history.getNanosSinceUnknownCommits();
  }

  /** Must be called before the shard serves rows that were committed on another shard. */
  public void recordBucketActivation() {
    history.recordUnknownCommits();
  }

  /**
   * Makes all later commits follow the source's release of {@code buckets}, in later epochs too.
   * The activation may commit once the result is complete.
   */
  public CompletableFuture<Long> admitRelease(long releaseTimestamp, BucketSet buckets) {
    clock.observeTimestamp(releaseTimestamp);
    return publishTimestamp(releaseTimestamp, buckets);
  }

  /** Registers a commit on this shard alone, which must pass {@link #awaitCommitStart} next. */
  public Commit beginLocalCommit(Footprint written) {
    return history.beginCommit(written, TableSet.EMPTY, BucketSet.EMPTY, history.getTime());
  }

  /** Completes when no cut holds a new commit or PREPARE that wrote {@code tables}. */
  public CompletableFuture<Void> awaitCommitStart(TableSet tables) {
    return cuts.awaitStart(tables);
  }

  /**
   * Issues a part's proposal, and completes when PREPARE may be sent to PostgreSQL. The last
   * PREPARE of a one-round commit is its commit point, so each of its parts waits for its turn, as
   * a decision does.
   */
  public CompletableFuture<Fence> beginPrepare(End request, WriteSet writes) {
    writes.remoteBuckets = request.remoteBuckets();
    writes.commitStartTime = history.getTime();
    return awaitCommitStart(writes.getUnion().tables())
        .thenCompose(
            _ -> {
              long proposal = clock.issueTimestamp();
              PreparedName name = PreparedFootprints.createName(request, proposal, writes);
              Fence fence = addFence(name, writes, request.remoteTables());
              return (name.isOneRound()
                      ? cuts.awaitTurn(writes, fence.remoteTables, proposal)
                      : PASSED)
                  .thenCompose(_ -> ceiling.awaitCoverage(proposal))
                  .thenApply(_ -> fence);
            });
  }

  /** Installs the fence of a part that an earlier epoch prepared. */
  public Fence inheritFence(PreparedName name, WriteSet writes) {
    Fence fence = addFence(name, writes, TableSet.ALL);
    fence.markPrepared();
    fence.isInherited = true;
    return fence;
  }

  /**
   * Records the decision. Completes with the commit timestamp when COMMIT PREPARED may be sent to
   * PostgreSQL.
   */
  public CompletableFuture<Long> awaitPreparedCommit(Fence fence, long timestamp) {
    Footprint written = fence.writes.getUnion();
    if (!fence.isDecided()) {
      clock.observeTimestamp(timestamp);
      // From now on every statement waits for all parts, so the commit's own duration is harmless.
      history
          .beginCommit(
              written, fence.remoteTables, fence.writes.remoteBuckets, fence.writes.commitStartTime)
          .finish();
      fence.commitListener = timestampHistory.beginCommit(timestamp, fence.writes);
      if (fence.isInherited) {
        timestampHistory.forgetCommits(timestamp);
      }
      fence.recordDecision(timestamp);
      if (fence.getName().isOneRound()) {
        rememberCommit(fence.getName().transactionId(), timestamp);
      }
    }
    return cuts.awaitTurn(fence.writes, fence.remoteTables, fence.getTimestamp())
        .thenCompose(_ -> publishTimestamp(fence.getTimestamp(), written.buckets()));
  }

  public void removeFence(Fence fence) {
    fences.remove(fence);
    fence.markEnded();
  }

  /**
   * Issues the timestamp of a PostgreSQL transaction whose statements have all run, and passes it
   * to {@code sender} in its turn. A successful reply has the timestamp.
   *
   * @param decisions the requests of the cross-shard transactions that the commit decides
   */
  public CompletableFuture<ShardReply> commit(
      WriteSet writes, List<End> decisions, LongFunction<CompletableFuture<ShardReply>> sender) {
    Footprint written = writes.getUnion();
    if (decisions.isEmpty()) {
      Commit entry = beginLocalCommit(written);
      return awaitCommitStart(written.tables())
          .thenRun(() -> entry.setMayBeVisible(true))
          .thenCompose(_ -> commitLocally(writes, sender))
          .whenComplete((_, _) -> entry.finish());
    }
    writes.commitStartTime = history.getTime();
    writes.remoteBuckets =
        decisions.stream().map(End::remoteBuckets).reduce(BucketSet.EMPTY, BucketSet::union);
    TableSet remoteTables =
        decisions.stream().map(End::remoteTables).reduce(TableSet.EMPTY, TableSet::union);
    return awaitCommitStart(written.tables())
        .thenCompose(
            _ -> {
              decisions.forEach(request -> clock.observeTimestamp(request.timestamp()));
              var decision = new PendingDecision(writes, remoteTables, clock.issueTimestamp());
              decisions.forEach(request -> pendingDecisions.put(request.transactionId(), decision));
              decision.end.thenRun(timestampHistory.beginCommit(decision.timestamp, writes));
              return cuts.awaitTurn(writes, remoteTables, decision.timestamp)
                  .thenCompose(_ -> sendDecision(decisions, decision, sender));
            });
  }

  /** The same without decisions, for writes that have passed {@link #awaitCommitStart}. */
  public CompletableFuture<ShardReply> commitLocally(
      WriteSet writes, LongFunction<CompletableFuture<ShardReply>> sender) {
    long timestamp = clock.issueTimestamp();
    Runnable endListener = timestampHistory.beginCommit(timestamp, writes);
    return sendCommit(timestamp, writes, sender).whenComplete((_, _) -> endListener.run());
  }

  /**
   * Answers a prepared part's inquiry. An open transaction then cannot commit below {@code
   * minTimestamp}, unless it already has its timestamp.
   *
   * @param isOpen whether the transaction can still commit on this shard
   * @param decisionReader returns the timestamp in an ended transaction's decision row, if any
   */
  public CompletableFuture<Decision> answerInquiry(
      TransactionId id,
      long minTimestamp,
      BooleanSupplier isOpen,
      Supplier<CompletableFuture<OptionalLong>> decisionReader) {
    for (Fence fence : fences) {
      if (fence.getName().isOneRound() && fence.getName().transactionId().equals(id)) {
        return completedFuture(fence.describePart());
      }
    }
    PendingDecision pending = pendingDecisions.get(id);
    if (pending != null) {
      return pending.isSent
          ? pending.end.thenCompose(_ -> answerInquiry(id, minTimestamp, isOpen, decisionReader))
          : completedFuture(new Decision(Outcome.UNDECIDED, pending.timestamp));
    }
    Long recentTimestamp = recentTimestamps.get(id);
    if (recentTimestamp != null) {
      return completedFuture(new Decision(Outcome.COMMITTED, recentTimestamp));
    }
    if (isOpen.getAsBoolean()) {
      clock.observeTimestamp(minTimestamp);
      return completedFuture(new Decision(Outcome.UNDECIDED, clock.getLastTimestamp() + 1));
    }
    return decisionReader
        .get()
        .thenApply(
            timestamp ->
                timestamp.isPresent()
                    ? new Decision(Outcome.COMMITTED, timestamp.getAsLong())
                    : Decision.ROLLBACK);
  }

  /** Returns the cut if a statement with {@code footprint} can read it. */
  public @Nullable Cut findCut(long cutId, Footprint footprint) {
    Cut cut = cuts.findCut(cutId);
    return cut != null && cut.covers(footprint) ? cut : null;
  }

  /**
   * The first round of a cut. The reply has the clock, which is then at least the timestamp of
   * every transaction that a client may have seen. This round never waits for another cut.
   */
  public CompletableFuture<ShardReply> reserveCut(ReserveCut request, Object origin) {
    if (refusesTransactionCuts && (request.isSerializable() || Cuts.isForTransaction(request))) {
      return completedFuture(new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
    }
    Cut cut = cuts.createCut(request, origin);
    if (request.isSerializable()) {
      return exportSerializableSnapshot(cut);
    }
    CompletableFuture<Void> passed =
        awaitReachable(
            listFences(Footprint.ofTables(request.tables())),
            fence -> fence.awaitPassage(() -> fence.isDecided() || fence.isUnreachable()),
            cut.unresolvedWrites);
    CompletableFuture<Void> leased =
        request.exportsSnapshot() ? host.leaseSnapshot().thenAccept(cut::adoptLease) : PASSED;
    return finishRound(
        cut,
        CompletableFuture.allOf(passed, leased),
        () -> {
          startHold(cut);
          return Completed.ofCommand("", 0)
              .withTimestamp(clock.getLastTimestamp())
              .withQuietNanos(history.getNanosSinceUnknownCommits());
        });
  }

  /** The second round: commits the parts below the cut's timestamp, and takes the snapshot. */
  public CompletableFuture<ShardReply> takeCut(TakeCut request) {
    Cut cut = cuts.findCut(request.cutId());
    if (cut == null) {
      return completedFuture(CUT_LOST);
    }
    clock.observeTimestamp(request.timestamp());
    cuts.setTimestamp(cut, request.timestamp());
    CompletableFuture<Void> exported =
        awaitEarlierCommits(cut, request.timestamp()).thenCompose(_ -> exportSnapshot(cut));
    return finishRound(
        cut,
        CompletableFuture.anyOf(exported, cut.holdEnd),
        () -> {
          cut.isTaken = true;
          if (cut.request.exportsSnapshot()) {
            cut.endHold();
          } else {
            host.scheduleTask(() -> cuts.endOrderHold(cut), MAX_ORDER_HOLD_MILLIS);
          }
          return Completed.ofCommand("", 0);
        });
  }

  public void setRefusesTransactionCuts(boolean refuses) {
    refusesTransactionCuts = refuses;
  }

  public void releaseCut(long cutId) {
    Cut cut = cuts.findCut(cutId);
    if (cut != null) {
      cuts.releaseCut(cut);
    }
  }

  private CompletableFuture<ShardReply> sendDecision(
      List<End> requests,
      PendingDecision decision,
      LongFunction<CompletableFuture<ShardReply>> sender) {
    decision.isSent = true;
    WriteSet writes = decision.writes;
    Commit entry =
        history.beginCommit(
            writes.getUnion(), decision.remoteTables, writes.remoteBuckets, writes.commitStartTime);
    entry.setMayBeVisible(true);
    return sendCommit(decision.timestamp, writes, sender)
        .thenApply(
            reply -> {
              entry.finish();
              for (End request : requests) {
                pendingDecisions.remove(request.transactionId());
                if (reply instanceof Completed) {
                  rememberCommit(request.transactionId(), decision.timestamp);
                }
              }
              decision.end.complete(null);
              return reply;
            });
  }

  private CompletableFuture<ShardReply> sendCommit(
      long timestamp, WriteSet writes, LongFunction<CompletableFuture<ShardReply>> sender) {
    return publishTimestamp(timestamp, writes.getUnion().buckets())
        .thenCompose(sender::apply)
        .thenApply(
            reply ->
                reply instanceof Completed completed ? completed.withTimestamp(timestamp) : reply);
  }

  /** Completes with {@code timestamp} when PostgreSQL may get its commit. */
  private CompletableFuture<Long> publishTimestamp(long timestamp, BucketSet writtenBuckets) {
    return ceiling
        .awaitCoverage(timestamp)
        .thenApply(
            _ -> {
              clock.recordCommit(timestamp, writtenBuckets);
              return timestamp;
            });
  }

  private Fence addFence(PreparedName name, WriteSet writes, TableSet remoteTables) {
    var fence = new Fence(host, clock::getLastTimestamp, name, writes, remoteTables);
    fences.add(fence);
    return fence;
  }

  private void rememberCommit(TransactionId id, long timestamp) {
    recentTimestamps.put(id, timestamp);
    if (recentTimestamps.size() > MAX_RECENT_DECISION_COUNT) {
      recentTimestamps.pollFirstEntry();
    }
  }

  /** The transaction uses one shard, so its snapshots need not agree, and no commit is held. */
  private CompletableFuture<ShardReply> exportSerializableSnapshot(Cut cut) {
    return finishRound(
        cut,
        passAllFences()
            .thenAccept(cut.unresolvedWrites::addAll)
            .thenCompose(_ -> host.leaseSerializableSnapshot(cut.request.isDeferrable()))
            .thenAccept(cut::adoptLease)
            .thenCompose(_ -> exportSnapshot(cut)),
        () -> {
          cut.isTaken = true;
          cut.endHold();
          return Completed.ofCommand("", 0);
        });
  }

  private void startHold(Cut cut) {
    ReserveCut request = cut.request;
    if (request.holdsAllCommits() && !request.exportsSnapshot()) {
      cut.earlierLocalCommits = history.awaitLocalCommits(request.tables());
    }
    cut.holdStartTime = history.getTime();
    cuts.startHold(cut, clock.getLastTimestamp() + 1);
    host.scheduleTask(
        () -> {
          if (cut.isHolding()) {
            cuts.releaseCut(cut);
          }
        },
        request.timeoutMillis());
  }

  private CompletableFuture<Void> awaitEarlierCommits(Cut cut, long timestamp) {
    // The first round did not wait for the end of a decided part, which a client may depend on.
    Footprint read = Footprint.ofTables(cut.request.tables());
    List<Fence> present =
        fences.stream()
            .filter(
                fence ->
                    cut.orders(fence.writes, fence.remoteTables)
                        || (fence.isDecided() && fence.writes.overlaps(read)))
            .toList();
    List<PendingDecision> earlier =
        pendingDecisions.values().stream()
            .filter(decision -> decision.timestamp < timestamp)
            .filter(decision -> cut.orders(decision.writes, decision.remoteTables))
            .toList();
    return CompletableFuture.allOf(
        cut.earlierLocalCommits,
        awaitEach(earlier, decision -> decision.end),
        awaitReachable(present, fence -> fence.awaitOrder(timestamp), cut.unresolvedWrites));
  }

  private static CompletableFuture<Void> exportSnapshot(Cut cut) {
    return cut.lease == null || cut.isReleased
        ? PASSED
        : cut.lease.exportSnapshot().thenAccept(name -> cut.snapshotName = name);
  }

  private CompletableFuture<ShardReply> finishRound(
      Cut cut, CompletableFuture<?> work, Supplier<ShardReply> successReply) {
    return work.handle(
        (_, failure) -> {
          if (failure != null) {
            cuts.releaseCut(cut);
          }
          return cut.isReleased ? CUT_LOST : successReply.get();
        });
  }

  private List<Fence> listFences(Footprint footprint) {
    return fences.stream().filter(fence -> fence.writes.overlaps(footprint)).toList();
  }

  /** Adds the writes of each fence whose wait ended by an unreachable decision shard. */
  private static CompletableFuture<Void> awaitReachable(
      List<Fence> present,
      Function<Fence, CompletableFuture<Void>> wait,
      List<WriteSet> unresolvedWrites) {
    return awaitEach(
        present,
        fence ->
            wait.apply(fence)
                .thenRun(
                    () -> {
                      if (fence.isUnreachable()) {
                        unresolvedWrites.add(fence.writes);
                      }
                    }));
  }

  private static <T> CompletableFuture<Void> awaitEach(
      List<T> items, Function<T, CompletableFuture<Void>> wait) {
    return CompletableFuture.allOf(items.stream().map(wait).toArray(CompletableFuture<?>[]::new));
  }
}
