package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.replication.PageScan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of each table that an attempt has copied. After a catch-up, the target has exactly the
 * rows that the source's snapshot sees in that part. See journal/chunked-moves.md.
 */
final class CopyProgress {
  private final SequencedMap<TableName, MovingTable> remainingTables = new LinkedHashMap<>();

  /** The scan of the first remaining table. */
  private @Nullable PageScan scan;

  void addTables(List<MovingTable> tables) {
    tables.forEach(moving -> remainingTables.put(moving.table().name(), moving));
  }

  /** Returns null after the last table. */
  @Nullable MovingTable getCurrentTable() {
    return remainingTables.isEmpty() ? null : remainingTables.firstEntry().getValue();
  }

  @Nullable PageScan getScan() {
    return scan;
  }

  void setScan(PageScan scan) {
    this.scan = scan;
  }

  void finishTable() {
    remainingTables.pollFirstEntry();
    scan = null;
  }

  /** The stream has all rows of a table that was created or truncated during the attempt. */
  boolean isComplete(MovingTable moving) {
    MovingTable remaining = remainingTables.get(moving.table().name());
    return remaining == null || remaining.resetVersion() != moving.resetVersion();
  }

  boolean isStarted(MovingTable moving) {
    return isComplete(moving)
        || scan != null && remainingTables.firstEntry().getKey().equals(moving.table().name());
  }

  /** Returns a condition to append to a selection from a started table on the source. */
  String formatCopiedCondition(MovingTable moving) {
    return scan == null || isComplete(moving) ? "" : scan.formatScannedCondition();
  }
}
