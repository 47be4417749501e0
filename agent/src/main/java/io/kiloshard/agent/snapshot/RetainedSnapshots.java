package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.isolation.Cut;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.IsolationHost.SnapshotLease;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.snapshot.ConstructedSnapshots.Snapshot;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.RetainSnapshot;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of all of a shard's rows that proxies have retained, by timestamp. Such a snapshot
 * does not depend on the shard's history, so it lasts for any time, and any proxy can join it.
 * Confined to the event loop.
 */
public final class RetainedSnapshots {
  /** A construction that takes longer is waiting for a commit, and need not delay the next one. */
  private static final long MAX_QUEUE_MILLIS = 2;

  private static final long REUSE_MILLIS = 100;
  private static final int MAX_REUSABLE_COUNT = 4;

  private final ShardRuntime runtime;
  private final ShardIsolation isolation;
  private final ConstructedSnapshots snapshots;
  private final RetentionRelay relay;
  private final Counter retainedCounter;
  private final Counter refusedCounter;
  private final Map<Long, Entry> entriesByTimestamp = new HashMap<>();

  /** They keep the newest constructions, which further timestamps may share. */
  private final Deque<Lease> recentLeases = new ArrayDeque<>();

  /** The requests that will share the next timestamp that the shard chooses. */
  private final List<CompletableFuture<Long>> timestampWaiters = new ArrayList<>();

  private boolean isConstructingNewest;

  public RetainedSnapshots(
      ShardRuntime runtime,
      ShardIsolation isolation,
      ConstructedSnapshots snapshots,
      ShardMetrics metrics) {
    this.runtime = runtime;
    this.isolation = isolation;
    this.snapshots = snapshots;
    relay = new RetentionRelay(runtime, isolation.getCuts());
    retainedCounter = metrics.createCounter("snapshot.retentions", "outcome", "retained");
    refusedCounter = metrics.createCounter("snapshot.retentions", "outcome", "refused");
  }

  /** The future never fails. */
  public CompletableFuture<ShardReply> retainSnapshot(RetainSnapshot request, Object origin) {
    if (relay.confirmSnapshot(request.cutId())) {
      return CompletableFuture.completedFuture(createReply(request.timestamp()));
    }
    isolation.releaseCut(request.cutId());
    Cut cut = isolation.getCuts().createRetention(request, origin);
    if (request.timestamp() != RetainSnapshot.NOW) {
      return attachEntry(cut, request.timestamp(), /* needsFile= */ false);
    }
    var timestamp = new CompletableFuture<Long>();
    CompletableFuture<ShardReply> reply =
        timestamp.thenCompose(
            chosen -> {
              relay.addSnapshot(request.cutId(), chosen);
              return attachEntry(cut, chosen, /* needsFile= */ true);
            });
    timestampWaiters.add(timestamp);
    chooseTimestamp();
    return reply;
  }

