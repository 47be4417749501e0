package io.kiloshard.agent.stream;

import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.stream.ChangeLogStore.OwnLog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.replication.TransferSettings;
import io.kiloshard.replication.stream.ChangeSequencer.Checkpoint;
import io.kiloshard.replication.stream.ChangeSequencer.OrderViolationException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard's change log while a replication slot needs it, and then deletes it. Without a slot
 * it has no thread and no connection. Thread-safe.
 */
final class ShardCapture implements LogWriter.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCapture.class);
  private static final long WATERMARK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  final ShardRuntime runtime;
  final LogRetention retention;
  private final SlotWatch slots;
  private boolean isRunning;

  /** Counts the calls of {@link #startCapture}, so that the thread does not end during one. */
  private long requestCount;

  private boolean hasLog;
  private boolean areStandbysReady;
  private long watermark;
  private Set<Integer> memberIds = Set.of();

  ShardCapture(ShardRuntime runtime, SlotWatch slots) {
    this.runtime = runtime;
    this.slots = slots;
    retention = new LogRetention(runtime);
  }

  /** Makes the capture follow the slots as they are now, whether or not the watch has seen them. */
  synchronized void startCapture() {
    requestCount++;
    if (!isRunning && runtime.isOpen()) {
      isRunning = true;
      runtime.startThread("change-capture", this::runCapture);
    }
  }

  /** Returns whether the log exists, and will have every commit above the shard's clock. */
  synchronized boolean awaitLog(Duration timeout) throws InterruptedException {
    return awaitCondition(() -> hasLog, timeout);
  }

  /** As {@link #awaitLog}, and the promotable standbys have had the chance to get its slot. */
  synchronized boolean awaitReplicatedLog(Duration timeout) throws InterruptedException {
    return awaitCondition(() -> hasLog && areStandbysReady, timeout);
  }

  /** Returns the watermark, which exceeds {@code known} unless {@code timeout} has passed. */
  synchronized long awaitWatermark(long known, Duration timeout) throws InterruptedException {
    var _ = awaitCondition(() -> watermark > known, timeout);
    return watermark;
  }

  synchronized Set<Integer> getMemberIds() {
    return memberIds;
  }

  /** Makes later commits follow {@code timestamp}, and returns the shard's last timestamp. */
  long observeTimestamp(long timestamp) {
    ShardClock clock = runtime.getService(ShardIsolation.class).getClock();
    return runtime.<Long>callOnLoop(
        () -> {
          clock.observeTimestamp(timestamp);
          return clock.getLastTimestamp();
        });
  }

  @Override
  public synchronized void recordMembers(Set<Integer> newMemberIds) {
    memberIds = newMemberIds;
  }

  @Override
  public synchronized void recordProgress(long newWatermark, long addedBytes) {
    watermark = Math.max(watermark, newWatermark);
    retention.addBytes(addedBytes);
    notifyAll();
  }

  private synchronized boolean awaitCondition(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = Environment.getNanos() + timeout.toNanos();
    while (!condition.getAsBoolean() && Environment.getNanos() - deadlineNanos < 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - Environment.getNanos());
    }
    return condition.getAsBoolean();
  }

  private synchronized void setHasLog(boolean value) {
    hasLog = value;
    areStandbysReady &= value;
    notifyAll();
  }

  private synchronized void recordStandbysReady() {
    areStandbysReady = true;
    notifyAll();
  }

  private synchronized long getRequestCount() {
    return requestCount;
  }

  private synchronized boolean tryStop(long expectedRequestCount) {
    isRunning = requestCount != expectedRequestCount;
    return !isRunning;
  }

  private void runCapture() {
    String lastFailure = "";
    String fatalFailure = null;
    try {
      while (runtime.isOpen()) {
        try (Connection connection = runtime.openConnection()) {
          TransferSettings.applySuperuserSettings(connection);
          var store = new ChangeLogStore(connection);
          long seenRequestCount = getRequestCount();
          if (slots.mayHaveUsableSlot()) {
            OwnLog log = openLog(store, fatalFailure);
            fatalFailure = null;
            writeLog(store, log);
          } else {
            store.deleteLogs();
            DecodingSlot.dropSlots(connection, "");
            StandbySlots.dropSlots(runtime);
            retention.measureBytes(store);
            if (tryStop(seenRequestCount)) {
              return;
            }
          }
        } catch (SQLException | RuntimeException e) {
          fatalFailure =
              e instanceof OrderViolationException || e instanceof DecodingSlot.BrokenSlotException
                  ? e.getMessage()
                  : fatalFailure;
          if (runtime.isOpen() && !lastFailure.equals(e.toString())) {
            LOG.warn("Cannot log the changes of {}: {}", runtime.getInfo().name(), e.toString());
          }
          lastFailure = e.toString();
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A log that cannot continue is replaced by one with a later start, which fails its readers. */
  private OwnLog openLog(ChangeLogStore store, @Nullable String fatalFailure) throws SQLException {
    OwnLog log = store.readOwnLog(runtime.getShardId());
    if (log != null
        && fatalFailure == null
        && DecodingSlot.canResume(store.connection(), log.slotName(), log.checkpoint().lsn())) {
      return log;
    }
    DecodingSlot.dropSlots(store.connection(), "");
    String slotName = DecodingSlot.NAME_PREFIX + Environment.getRandom().nextLong(Long.MAX_VALUE);
    DecodingSlot.Origin origin = DecodingSlot.createSlot(runtime, slotName);
    // Every commit before the slot's consistent point has an earlier timestamp.
    long start = origin.isNewShard() ? 0 : observeTimestamp(0);
    var created = new OwnLog(slotName, new Checkpoint(start, origin.lsn(), origin.context()));
    String cause =
        fatalFailure != null
            ? fatalFailure
            : log != null
                ? "its PostgreSQL slot was lost in a failover, or fell behind max_slot_wal_keep_size"
                : "it has had no log before, or has lost data";
    store.createOwnLog(
        runtime.getShardId(),
        created,
        runtime.getInfo().name() + " has started a new change log, because " + cause);
    return created;
  }

  /** Returns when the watch shows no slot that needs the log. */
  private void writeLog(ChangeLogStore store, OwnLog log)
      throws SQLException, InterruptedException {
    retention.measureBytes(store);
    try (var standbys = new StandbySlots(runtime, log, this::recordStandbysReady);
        var writer = new LogWriter(runtime, store.connection(), log, standbys, this)) {
      setHasLog(true);
      long trimNanos = Environment.getNanos();
      while (true) {
        long startNanos = Environment.getNanos();
        writer.advanceLog();
        if (startNanos - trimNanos >= 0) {
          trimNanos = startNanos + TRIM_INTERVAL_NANOS;
          if (slots.isKnownUnused()) {
            return;
          }
          retention.trimLogs(store, slots.listUsableSlots());
        }
        // A stream waits for all shards, so those of one host log their watermarks together.
        long nextNanos =
            startNanos
                - Math.floorMod(startNanos, WATERMARK_INTERVAL_NANOS)
                + WATERMARK_INTERVAL_NANOS;
        TimeUnit.NANOSECONDS.sleep(nextNanos - Environment.getNanos());
      }
    } finally {
      setHasLog(false);
    }
  }
}
