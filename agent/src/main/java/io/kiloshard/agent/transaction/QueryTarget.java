package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.snapshot.StandbySnapshot;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes a transaction's statements and fetches to its own backend, or to a {@link StandbyRead}.
 * Confined to the event loop.
 */
final class QueryTarget {
  private final ShardResources shard;
  private final PinnedBackend backend;
  private @Nullable StandbyRead standbyRead;

  QueryTarget(ShardResources shard, PinnedBackend backend) {
    this.shard = shard;
    this.backend = backend;
  }

  CompletableFuture<ShardReply> runStatement(PendingStatement statement, Command command) {
    StandbySnapshot snapshot =
        statement.timestampRead == null ? null : statement.timestampRead.getStandbySnapshot();
    if (snapshot == null) {
      return backend.runStatement(statement, command);
    }
    discardRows();
    standbyRead =
        new StandbyRead(statement, snapshot, shard.runtime().getAgent().getSpoolStorage());
    return standbyRead.runQuery(() -> backend.runStatement(statement, command));
  }

  CompletableFuture<ShardReply> fetchRows(PendingRequest request, Fetch fetch) {
    return standbyRead != null && fetch.portalId() == StandbyRead.PORTAL_ID
        ? CompletableFuture.completedFuture(standbyRead.fetchRows())
        : backend.fetchRows(request, fetch.portalId(), fetch.rowLimit());
  }

  void closePortal(int portalId) {
    if (portalId == StandbyRead.PORTAL_ID) {
      discardRows();
    } else {
      backend.closePortal(portalId);
    }
  }

  /** Must be called when the transaction ends. */
  void discardRows() {
    if (standbyRead != null) {
      standbyRead.discardRows();
      standbyRead = null;
    }
  }
}
