package io.kiloshard.agent.stream;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.stream.ChangeLogCalls.Cursor;
import io.kiloshard.core.stream.ChangeLogCalls.LogStart;
import io.kiloshard.core.stream.Slot;
import io.kiloshard.core.stream.SlotRegistry;
import io.kiloshard.metadata.MetadataStore;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Deletes the chunks that all slots have confirmed, and those beyond the shard's limit. */
final class LogRetention {
  private final ShardRuntime runtime;
  private final long maxBytes;
  private final AtomicLong storedBytes = new AtomicLong();

  LogRetention(ShardRuntime runtime) {
    this.runtime = runtime;
    maxBytes = runtime.getAgent().getConfig().getLong(Setting.CHANGE_RETENTION_BYTES);
  }

  long getStoredBytes() {
    return storedBytes.get();
  }

  void addBytes(long byteCount) {
    storedBytes.addAndGet(byteCount);
  }

  void measureBytes(ChangeLogStore store) throws SQLException {
    storedBytes.set(store.measureBytes());
  }

  /** An outdated list of {@code slots} is safe: a newer slot starts above all their positions. */
  void trimLogs(ChangeLogStore store, List<Slot> slots) throws SQLException {
    String shardName = runtime.getInfo().name();
    long confirmed = slots.stream().mapToLong(Slot::getConfirmedTimestamp).min().orElse(0);
    addBytes(-store.deleteChunks(confirmed, shardName + " has deleted the confirmed changes"));
    if (getStoredBytes() > maxBytes) {
      // The margin makes the scan of all chunks rare.
      long timestamp = store.findTimestampAfterBytes(getStoredBytes() - maxBytes + maxBytes / 16);
      store.deleteChunks(
          timestamp,
          "the unconfirmed changes of %s exceeded %s (%d)"
              .formatted(shardName, Setting.CHANGE_RETENTION_BYTES, maxBytes));
      measureBytes(store);
    }
    store.readStarts().values().stream()
        .max(Comparator.comparing(LogStart::cursor))
        .filter(start -> slots.stream().anyMatch(slot -> isLost(slot, start)))
        .ifPresent(this::markLostSlots);
  }

  private static boolean isLost(Slot slot, LogStart start) {
    return slot.isCreated()
        && slot.lossReason() == null
        && Cursor.after(slot.getConfirmedTimestamp()).compareTo(start.cursor()) < 0;
  }

  /** Each read checks the log's start itself, so this only informs operators and ends retention. */
  private void markLostSlots(LogStart start) {
    MetadataStore metadata = runtime.getAgent().getMetadataStore();
    if (metadata.isConnected()) {
      metadata.updateRecord(
          SlotRegistry.RECORD_PATH,
          SlotRegistry.class,
          registry ->
              registry
                  .withoutAbandonedSlots(Environment.getEpochMillis())
                  .mapSlots(slot -> isLost(slot, start) ? slot.withLoss(start.reason()) : slot));
    }
  }
}
