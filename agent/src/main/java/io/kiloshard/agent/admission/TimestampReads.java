package io.kiloshard.agent.admission;

import io.kiloshard.agent.cache.PartitionActivity;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.TimestampHistory;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.snapshot.ConstructedSnapshots;
import io.kiloshard.agent.snapshot.ConstructedSnapshots.Snapshot;
import io.kiloshard.agent.snapshot.RetainedSnapshots;
import io.kiloshard.agent.snapshot.StandbySnapshot;
import io.kiloshard.agent.standby.Standbys;
import io.kiloshard.core.clock.AgentClock;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.micrometer.core.instrument.Counter;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a shard's reads at a timestamp, which hold no commit. A read waits for the commits up to
 * its timestamp on its rows. It then joins a batch if those rows have no later commit, and
 * otherwise imports a snapshot that hides the later ones. See docs/agent.md. Confined to the event
 * loop.
 */
public final class TimestampReads {
  /** For the earlier commits and the snapshot. A shard's backlog adds to it. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Rows with a commit this recent would probably get another before a batch has read them. */
  private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** How an attempt has ended. The first three are successes, and the fourth is repeated. */
  private enum Outcome {
    CURRENT_STATE,
    SNAPSHOT,
    STANDBY,
    OUTDATED,
    UNSUPPORTED,
    BELOW_HORIZON,
    UNRESOLVED,
    NO_SNAPSHOT
  }

  private final ShardResources shard;
  private final ShardClock clock;
  private final AgentClock agentClock;
  private final TimestampHistory history;
  private final PartitionActivity partitions;
  private final ConstructedSnapshots snapshots;
  private final RetainedSnapshots retainedSnapshots;
  private final Standbys standbys;
  private final Map<Outcome, Counter> counters = new EnumMap<>(Outcome.class);

  public TimestampReads(
      ShardResources shard,
      ConstructedSnapshots snapshots,
      RetainedSnapshots retainedSnapshots,
      Standbys standbys) {
    this.standbys = standbys;
    this.shard = shard;
    this.snapshots = snapshots;
    this.retainedSnapshots = retainedSnapshots;
    ShardRuntime runtime = shard.runtime();
    clock = shard.isolation().getClock();
    agentClock = runtime.getAgent().getClock(runtime.getEventLoop());
    history = shard.isolation().getTimestampHistory();
    partitions = shard.writes().createPartitionActivity();
  }

  /** Runs a read through {@code executor}, which must give its statement the {@link Attempt}. */
  public void runRead(
      long timestamp,
      Consumer<ShardReply> replySink,
      BiConsumer<Attempt, Consumer<ShardReply>> executor) {
    long arrivalTime = agentClock.readTime().latest();
    var first = new Attempt(timestamp, arrivalTime, /* mayReadCurrentState= */ true);
    executor.accept(
        first,
        reply ->
            first.checkPartition(
                () -> {
                  if (first.isOutdated) {
                    executor.accept(
                        new Attempt(timestamp, arrivalTime, /* mayReadCurrentState= */ false),
                        replySink);
                  } else {
                    replySink.accept(reply);
                  }
                }));
  }

  private long getLoopNanos() {
    return shard.runtime().getEventLoop().ticker().nanoTime();
  }

  /** Returns null unless the read selects one partition, and can be repeated. */
  private static @Nullable Long findPartitionHash(PendingStatement statement) {
    ReadScope scope = statement.request.readScope();
    return scope == null || statement.request.transaction() != null ? null : scope.partitionHash();
  }

  private void countOutcome(Outcome outcome) {
    counters
        .computeIfAbsent(
            outcome,
            _ ->
                shard
                    .metrics()
                    .createCounter(
                        "timestamp.reads", "outcome", outcome.name().toLowerCase(Locale.ROOT)))
        .increment();
  }

  private record Import(String name, Runnable release) {}

  /** A read of the current state, whose table has had later commits since {@code sinceNanos}. */
  private record PartitionRead(Execute request, long partitionHash, long sinceNanos) {}

