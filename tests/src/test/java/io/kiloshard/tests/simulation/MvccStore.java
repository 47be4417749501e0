package io.kiloshard.tests.simulation;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * PostgreSQL's rules for row versions, snapshots and row locks, for rows with a text key and a text
 * value. It has no DELETE and no VACUUM, and a subtransaction uses the xid of its parent.
 */
final class MvccStore {
  static final long NO_XID = 0;

  /**
   * Shows the committed xids below {@code xmin}, and those below {@code xmax} that are not in
   * {@code xip}.
   */
  record Snapshot(long xmin, long xmax, Set<Long> xip) {
    boolean hidesXid(long xid) {
      // PostgreSQL does not search xip for an xid below xmin.
      return xid >= xmax || xid >= xmin && xip.contains(xid);
    }

    /** Returns the result of pg_current_snapshot. */
    @Override
    public String toString() {
      return xmin + ":" + xmax + ":" + xip.stream().map(String::valueOf).collect(joining(","));
    }
  }

  private record Version(long xmin, String value) {}

  private record Export(Snapshot snapshot, Transaction exporter) {}

  /** The oldest version is first. */
  private final Map<String, List<Version>> versionsByKey = new HashMap<>();

  /** Includes the prepared transactions. */
  private final NavigableSet<Long> runningXids = new TreeSet<>();

  private final Set<Long> committedXids = new HashSet<>();
  private final Map<String, Export> exportsByName = new HashMap<>();
  private long nextXid = 3;
  private long latestCompletedXid = nextXid - 1;
  private int exportCount;
  private CompletableFuture<Void> nextLockRelease = new CompletableFuture<>();

  /** Completes when a transaction next releases any row lock. */
  CompletableFuture<Void> awaitLockRelease() {
    return nextLockRelease.copy();
  }

  /** Tests that no transaction with a write is open or prepared. */
  boolean isIdle() {
    return runningXids.isEmpty();
  }

  /** Returns the value that a new transaction reads. */
  Optional<String> readCommittedRow(String key) {
    var reader = new Transaction();
    return reader.readRow(key, reader.takeSnapshot());
  }

  private void releaseLocks() {
    CompletableFuture<Void> release = nextLockRelease;
    nextLockRelease = new CompletableFuture<>();
    release.complete(null);
  }

  /** It gets an xid with its first write. */
  final class Transaction {
    boolean isRepeatableRead;

    private final List<String> writtenKeys = new ArrayList<>();
    private long xid = NO_XID;
    private boolean hasRunQuery;

    /** That of its first export. VACUUM keeps no row version for an older snapshot. */
    private long exportedXmin = Long.MAX_VALUE;

    /** Null unless it is REPEATABLE READ and has run a query. */
    private Snapshot transactionSnapshot;

    long getXid() {
      return xid;
    }

    long assignXid() {
      if (xid == NO_XID) {
        xid = nextXid++;
        runningXids.add(xid);
      }
      return xid;
    }

    /** Returns the snapshot of the next statement. */
    Snapshot takeSnapshot() {
      hasRunQuery = true;
      if (transactionSnapshot != null) {
        return transactionSnapshot;
      }
      long xmax = latestCompletedXid + 1;
      var xip = new TreeSet<>(runningXids.headSet(xmax));
      long xmin = xip.isEmpty() ? xmax : xip.first();
      xip.remove(xid);
      var snapshot = new Snapshot(xmin, xmax, xip);
      transactionSnapshot = isRepeatableRead ? snapshot : null;
      return snapshot;
    }

    boolean hasTransactionSnapshot() {
      return transactionSnapshot != null;
    }

    /**
     * Returns the name under which {@code snapshot} can be imported until this transaction ends.
     */
    String exportSnapshot(Snapshot snapshot) {
      String name = "snapshot-" + ++exportCount;
      exportedXmin = Math.min(exportedXmin, snapshot.xmin());
      writeSnapshotFile(name, snapshot);
      return name;
    }

    /** Stores a snapshot that names this transaction as its exporter. */
    void writeSnapshotFile(String name, Snapshot snapshot) {
      exportsByName.put(name, new Export(snapshot, this));
    }

    void importSnapshot(String name) {
      if (!isRepeatableRead || hasRunQuery || xid != NO_XID) {
        throw new SqlException(
            SqlState.ACTIVE_TRANSACTION,
            "SET TRANSACTION SNAPSHOT must be called before any query, above READ COMMITTED");
      }
      Export export = exportsByName.get(name);
      if (export == null) {
        throw new SqlException("22023", "invalid snapshot identifier: " + name)
            .withField('R', "ImportSnapshot");
      }
      Snapshot snapshot = export.snapshot();
      if (snapshot.xmin() < export.exporter().exportedXmin) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "could not import the requested snapshot")
            .withField('R', "SetTransactionSnapshot");
      }
      if (!runningXids.stream().allMatch(snapshot::hidesXid)) {
        throw new IllegalStateException(
            snapshot + " would mark one of the running xids " + runningXids + " as aborted");
      }
      transactionSnapshot = snapshot;
    }

    Optional<String> readRow(String key, Snapshot snapshot) {
      return versionsByKey.getOrDefault(key, List.of()).reversed().stream()
          .filter(version -> isVisible(version, snapshot))
          .map(Version::value)
          .findFirst();
    }

    /**
     * Inserts the row, or replaces its newest version. Returns false if another transaction has its
     * lock.
     *
     * @param assignment receives null for a new row
     */
    boolean tryWriteRow(String key, Snapshot snapshot, UnaryOperator<String> assignment) {
      List<Version> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
      Version newest = versions.isEmpty() ? null : versions.getLast();
      assignXid();
      if (newest != null && newest.xmin() != xid && runningXids.contains(newest.xmin())) {
        return false;
      }
      if (newest != null && isRepeatableRead && !isVisible(newest, snapshot)) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
      }
      versions.add(new Version(xid, assignment.apply(newest == null ? null : newest.value())));
      writtenKeys.add(key);
      return true;
    }

    int getWriteCount() {
      return writtenKeys.size();
    }

    /** Undoes all writes after the first {@code keptCount}, as ROLLBACK TO does. */
    void undoWrites(int keptCount) {
      while (writtenKeys.size() > keptCount) {
        versionsByKey.get(writtenKeys.removeLast()).removeLast();
      }
      releaseLocks();
    }

    void commit() {
      committedXids.add(xid);
      end();
    }

    void rollBack() {
      undoWrites(0);
      end();
    }

    private void end() {
      exportsByName.values().removeIf(export -> equals(export.exporter()));
      if (runningXids.remove(xid)) {
        latestCompletedXid = Math.max(latestCompletedXid, xid);
        releaseLocks();
      }
    }

    private boolean isVisible(Version version, Snapshot snapshot) {
      return version.xmin() == xid
          || committedXids.contains(version.xmin()) && !snapshot.hidesXid(version.xmin());
    }
  }
}
