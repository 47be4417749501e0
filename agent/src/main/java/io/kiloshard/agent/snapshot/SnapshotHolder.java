package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.snapshot.SnapshotFile.Layout;
import io.kiloshard.agent.standby.StandbySession;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The open transaction that takes the bases of {@link SnapshotFile}s and writes them. After an
 * error, all its commands fail. Confined to the event loop.
 */
final class SnapshotHolder {
  private static final ShardStatement BEGIN =
      Command.createStatement("BEGIN ISOLATION LEVEL READ COMMITTED");
  private static final ShardStatement EXPORT = Command.createStatement(SnapshotFile.EXPORT_SQL);
  private static final ShardStatement SELECT_BASE = Command.createStatement(SnapshotFile.BASE_SQL);

  private static final int MAX_SAVED_BASE_COUNT = 512;

  private record SavedBase(LongPredicate hasCommitsUpTo, CompletableFuture<List<String>> row) {}

  /** The reads that are being prepared or are running. The transaction must outlast them. */
  int readerCount;

  /** No commit that the holder's first snapshot shows has a higher timestamp. */
  long startTimestamp = Long.MAX_VALUE;

  private final long startNanos = Environment.getNanos();

  /** When the transaction has begun, which under a backlog is long after {@link #startNanos}. */
  private long beginNanos = startNanos;

  private final BackendPool pool;
  private final Set<Integer> holderPids;
  private final CompletableFuture<Backend> backend;
  private final CompletableFuture<SnapshotFile> file;

  /** The commands that wait for the running exchange, and then share {@link #lastExchange}. */
  private final List<Command> queue = new ArrayList<>();

  private final Deque<SavedBase> savedBases = new ArrayDeque<>();
  private CompletableFuture<?> lastExchange;

  /** Null unless a read on a standby has been recent. */
  @Nullable StandbyHolder standbyHolder;

  /** {@code holderPids} contains the backend's PID from before BEGIN until after the rollback. */
  SnapshotHolder(BackendPool pool, Set<Integer> holderPids, ShardClock clock, Layout layout) {
    this.pool = pool;
    this.holderPids = holderPids;
    backend = pool.acquireBackend(BackendPool.Purpose.SHARED, BackendPool.SUPERUSER_SETTINGS);
    var export = new Command(EXPORT);
    file =
        backend
            .thenCompose(
                leased -> {
                  holderPids.add(leased.getPid());
                  return leased.runCommands(List.of(new Command(BEGIN), export));
                })
            .thenApply(
                _ -> {
                  startTimestamp = clock.getLastTimestamp();
                  beginNanos = Environment.getNanos();
                  return new SnapshotFile(layout, export.getFirstRow());
                });
    lastExchange = file;
  }

  /** Tests whether the transaction has begun, and is old enough to provide {@code length} alone. */
  boolean isOlderThan(HistoryLength length) {
    long nowNanos = Environment.getNanos();
    return file.isDone()
        && nowNanos - startNanos >= length.getNanos()
        && nowNanos - beginNanos >= length.getBacklogNanos();
  }

  @Nullable Throwable findFailure() {
    return lastExchange.isCompletedExceptionally() ? lastExchange.exceptionNow() : null;
  }

  /** Must follow the completion of {@link #findBase}. */
  SnapshotFile getFile() {
    return file.join();
  }

  /** Takes a base for the reads that arrive long after their timestamps. */
  void saveBase(LongPredicate hasCommitsUpTo) {
    if (savedBases.size() == MAX_SAVED_BASE_COUNT) {
      savedBases.removeFirst();
    }
    savedBases.add(new SavedBase(hasCommitsUpTo, takeBase()));
  }

  /**
   * Returns the oldest base that has the commits up to {@code timestamp}, which must have ended.
   */
  CompletableFuture<List<String>> findBase(long timestamp) {
    SavedBase oldest = null;
    for (SavedBase saved : savedBases.reversed()) {
      if (!saved.hasCommitsUpTo().test(timestamp)) {
        break;
      }
      oldest = saved;
    }
    return oldest == null ? takeBase() : oldest.row();
  }

  /** {@code sql} must be a result of this holder's {@link SnapshotFile#formatWrite}. */
  CompletableFuture<?> writeFile(String sql) {
    return runCommand(Command.ofUnprepared(sql));
  }

  private CompletableFuture<List<String>> takeBase() {
    var base = new Command(SELECT_BASE);
    return runCommand(base).thenApply(_ -> base.getFirstRow());
  }

  /** Opens {@link #standbyHolder} in {@code session}, unless that has happened. */
  void openOnStandby(StandbySession session, ShardClock clock) {
    if (standbyHolder == null || standbyHolder.hasFailed()) {
      standbyHolder = new StandbyHolder(session, clock, file.thenApply(SnapshotFile::getXmin));
    }
  }

  /** Returns {@link #startTimestamp}, or that of the standby's holder. */
  long getStartTimestamp(boolean isForStandby) {
    if (!isForStandby) {
      return startTimestamp;
    }
    return standbyHolder == null ? Long.MAX_VALUE : standbyHolder.startTimestamp;
  }

  void close() {
    if (standbyHolder != null) {
      standbyHolder.close();
    }
    lastExchange.whenComplete(
        (_, _) ->
            backend.thenAccept(
                leased ->
                    leased
                        .rollBack()
                        .whenComplete((_, _) -> holderPids.remove(leased.getPid()))
                        .thenRun(() -> pool.releaseBackend(BackendPool.Purpose.SHARED, leased))));
  }

  private CompletableFuture<?> runCommand(Command command) {
    if (lastExchange.isCompletedExceptionally()) {
      return lastExchange;
    }
    queue.add(command);
    if (queue.size() == 1) {
      lastExchange = lastExchange.thenCompose(_ -> sendQueue());
    }
    return lastExchange;
  }

  private CompletableFuture<Void> sendQueue() {
    List<Command> commands = List.copyOf(queue);
    queue.clear();
    return backend.join().runCommands(commands);
  }
}
