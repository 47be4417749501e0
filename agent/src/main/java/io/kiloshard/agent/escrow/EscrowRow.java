package io.kiloshard.agent.escrow;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowKey;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/** The state of a row of an escrow table while transactions increment it. */
final class EscrowRow {
  /** The order in which all commits lock their rows. */
  static final Comparator<EscrowRow> LOCK_ORDER = Comparator.comparing(row -> row.sortKey);

  final RowKey key;
  final EscrowTable table;
  final Ledger ledger;
  final CommitLock lock = new CommitLock();

  /** Notified when a reservation or the lock is released. */
  final Signal changes;

  /** The transactions that have a reservation. */
  final Set<TransactionId> holders = new HashSet<>();

  /** The roles for which PostgreSQL has accepted an update of the row. */
  final Set<SessionSettings> verifiedRoles = new HashSet<>();

  /** When the last load of the values began. */
  long loadNanos;

  /** Counts the ordinary writes, each of which makes a concurrent load invalid. */
  long writeCount;

  /** The statements that are deciding an increment. */
  int requestCount;

  /** Whether the values are those of a row version that a holder has locked in PostgreSQL. */
  boolean isApplied;

  private final Footprint footprint;
  private final String sortKey;

  EscrowRow(RowKey key, EscrowTable table, Footprint footprint, Signal changes) {
    this.key = key;
    this.table = table;
    this.footprint = footprint;
    this.changes = changes;
    ledger = new Ledger(table.columns);
    sortKey = key.toString();
  }

  /** Whether {@code statement} names this row by its primary key. */
  boolean isNamedBy(PendingStatement statement) {
    return key.equals(statement.findRowKey());
  }

  /** Whether the part {@code accessed} of the footprint of {@code statement} can have this row. */
  boolean isReachedBy(PendingStatement statement, Footprint accessed) {
    Effects effects = statement.profile.statement.effects();
    if (effects.hasFlag(Effects.Flag.LOCKS_ESCROW_TABLES) && effects.writtenTables() != null) {
      // A reference write is sent to the home bucket, but its actions reach all buckets.
      return accessed.tables().intersects(footprint.tables());
    }
    RowKey other = statement.findRowKey();
    return other != null
            && other.table().equals(key.table())
            && other.indexName().equals(key.indexName())
            && !mayCascade(statement)
        ? other.equals(key)
        : accessed.overlaps(footprint);
  }

  /** The scope of a write is unknown if it can run a foreign key action or a trigger. */
  private boolean mayCascade(PendingStatement statement) {
    ShardStatement write = statement.profile.statement;
    return write.effects().writtenTables() == null
        || (table.mayCascadeToItself && write.writeScope() == null);
  }

  void discardValues() {
    ledger.values = null;
    verifiedRoles.clear();
    writeCount++;
  }

  void releaseLock(TransactionId id) {
    isApplied &= !lock.getOwners().contains(id);
    lock.releaseLock(id);
    changes.notifyListeners();
  }

  boolean isIdle() {
    return holders.isEmpty() && requestCount == 0;
  }
}
