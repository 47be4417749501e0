package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.command.ReplicationCommand.SnapshotAction;
import java.util.concurrent.CompletableFuture;

/** The snapshots at the consistent points of one session's new slots. */
public final class SlotSnapshots {
  public SlotSnapshots(Session session) {}

  public static String formatName(long timestamp) {
    return "%016X".formatted(timestamp);
  }

  public void checkAction(SnapshotAction action) {
    if (action != SnapshotAction.NOTHING) {
      throw SqlException.unsupported(
          "a slot's snapshot is not supported", "Use the option SNAPSHOT 'nothing'.");
    }
  }

  public CompletableFuture<Long> takeSnapshot(SnapshotAction action, long minTimestamp) {
    return CompletableFuture.completedFuture(minTimestamp);
  }

  public void releaseExport() {}
}