  /** Lets a request for {@code timestamp} succeed for {@code durationMillis}. */
  void retainTemporarily(long timestamp, long durationMillis) {
    if (runtime.isOpen()) {
      var lease = new Lease(getEntry(timestamp));
      runtime.getEventLoop().schedule(lease::release, durationMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns a further lease of the snapshot at {@code timestamp}, if one is complete. */
  public @Nullable Lease findSnapshot(long timestamp) {
    Entry entry = entriesByTimestamp.get(timestamp);
    return entry == null || entry.snapshot.getNow(Optional.empty()).isEmpty()
        ? null
        : new Lease(entry);
  }

  private void chooseTimestamp() {
    if (isConstructingNewest || timestampWaiters.isEmpty()) {
      return;
    }
    isConstructingNewest = true;
    long timestamp = isolation.getClock().issueTimestamp();
    var lease = new Lease(getEntry(timestamp));
    List<CompletableFuture<Long>> waiters = List.copyOf(timestampWaiters);
    timestampWaiters.clear();
    waiters.forEach(waiter -> waiter.complete(timestamp));
    var end = new CompletableFuture<Void>();
    lease.awaitFile().thenRun(() -> end.complete(null));
    lease.release();
    if (!end.isDone()) {
      runtime
          .getEventLoop()
          .schedule(() -> end.complete(null), MAX_QUEUE_MILLIS, TimeUnit.MILLISECONDS);
    }
    end.thenRun(
        () -> {
          isConstructingNewest = false;
          chooseTimestamp();
        });
  }

  /** Timestamps without a commit between them share one construction. */
  private Entry getEntry(long timestamp) {
    Entry entry = entriesByTimestamp.get(timestamp);
    if (entry != null) {
      return entry;
    }
    snapshots.recordRead();
    boolean isAvailable =
        snapshots.canConstruct() && timestamp >= snapshots.findClockHorizon(timestamp);
    Entry equal = isAvailable ? findEqualEntry(timestamp) : null;
    if (equal != null) {
      entry = equal;
    } else {
      entry = new Entry(timestamp, isAvailable);
      keepForReuse(entry);
    }
    entry.timestamps.add(timestamp);
    entriesByTimestamp.put(timestamp, entry);
    return entry;
  }

  private @Nullable Entry findEqualEntry(long timestamp) {
    for (Lease recent : recentLeases.reversed()) {
      Entry entry = recent.entry;
      boolean hasFailed = entry.snapshot.isDone() && entry.snapshot.join().isEmpty();
      if (!hasFailed
          && entry.unresolvedWrites.isEmpty()
          && isolation.hasSameState(timestamp, entry.timestamp)) {
        return entry;
      }
    }
    return null;
  }

  private void keepForReuse(Entry entry) {
    var lease = new Lease(entry);
    recentLeases.add(lease);
    if (recentLeases.size() > MAX_REUSABLE_COUNT) {
      recentLeases.removeFirst().release();
    }
    runtime
        .getEventLoop()
        .schedule(
            () -> {
              if (recentLeases.remove(lease)) {
                lease.release();
              }
            },
            REUSE_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<ShardReply> attachEntry(Cut cut, long timestamp, boolean needsFile) {
    Entry entry = getEntry(timestamp);
    cut.adoptLease(new Lease(entry));
    return (needsFile ? entry.writeFile() : entry.snapshot)
        .thenApply(
            snapshot -> {
              if (snapshot.isEmpty()) {
                refusedCounter.increment();
                isolation.getCuts().releaseCut(cut);
                return new NotExecuted(
                    snapshots.canConstruct() ? Reason.SNAPSHOT_LOST : Reason.NO_TIMESTAMP_READS);
              }
              retainedCounter.increment();
              cut.adoptSnapshot(snapshot.get().getName(), timestamp, entry.unresolvedWrites);
              return createReply(timestamp);
            });
  }

  private static ShardReply createReply(long timestamp) {
    return Completed.ofCommand("", 0).withTimestamp(timestamp);
  }

  private final class Entry {
    final long timestamp;

    /** All that have the same state as {@code timestamp}. */
    final List<Long> timestamps = new ArrayList<>(1);

    final List<WriteSet> unresolvedWrites = new ArrayList<>(0);
    final CompletableFuture<Optional<Snapshot>> snapshot;
    int leaseCount;

    Entry(long timestamp, boolean isAvailable) {
      this.timestamp = timestamp;
      snapshot =
          isAvailable
              ? snapshots.constructSnapshot(
                  timestamp,
                  Footprint.ALL,
                  isolation
                      .awaitCommitsUpTo(timestamp, Footprint.ALL)
                      .thenAccept(unresolvedWrites::addAll))
              : CompletableFuture.completedFuture(Optional.empty());
    }

    CompletableFuture<Optional<Snapshot>> writeFile() {
      return snapshot.thenCompose(ConstructedSnapshots::writeFile);
    }
  }

  /** One user of a retained snapshot. */
  public final class Lease implements SnapshotLease {
    private final Entry entry;

    private Lease(Entry entry) {
      this.entry = entry;
      entry.leaseCount++;
    }

    /** Completes with the snapshot's name, unless the shard cannot serve {@code rows} from it. */
    public CompletableFuture<Optional<String>> findName(Footprint rows) {
      return entry
          .writeFile()
          .thenApply(
              snapshot ->
                  snapshot
                      .filter(_ -> entry.unresolvedWrites.stream().noneMatch(w -> w.overlaps(rows)))
                      .map(Snapshot::getName));
    }

    /** Returns null unless the snapshot is complete, and can serve all rows. */
    public @Nullable Snapshot findSnapshot() {
      return entry
          .snapshot
          .getNow(Optional.empty())
          .filter(_ -> entry.unresolvedWrites.isEmpty())
          .orElse(null);
    }

    @Override
    public CompletableFuture<String> exportSnapshot() {
      return entry.writeFile().thenApply(snapshot -> snapshot.orElseThrow().getName());
    }

    @Override
    public CompletableFuture<Boolean> awaitFile() {
      return entry.writeFile().thenApply(Optional::isPresent);
    }

    @Override
    public boolean predatesActivation(BucketSet buckets) {
      return isolation.getTimestampHistory().hasActivationAfter(entry.timestamp, buckets);
    }

    @Override
    public boolean maySeeForeignRows() {
      return isolation.getTimestampHistory().hasMoveAfter(entry.timestamp);
    }

    @Override
    public void release() {
      if (--entry.leaseCount == 0) {
        entry.timestamps.forEach(entriesByTimestamp::remove);
        entry.snapshot.thenAccept(snapshot -> snapshot.ifPresent(Snapshot::release));
      }
    }
  }
}
