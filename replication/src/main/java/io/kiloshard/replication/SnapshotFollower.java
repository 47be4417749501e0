package io.kiloshard.replication;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Gives a sink exactly the changes that a snapshot of the source sees. It never resumes, so the
 * source need not keep WAL that has been received.
 */
public final class SnapshotFollower<C> {
  private static final String MARKER_PREFIX = "kiloshard.marker";

  /** Beyond this, a newer snapshot replaces the one that the deferred changes are not part of. */
  private static final int MAX_DEFERRED_BYTES = 4 << 20;

  /** Runs a query on the source in a transaction of its own, and waits for its WAL flush. */
  public interface MarkerWriter {
    void executeQuery(String sql) throws SQLException;
  }

  private final ChangeStream stream;
  private final SourceSnapshot slotSnapshot;
  private final MarkerWriter markerWriter;
  private final ChangeSink<C> sink;

  /**
   * The changes of transactions that committed between the snapshot and its marker. No change that
   * the snapshot sees can depend on them, because a transaction is visible before its locks end.
   */
  private final List<C> deferredChanges = new ArrayList<>();

  private final Set<Integer> deferredTransactionIds = new HashSet<>();
  private int currentTransactionId;

  public SnapshotFollower(
      ChangeStream stream,
      SourceSnapshot slotSnapshot,
      MarkerWriter markerWriter,
      ChangeSink<C> sink) {
    this.stream = stream;
    this.slotSnapshot = slotSnapshot;
    this.markerWriter = markerWriter;
    this.sink = sink;
  }

  /** Whether the last catch-up has seen a commit that it did not apply. */
  public boolean hasDeferredChanges() {
    return !deferredChanges.isEmpty();
  }

  /**
   * Starts a new transaction on {@code source}, and applies the changes that it sees. {@code
   * source} must be REPEATABLE READ, with autocommit off.
   */
  public void catchUp(Connection source) throws SQLException, InterruptedException {
    SourceSnapshot snapshot;
    do {
      snapshot = takeSnapshot(source);
      for (C change : deferredChanges) {
        sink.applyChange(change);
      }
      deferredChanges.clear();
      deferredTransactionIds.clear();
    } while (!applyUntilMarker(snapshot));
    stream.sendStatus();
  }

  /** A commit is decoded before it is visible, for example while it waits for a standby. */
  private SourceSnapshot takeSnapshot(Connection source) throws SQLException, InterruptedException {
    while (true) {
      source.commit();
      SourceSnapshot snapshot = SourceSnapshot.querySnapshot(source);
      if (snapshot.includesSnapshot(slotSnapshot)
          && deferredTransactionIds.stream().allMatch(snapshot::seesTransaction)) {
        return snapshot;
      }
      Thread.sleep(1);
    }
  }

  /** Commits a marker on the source. Returns false if too many changes before it are deferred. */
  private boolean applyUntilMarker(SourceSnapshot snapshot) throws SQLException {
    String marker = UUID.randomUUID().toString();
    markerWriter.executeQuery(
        "SELECT pg_logical_emit_message(true, '%s', '%s'::text)::text"
            .formatted(MARKER_PREFIX, marker));
    for (long deferredBytes = 0; deferredBytes < MAX_DEFERRED_BYTES; stream.confirmEvents()) {
      long startBytes = stream.getReceivedBytes();
      ChangeEvent event = stream.readEvent();
      if (event instanceof ChangeEvent.Message(String prefix, byte[] content)
          && prefix.equals(MARKER_PREFIX)
          && Arrays.equals(content, marker.getBytes(StandardCharsets.UTF_8))) {
        return true;
      }
      if (event instanceof ChangeEvent.Begin(int transactionId)) {
        currentTransactionId = transactionId;
      }
      for (C change : sink.selectChanges(event)) {
        if (snapshot.seesTransaction(currentTransactionId)) {
          sink.applyChange(change);
        } else {
          deferredChanges.add(change);
          deferredTransactionIds.add(currentTransactionId);
          deferredBytes += stream.getReceivedBytes() - startBytes;
        }
      }
    }
    return false;
  }
}