  /** One execution of a read. */
  public final class Attempt {
    private final long timestamp;
    private final long arrivalTime;
    private final boolean mayReadCurrentState;
    private @Nullable Import snapshot;
    private @Nullable StandbySnapshot standbySnapshot;
    private boolean mayUseStandby;
    private @Nullable PartitionRead uncheckedRead;
    private boolean isSnapshotKept;
    private boolean isAdmitted;
    private boolean isOutdated;

    private Attempt(long timestamp, long arrivalTime, boolean mayReadCurrentState) {
      this.arrivalTime = arrivalTime;
      this.timestamp = timestamp;
      this.mayReadCurrentState = mayReadCurrentState;
    }

    @Nullable String getSnapshotName() {
      return snapshot == null ? null : snapshot.name();
    }

    /** Returns null unless the read should run on a standby first. */
    public @Nullable StandbySnapshot getStandbySnapshot() {
      return standbySnapshot;
    }

    /** Makes the caller release the snapshot, which a portal uses after the first reply. */
    Runnable keepSnapshot() {
      isSnapshotKept = true;
      return () -> {
        if (snapshot != null) {
          snapshot.release().run();
        }
      };
    }

    /** Runs {@code action}, or refuses the statement instead. */
    void admitStatement(PendingStatement statement, Runnable action) {
      Participation participation = statement.request.transaction();
      if (statement.mayWrite() || participation != null && !participation.mayBegin()) {
        refuseStatement(statement, Outcome.UNSUPPORTED);
        return;
      }
      snapshots.recordRead();
      if (mayReadCurrentState
          && Objects.requireNonNull(statement.request.readScope()).prefersStandby()) {
        if (standbys.isDraining()) {
          statement.completeWithReply(new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
          return;
        }
        mayUseStandby = snapshots.recordStandbyRead();
        if (!mayUseStandby) {
          standbys.recordFallback(Standbys.Fallback.UNAVAILABLE, null);
        }
      }
      // Observing a future timestamp would lengthen the reply waits of writes.
      long delayNanos = agentClock.computeAdmissionDelayNanos(timestamp);
      if (delayNanos == 0) {
        awaitCommits(statement, action);
      } else {
        shard
            .runtime()
            .getEventLoop()
            .schedule(() -> awaitCommits(statement, action), delayNanos, TimeUnit.NANOSECONDS);
      }
    }

    private void awaitCommits(PendingStatement statement, Runnable action) {
      if (statement.isFinished()
          || arrivalTime == ClusterClock.UNKNOWN
          || timestamp < clock.getHorizon()
          || timestamp < snapshots.findClockHorizon(timestamp)) {
        refuseStatement(statement, Outcome.BELOW_HORIZON);
        return;
      }
      RetainedSnapshots.Lease retained = retainedSnapshots.findSnapshot(timestamp);
      if (retained == null) {
        snapshots.recordReadAge(timestamp);
      }
      CompletableFuture<Void> ready =
          retained != null
              ? importRetained(statement, retained)
              : shard
                  .isolation()
                  .awaitCommitsUpTo(timestamp, statement.getFootprint())
                  .thenCompose(
                      unresolved ->
                          unresolved.isEmpty()
                              ? mayUseStandby
                                  ? chooseStandbySnapshot(statement)
                                  : chooseSnapshot(statement)
                              : refuseStatement(statement, Outcome.UNRESOLVED));
      if (!ready.isDone()) {
        var timeout =
            shard
                .runtime()
                .getEventLoop()
                .schedule(
                    () -> refuseStatement(statement, Outcome.UNRESOLVED),
                    MAX_WAIT_NANOS + snapshots.getBacklogNanos(),
                    TimeUnit.NANOSECONDS);
        ready.thenRun(() -> timeout.cancel(false));
        if (retained == null) {
          ready.thenRun(() -> snapshots.recordReadAge(timestamp));
        }
      }
      statement.runAfter(
          ready,
          () -> {
            isAdmitted = !statement.isFinished();
            if (isAdmitted) {
              action.run();
            }
          });
    }

    private CompletableFuture<Void> chooseStandbySnapshot(PendingStatement statement) {
      if (!snapshots.hasStandbyHistory(timestamp)) {
        // If the first holder has just begun, the proxy's next timestamp will follow it.
        return snapshots
            .awaitStandbyHolder()
            .thenCompose(
                _ -> {
                  if (snapshots.hasStandbyHistory(clock.getLastTimestamp())) {
                    return snapshots.hasStandbyHistory(timestamp)
                        ? chooseStandbySnapshot(statement)
                        : refuseStatement(statement, Outcome.NO_SNAPSHOT);
                  }
                  standbys.recordFallback(Standbys.Fallback.UNAVAILABLE, null);
                  return chooseSnapshot(statement);
                });
      }
      return snapshots
          .constructSnapshot(timestamp, statement.getFootprint(), CompletableFuture.allOf())
          .thenCompose(
              constructed ->
                  constructed.isPresent()
                          && tryAdoptStandbyCopy(
                              statement, constructed.get(), constructed.get()::release)
                      ? CompletableFuture.allOf()
                      : adoptConstructed(statement, constructed));
    }

    /** The primary's file is written only for a fallback. */
    private boolean tryAdoptStandbyCopy(
        PendingStatement statement, Snapshot source, Runnable release) {
      standbySnapshot = source.getStandbyCopy();
      if (standbySnapshot == null) {
        standbys.recordFallback(Standbys.Fallback.NO_SNAPSHOT, null);
        return false;
      }
      adoptSnapshot(statement, Optional.of(source.getName()), release);
      return true;
    }

    private CompletableFuture<Void> chooseSnapshot(PendingStatement statement) {
      Footprint rows = statement.getFootprint();
      boolean prefersCurrentState =
          snapshots.isAvailable()
              ? statement.isBatchable()
                  && statement.request.transaction() == null
                  && (isQuietPartition(statement)
                      || !history.mayHaveCommitAfter(timestamp - BUSY_NANOS, rows))
              : isQuietPartition(statement) || !history.mayHaveCommitAfter(timestamp, rows);
      if (statement.isFinished() || (mayReadCurrentState && prefersCurrentState)) {
        return CompletableFuture.allOf();
      }
      return snapshots
          .constructSnapshot(timestamp, rows, CompletableFuture.allOf())
          .thenCompose(constructed -> adoptConstructed(statement, constructed));
    }

    private CompletableFuture<Void> adoptConstructed(
        PendingStatement statement, Optional<Snapshot> constructed) {
      return ConstructedSnapshots.writeFile(constructed)
          .thenAccept(
              written ->
                  adoptSnapshot(
                      statement,
                      written.map(Snapshot::getName),
                      () -> constructed.ifPresent(Snapshot::release)));
    }

    private boolean isQuietPartition(PendingStatement statement) {
      Long hash = findPartitionHash(statement);
      return hash != null
          && !partitions.hasEndedCommit(statement.request, hash, getLoopNanos() - BUSY_NANOS);
    }

    /** Runs {@code action} once {@link #isOutdated} is final. */
    private void checkPartition(Runnable action) {
      PartitionRead read = uncheckedRead;
      if (read == null) {
        action.run();
        return;
      }
      partitions.checkVisibleCommits(
          read.request(),
          read.partitionHash(),
          read.sinceNanos(),
          hasCommit -> {
            isOutdated = hasCommit;
            countOutcome(hasCommit ? Outcome.OUTDATED : Outcome.CURRENT_STATE);
            action.run();
          });
    }

    /** Returns false if the later commits outdate the read, whichever partitions they have. */
    private boolean deferToPartitionCheck(PendingStatement statement) {
      Long hash = findPartitionHash(statement);
      long nowNanos = getLoopNanos();
      OptionalLong ageNanos = history.findAgeOfCommitsAfter(timestamp, statement.getFootprint());
      if (hash != null && ageNanos.isPresent()) {
        uncheckedRead = new PartitionRead(statement.request, hash, nowNanos - ageNanos.getAsLong());
      }
      return uncheckedRead != null;
    }

    private CompletableFuture<Void> importRetained(
        PendingStatement statement, RetainedSnapshots.Lease retained) {
      Snapshot source = retained.findSnapshot();
      if (mayUseStandby
          && source != null
          && tryAdoptStandbyCopy(statement, source, retained::release)) {
        return CompletableFuture.allOf();
      }
      return retained
          .findName(statement.getFootprint())
          .thenAccept(name -> adoptSnapshot(statement, name, retained::release));
    }

    private void adoptSnapshot(
        PendingStatement statement, Optional<String> name, Runnable release) {
      if (name.isEmpty() || statement.isFinished()) {
        release.run();
        refuseStatement(statement, Outcome.NO_SNAPSHOT);
      } else {
        snapshot = new Import(name.get(), release);
      }
    }

    /** Releases the snapshot, and replaces a reply that may not be the state at the timestamp. */
    ShardReply finishAttempt(PendingStatement statement, ShardReply reply) {
      if (snapshot != null && !isSnapshotKept) {
        snapshot.release().run();
      }
      if (!isAdmitted || reply instanceof ShardReply.NotExecuted || statement.abortError != null) {
        return reply;
      }
      if (snapshot == null) {
        // A read that a commit overtakes in the queue of its batch needs a snapshot only now.
        snapshots.recordReadAge(timestamp);
      }
      Outcome outcome = findOutcome(statement, reply);
      if (outcome == Outcome.OUTDATED
          && reply instanceof Completed
          && deferToPartitionCheck(statement)) {
        outcome = Outcome.CURRENT_STATE;
      } else {
        boolean isFromStandby = reply instanceof Completed completed && completed.isFromStandby();
        countOutcome(outcome == Outcome.SNAPSHOT && isFromStandby ? Outcome.STANDBY : outcome);
      }
      // A transaction that has run a query can import no snapshot.
      isOutdated = outcome == Outcome.OUTDATED && statement.request.transaction() == null;
      if (outcome != Outcome.CURRENT_STATE && outcome != Outcome.SNAPSHOT) {
        return IsolationCheck.SNAPSHOT_LOST;
      }
      boolean hidesCommit =
          snapshot != null || shard.isolation().hasFence(statement.getFootprint());
      return reply instanceof Completed completed
          ? completed.withQuietNanos(hidesCommit ? 0 : Long.MAX_VALUE).withTimestamp(arrivalTime)
          : reply;
    }

    private Outcome findOutcome(PendingStatement statement, ShardReply reply) {
      // DDL or a move may have overtaken the read.
      if (timestamp < clock.getHorizon()) {
        return Outcome.BELOW_HORIZON;
      }
      if (snapshot == null) {
        return history.mayHaveCommitAfter(timestamp, statement.getFootprint())
            ? Outcome.OUTDATED
            : Outcome.CURRENT_STATE;
      }
      // The import fails if the file lists more transactions than the server can run.
      return reply instanceof Failed(SqlException error)
              && error.hasSqlState(SqlState.SERIALIZATION_FAILURE)
          ? Outcome.NO_SNAPSHOT
          : Outcome.SNAPSHOT;
    }

    private CompletableFuture<Void> refuseStatement(PendingStatement statement, Outcome outcome) {
      if (!statement.isFinished()) {
        countOutcome(outcome);
        boolean isLasting =
            arrivalTime == ClusterClock.UNKNOWN
                || outcome == Outcome.NO_SNAPSHOT && !snapshots.isAvailable();
        statement.completeWithReply(
            isLasting
                ? new ShardReply.NotExecuted(ShardReply.Reason.NO_TIMESTAMP_READS)
                : IsolationCheck.SNAPSHOT_LOST);
      }
      return CompletableFuture.allOf();
    }
  }
}
