package io.kiloshard.agent.move;

import io.kiloshard.agent.move.ChangeTranslator.Change;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.ChangeSink;
import io.kiloshard.replication.ChangeStream;
import io.kiloshard.replication.SnapshotFollower;
import io.kiloshard.replication.SourceSnapshot;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Applies the source's changes on an attempt's target. The slot is temporary, so PostgreSQL drops
 * it with the connection, however the attempt ends.
 */
final class MoveStream implements ChangeSink<Change> {
  private static final int MAX_BATCH_CHARACTERS = 256 * 1024;

  /**
   * A chunk lasts at least this many times as long as the reads of changed rows before it. Those
   * can take a scan, which would otherwise leave the chunks a vanishing share of the time.
   */
  private static final int MIN_CHUNK_TO_OVERHEAD_RATIO = 2;

  /** Reads the source as of the snapshot whose changes the target has. */
  interface SnapshotReader<T> {
    T readSnapshot() throws SQLException, InterruptedException, ExecutionException;
  }

  private final Connection source;
  private final ChangeTranslator translator;
  private final ImportWriter writer;
  private final SnapshotCopier recopier;
  private final SnapshotFollower<Change> follower;
  private final List<ImportWriter.RowChange> batch = new ArrayList<>();
  private final long minChunkNanos;
  private int batchCharacters;
  private long recopyNanos;
  private Consumer<Change> observer = _ -> {};

  /**
   * Waits for open write transactions, and starts one with the slot's snapshot on {@code source},
   * which must be REPEATABLE READ, with autocommit off.
   */
  MoveStream(
      ShardRuntime runtime,
      Connection replication,
      Connection source,
      BucketSet buckets,
      ChangeTranslator translator,
      ImportWriter writer)
      throws SQLException {
    this.source = source;
    this.translator = translator;
    this.writer = writer;
    minChunkNanos =
        TimeUnit.MILLISECONDS.toNanos(
            runtime.getAgent().getConfig().getInt(Setting.MOVE_CHUNK_MILLIS));
    // Writes may be held, so this copy is not throttled.
    recopier =
        new SnapshotCopier(runtime, buckets, new StreamShares(() -> new StreamShares.Sample(1, 1)));
    String slotName = "kiloshard_move_" + UUID.randomUUID().toString().replace("-", "");
    var stream = new ChangeStream(replication, slotName, "kiloshard_moves");
    try {
      Queries.execute(
          source, "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(stream.createTemporarySlot()));
    } catch (SQLException e) {
      if (runtime.isOpen()) {
        terminateSender(runtime, slotName);
      }
      throw e;
    }
    follower =
        new SnapshotFollower<>(
            stream,
            SourceSnapshot.querySnapshot(source),
            sql -> runtime.withConnection(other -> Queries.queryValue(other, String.class, sql)),
            this);
  }

  /**
   * A WAL sender that waits for transactions does not notice a closed socket, and keeps its slot.
   */
  private static void terminateSender(ShardRuntime runtime, String slotName) throws SQLException {
    // The interrupt of a cancellation would break the connection.
    boolean isInterrupted = Thread.interrupted();
    try {
      runtime.withConnection(
          other ->
              Queries.queryColumn(
                  other,
                  Boolean.class,
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'walsender' AND strpos(query, ?) > 0",
                  slotName));
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  boolean hasDeferredChanges() {
    return follower.hasDeferredChanges();
  }

  void catchUp() throws SQLException, InterruptedException, ExecutionException {
    catchUp(() -> true);
  }

  /** Applies exactly the changes that a new snapshot of the source sees, then runs the reader. */
  <T> T catchUp(SnapshotReader<T> reader)
      throws SQLException, InterruptedException, ExecutionException {
    advanceSnapshot(_ -> {});
    T result = reader.readSnapshot();
    source.commit();
    return result;
  }

  /**
   * As {@link #catchUp()}, but leaves the transaction on the source open. {@code changeObserver}
   * receives each applied change.
   */
  void advanceSnapshot(Consumer<Change> changeObserver)
      throws SQLException, InterruptedException, ExecutionException {
    observer = changeObserver;
    follower.catchUp(source);
    flushBatch();
    long startNanos = Environment.getNanos();
    recopier.replaceRows(source, translator.takeChangedRows(), translator.getProgress(), writer);
    recopyNanos = Environment.getNanos() - startNanos;
  }

  /** Returns the time that a statement of a chunk should take at most. */
  long getRangeNanos() {
    return minChunkNanos / 4;
  }

  /** Returns the end of a chunk that starts now, after {@code correctionNanos} for checksums. */
  long computeChunkDeadline(long correctionNanos) {
    return Environment.getNanos()
        + Math.max(minChunkNanos, MIN_CHUNK_TO_OVERHEAD_RATIO * (recopyNanos + correctionNanos));
  }

  @Override
  public List<Change> selectChanges(ChangeEvent event) throws SQLException {
    return translator.selectChanges(event);
  }

  @Override
  public void applyChange(Change change) throws SQLException {
    observer.accept(change);
    String statement = translator.translateChange(change);
    if (statement != null) {
      batch.add(new ImportWriter.RowChange(change.moving(), statement));
      batchCharacters += statement.length();
    }
    if (batchCharacters >= MAX_BATCH_CHARACTERS) {
      flushBatch();
    }
  }

  private void flushBatch() throws SQLException {
    if (!batch.isEmpty()) {
      writer.applyChanges(batch);
      batch.clear();
      batchCharacters = 0;
    }
  }
}
