package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.SpoolFile;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The suspended portals of one transaction. PostgreSQL limits a batch by rows, whose size is
 * unknown, so the excess of a large batch waits in a file for the next fetches.
 */
final class Portals {
  private static final int FIRST_BATCH_ROW_COUNT = 128;
  private static final int MAX_BATCH_ROW_COUNT = 16_384;
  private static final int TARGET_BATCH_BYTES = 128 * 1024;

  private static final class Progress {
    final SpoolFile spool;
    long sentRowCount;
    int nextRowLimit = FIRST_BATCH_ROW_COUNT;

    /** Null while PostgreSQL has more rows. */
    @Nullable String commandTag;

    Progress(SpoolFile spool) {
      this.spool = spool;
    }
  }

  private final SpoolFile.Storage storage;
  private final Map<Integer, Progress> progressById = new HashMap<>();
  private int lastPortalId;

  Portals(SpoolFile.Storage storage) {
    this.storage = storage;
  }

  boolean hasOpenPortal() {
    return !progressById.isEmpty();
  }

  int allocatePortalId() {
    return ++lastPortalId;
  }

  /** Binds {@code command} to a portal. A nonzero {@code rowLimit} caps the batch size. */
  Command limitCommand(Command command, int portalId, int rowLimit) {
    Progress progress = getProgress(portalId);
    return command
        .withSpool(progress.spool)
        .withPortal(
            portalId,
            rowLimit == 0 ? progress.nextRowLimit : Math.min(rowLimit, progress.nextRowLimit));
  }

  /** Returns the reply for a batch, and closes the portal after its last row. */
  ShardReply finishBatch(Backend backend, int portalId, Command command) {
    Progress progress = getProgress(portalId);
    RowBatch rows = command.getRows();
    if (!command.isSuspended()) {
      progress.commandTag = command.getCommandTag();
    } else if (rows.rowCount() > 0) {
      progress.nextRowLimit =
          Math.clamp(TARGET_BATCH_BYTES / command.getMeanRowBytes(), 1, MAX_BATCH_ROW_COUNT);
    }
    return createReply(backend, portalId, rows, command.getNotices());
  }

  /** As {@link #finishBatch} for the next rows in the portal's file, or null if it has none. */
  @Nullable ShardReply takeSpooledBatch(Backend backend, int portalId) {
    SpoolFile spool = getProgress(portalId).spool;
    try {
      return spool.isEmpty()
          ? null
          : createReply(backend, portalId, spool.removeBatch(), List.of());
    } catch (UncheckedIOException e) {
      closePortal(backend, portalId);
      return new ShardReply.Failed(SqlException.from(e));
    }
  }

  void closePortal(Backend backend, int portalId) {
    discardRows(portalId);
    backend.closePortalLater(portalId);
  }

  /** Forgets a portal whose statement has failed. */
  void discardRows(int portalId) {
    Progress progress = progressById.remove(portalId);
    if (progress != null) {
      progress.spool.clear();
    }
  }

  /** Must be called when the transaction ends. */
  void discardAllRows() {
    progressById.values().forEach(progress -> progress.spool.clear());
    progressById.clear();
  }

  private ShardReply createReply(
      Backend backend, int portalId, RowBatch rows, List<SqlException> notices) {
    Progress progress = getProgress(portalId);
    long earlierRowCount = progress.sentRowCount;
    progress.sentRowCount += rows.rowCount();
    String tag = progress.commandTag;
    if (tag == null || !progress.spool.isEmpty()) {
      return new Completed(rows, "", portalId, notices, 0);
    }
    closePortal(backend, portalId);
    // PostgreSQL's tag counts only the rows of the last Execute message.
    return new Completed(
        rows,
        earlierRowCount == 0
            ? tag
            : tag.replaceFirst("\\d+$", Long.toString(progress.sentRowCount)),
        0,
        notices,
        0);
  }

  private Progress getProgress(int portalId) {
    return progressById.computeIfAbsent(portalId, _ -> new Progress(new SpoolFile(storage)));
  }
}
