package io.kiloshard.agent.stream;

import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.stream.ChangeLogStore.OwnLog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.replication.stream.ChangeSequencer;
import io.kiloshard.replication.stream.ChangeSequencer.Checkpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Decodes a shard's WAL into its change log, one watermark at a time. */
final class LogWriter implements AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Without changes, a checkpoint only releases WAL. */
  private static final long IDLE_CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Learns how far the log is complete. */
  interface Listener {
    /** Precedes the commit of any chunk that follows a new member's join. */
    void recordMembers(Set<Integer> memberIds);

    /** The standbys have the log up to {@code watermark}. */
    void recordProgress(long watermark, long addedBytes);
  }

  /** Carries a failure through {@link ChangeSequencer#sealChunks}. */
  private static final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StoreException(SQLException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final ShardRuntime runtime;
  private final Connection connection;
  private final ChangeLogStore store;
  private final DecodingSlot slot;
  private final ChangeSequencer sequencer;
  private final StandbySlots standbys;
  private final Listener listener;
  private Checkpoint storedCheckpoint;
  private long checkpointNanos = Environment.getNanos();
  private long addedBytes;

  LogWriter(
      ShardRuntime runtime,
      Connection connection,
      OwnLog log,
      StandbySlots standbys,
      Listener listener)
      throws SQLException {
    this.runtime = runtime;
    this.connection = connection;
    this.listener = listener;
    this.standbys = standbys;
    store = new ChangeLogStore(connection);
    storedCheckpoint = log.checkpoint();
    sequencer =
        new ChangeSequencer(
            storedCheckpoint,
            DecodingSlot::parseOwnedBuckets,
            runtime.getAgent().getSpoolStorage(),
            CHUNK_BYTES);
    listener.recordMembers(sequencer.getMemberIds());
    slot = new DecodingSlot(runtime, log.slotName(), storedCheckpoint.lsn());
  }

  /** Stores all changes so far, unless a prepared transaction's decision shard is unreachable. */
  void advanceLog() throws SQLException {
    long watermark = issueWatermark();
    if (watermark == 0) {
      return;
    }
    // This commit waits for the standbys, which then have all WAL that is decoded below.
    Queries.execute(
        connection,
        "SELECT pg_logical_emit_message(true, ?::text, ?::text)",
        ChangeSequencer.WATERMARK_PREFIX,
        Long.toString(watermark));
    for (long decoded = 0; decoded != watermark; ) {
      decoded = sequencer.addMessage(slot.readMessage());
      if (decoded != 0) {
        storeChunks();
      }
    }
  }

  /**
   * Returns a timestamp at or below which every commit is in the WAL, or 0. The ceiling keeps later
   * epochs above it too.
   */
  private long issueWatermark() {
    ShardIsolation isolation = runtime.getService(ShardIsolation.class);
    return runtime.<Long>awaitOnLoop(
        () -> {
          long timestamp = isolation.getClock().issueTimestamp();
          return isolation
              .awaitCommitsUpTo(timestamp, Footprint.ALL)
              .thenCombine(
                  isolation.ceiling.awaitCoverage(timestamp),
                  (unresolved, _) -> unresolved.isEmpty() ? timestamp : 0);
        });
  }

  private void storeChunks() throws SQLException {
    listener.recordMembers(sequencer.getMemberIds());
    addedBytes = 0;
    connection.setAutoCommit(false);
    Checkpoint checkpoint = sequencer.sealChunks(this::storeChunk);
    boolean storesCheckpoint =
        addedBytes > 0 || Environment.getNanos() - checkpointNanos > IDLE_CHECKPOINT_NANOS;
    if (storesCheckpoint) {
      store.writeCheckpoint(runtime.getShardId(), checkpoint, storedCheckpoint);
    }
    connection.setAutoCommit(true);
    listener.recordProgress(checkpoint.watermark(), addedBytes);
    if (storesCheckpoint) {
      storedCheckpoint = checkpoint;
      checkpointNanos = Environment.getNanos();
      long releasedLsn = standbys.recordCheckpoint(checkpoint.lsn());
      if (releasedLsn != 0) {
        slot.confirmPosition(releasedLsn);
      }
    }
  }

  private void storeChunk(Chunk chunk) {
    try {
      store.addChunk(runtime.getShardId(), chunk);
      addedBytes += chunk.data().length;
    } catch (SQLException e) {
      throw new StoreException(e);
    }
  }

  @Override
  public void close() {
    slot.close();
    sequencer.close();
  }
}
