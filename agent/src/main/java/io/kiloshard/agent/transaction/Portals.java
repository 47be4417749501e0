package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import java.util.HashMap;
import java.util.Map;

/** The suspended portals of one transaction. */
final class Portals {
  private static final int FIRST_BATCH_ROW_COUNT = 128;
  private static final int MAX_BATCH_ROW_COUNT = 16_384;
  private static final int TARGET_BATCH_BYTES = 128 * 1024;

  private record Progress(long rowCount, int nextRowLimit) {}

  private static final Progress NO_PROGRESS = new Progress(0, FIRST_BATCH_ROW_COUNT);

  private final Map<Integer, Progress> progressById = new HashMap<>();
  private int lastPortalId;

  int allocatePortalId() {
    return ++lastPortalId;
  }

  /** Binds {@code command} to a portal. A nonzero {@code rowLimit} caps the batch size. */
  Command limitCommand(Command command, int portalId, int rowLimit) {
    int batchRowCount = progressById.getOrDefault(portalId, NO_PROGRESS).nextRowLimit();
    return command.withPortal(
        portalId, rowLimit == 0 ? batchRowCount : Math.min(rowLimit, batchRowCount));
  }

  /** Returns the reply for a batch, and closes the portal after its last row. */
  ShardReply finishBatch(Backend backend, int portalId, Command command) {
    RowBatch rows = command.getRows();
    long earlierRowCount = progressById.getOrDefault(portalId, NO_PROGRESS).rowCount();
    long rowCount = earlierRowCount + rows.rowCount();
    if (command.isSuspended()) {
      int nextRowLimit =
          rows.rowCount() == 0
              ? FIRST_BATCH_ROW_COUNT
              : Math.clamp(
                  (long) TARGET_BATCH_BYTES * rows.rowCount() / rows.length(),
                  1,
                  MAX_BATCH_ROW_COUNT);
      progressById.put(portalId, new Progress(rowCount, nextRowLimit));
      return new Completed(rows, "", portalId, command.getNotices(), 0);
    }
    closePortal(backend, portalId);
    // PostgreSQL's tag counts only the rows of the last Execute message.
    String tag =
        earlierRowCount == 0
            ? command.getCommandTag()
            : command.getCommandTag().replaceFirst("\\d+$", Long.toString(rowCount));
    return new Completed(rows, tag, 0, command.getNotices(), 0);
  }

  void closePortal(Backend backend, int portalId) {
    progressById.remove(portalId);
    backend.closePortalLater(portalId);
  }
}
