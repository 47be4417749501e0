package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowKey;
import io.kiloshard.agent.commit.AsynchronousCommits;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardReply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether other transactions need the rows that one transaction has locked by their keys. The
 * answers only select a way to commit. See journal/commit-hot-rows.md. Confined to the event loop.
 */
final class RowContention {
  /** A transaction that locks more rows keeps the last ones. */
  private static final int MAX_ROW_COUNT = 32;

  private static final class LockedRow {
    final RowKey key;
    final boolean hasPredecessor;

    /** Whether the reply to the locking statement was provisional, as a successor's then is. */
    boolean isProvisional;

    LockedRow(RowKey key, boolean hasPredecessor) {
      this.key = key;
      this.hasPredecessor = hasPredecessor;
    }
  }

  private final RowStatistics statistics;
  private final List<LockedRow> rows = new ArrayList<>(2);

  /** The row of the running statement, unless an earlier statement has locked it. */
  private @Nullable LockedRow requestedRow;

  RowContention(RowStatistics statistics) {
    this.statistics = statistics;
  }

  /** Must be called before {@code statement} waits for anything. */
  void recordRequest(PendingStatement statement) {
    requestedRow = null;
    RowKey key = statement.findRowKey();
    RowTarget target = statement.profile.statement.effects().rowTarget();
    if (key == null || target == null || !target.increments().isEmpty() || hasRow(key)) {
      return;
    }
    if (rows.size() == MAX_ROW_COUNT) {
      statistics.removeUser(rows.removeFirst().key);
    }
    var row = new LockedRow(key, statistics.addUser(key));
    rows.add(row);
    requestedRow = row;
  }

  /** Returns whether other transactions are likely to wait for the row of {@code statement}. */
  boolean recordReply(PendingStatement statement, ShardReply reply) {
    LockedRow row = requestedRow;
    RowTarget target = statement.profile.statement.effects().rowTarget();
    requestedRow = null;
    if (row == null || target == null) {
      return false;
    }
    if (reply instanceof ShardReply.Completed completed && completed.commandTag().endsWith(" 0")) {
      rows.remove(row);
      statistics.removeUser(row.key);
      return false;
    }
    long nowNanos = Environment.getNanos();
    if (row.hasPredecessor) {
      statistics.recordWait(
          row.key, nowNanos - statement.receivedNanos, target.escrowCandidates(), nowNanos);
    }
    row.isProvisional = AsynchronousCommits.isProvisional(statement.request, reply);
    return statistics.hasSeveralUsers(row.key) || statistics.isHot(row.key, nowNanos);
  }

  boolean hasSuccessor() {
    return rows.stream().anyMatch(row -> statistics.hasSeveralUsers(row.key));
  }

  /**
   * Tests whether a waiting transaction could probably continue before this one's flush. That costs
   * an exchange, which only a row with a queue repays.
   */
  boolean hasProvisionalSuccessor() {
    return rows.stream()
        .anyMatch(
            row -> row.hasPredecessor && row.isProvisional && statistics.hasSeveralUsers(row.key));
  }

  /** Must be called when the transaction has released its locks. */
  void releaseRows() {
    rows.forEach(row -> statistics.removeUser(row.key));
    rows.clear();
    requestedRow = null;
  }

  private boolean hasRow(RowKey key) {
    return rows.stream().anyMatch(row -> row.key.equals(key));
  }
}
