package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.snapshot.SnapshotFile.Layout;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Constructs the snapshots of a shard's reads at a timestamp. While there are such reads, it keeps
 * one {@link SnapshotHolder} that is one to two intervals old. Confined to the event loop.
 */
public final class ConstructedSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(ConstructedSnapshots.class);

  private static final long HOLDER_INTERVAL_MILLIS = 250;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int CURRENT_HOLDER_COUNT = 2;

  /** With this many, long reads keep the current holders from being replaced. */
  private static final int MAX_HOLDER_COUNT = 4;

  /**
   * A snapshot that can be imported until {@code release} runs, which must follow its reader's end.
   */
  public record Snapshot(String name, Runnable release) {}

  private final ShardRuntime runtime;
  private final BackendPool pool;
  private final ShardIsolation isolation;

  /** Those that take new reads, oldest first. */
  private final List<SnapshotHolder> holders = new ArrayList<>();

  private final List<SnapshotHolder> retiredHolders = new ArrayList<>();
  private final BitSet usedFileIndexes = new BitSet();

  /** Null until the self-test has passed. */
  private volatile @Nullable Layout layout;

  private boolean isRotating;
  private long lastReadNanos;

  public ConstructedSnapshots(ShardRuntime runtime, BackendPool pool, ShardIsolation isolation) {
    this.runtime = runtime;
    this.pool = pool;
    this.isolation = isolation;
    usedFileIndexes.set(SnapshotSelfTest.FILE_INDEX);
  }

  /** Blocks the caller, which may be any thread. No snapshot is constructed unless it passes. */
  public void runSelfTest() {
    try (Connection holder = runtime.openConnection();
        Connection client = runtime.openConnection()) {
      layout = SnapshotSelfTest.findLayout(holder, client);
    } catch (SQLException | RuntimeException e) {
      if (runtime.isOpen()) {
        LOG.warn(
            "{} cannot construct snapshots, so its reads use cuts: {}",
            runtime.getInfo().name(),
            e.getMessage());
      }
    }
  }

  /** Thread-safe. */
  public boolean isAvailable() {
    return layout != null;
  }

  /** Must be called for each read at a timestamp, because a later one may need a holder. */
  public void recordRead() {
    lastReadNanos = Environment.getNanos();
    if (!isRotating && isAvailable()) {
      isRotating = true;
      rotateHolders();
    }
  }

  /**
   * Returns a snapshot in which {@code rows} have no commit above {@code timestamp}, if there is
   * one. Their commits up to {@code timestamp} must have ended. The future never fails.
   */
  public CompletableFuture<Optional<Snapshot>> constructSnapshot(long timestamp, Footprint rows) {
    if (holders.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    SnapshotHolder holder =
        holders.reversed().stream()
            .filter(candidate -> candidate.startTimestamp <= timestamp)
            .findFirst()
            .orElse(holders.getFirst());
    holder.readerCount++;
    int fileIndex = usedFileIndexes.nextClearBit(0);
    usedFileIndexes.set(fileIndex);
    Runnable release =
        () -> {
          usedFileIndexes.clear(fileIndex);
          holder.readerCount--;
          closeRetiredHolders();
        };
    return holder
        .writeSnapshot(
            fileIndex, () -> isolation.getTimestampHistory().awaitXidsAfter(timestamp, rows))
        .handle(
            (isWritten, failure) -> {
              if (failure == null && isWritten) {
                return Optional.of(new Snapshot(SnapshotFile.formatName(fileIndex), release));
              }
              if (failure != null && holders.remove(holder)) {
                LOG.warn(
                    "{} cannot write a snapshot: {}",
                    runtime.getInfo().name(),
                    SqlException.from(failure).getMessage());
                retiredHolders.add(holder);
              }
              release.run();
              return Optional.empty();
            });
  }

  private void rotateHolders() {
    Layout known = layout;
    isRotating =
        known != null
            && runtime.isOpen()
            && Environment.getNanos() - lastReadNanos < IDLE_TIMEOUT_NANOS;
    if (known != null
        && isRotating
        && holders.size() + retiredHolders.size() < MAX_HOLDER_COUNT
        && !pool.isExhausted(BackendPool.Purpose.SHARED)) {
      holders.add(new SnapshotHolder(pool, isolation.getClock(), known));
    }
    while (holders.size() > (isRotating ? CURRENT_HOLDER_COUNT : 0)) {
      retiredHolders.add(holders.removeFirst());
    }
    closeRetiredHolders();
    if (isRotating) {
      runtime
          .getEventLoop()
          .schedule(this::rotateHolders, HOLDER_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Closing the runtime ends all backends instead. */
  private void closeRetiredHolders() {
    List<SnapshotHolder> unused =
        retiredHolders.stream().filter(holder -> holder.readerCount == 0).toList();
    retiredHolders.removeAll(unused);
    if (runtime.isOpen()) {
      unused.forEach(SnapshotHolder::close);
    }
  }
}
