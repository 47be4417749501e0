package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.standby.StandbySession;
import io.kiloshard.agent.standby.Standbys;
import io.kiloshard.core.shard.ShardReply.Reason;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The copy of a constructed snapshot on a standby. It is valid until that snapshot's release.
 * Confined to the event loop.
 */
public final class StandbySnapshot {
  private final Standbys standbys;
  private final StandbyHolder holder;
  private final StandbyHolder.Source source;
  private final String name;
  private final Supplier<CompletableFuture<Boolean>> primaryFileWriter;
  private @Nullable CompletableFuture<String> written;

  StandbySnapshot(
      Standbys standbys,
      StandbyHolder holder,
      StandbyHolder.Source source,
      String primaryName,
      Supplier<CompletableFuture<Boolean>> primaryFileWriter) {
    this.standbys = standbys;
    this.holder = holder;
    this.source = source;
    this.primaryFileWriter = primaryFileWriter;
    // No epoch fences a standby, so a write of a closed session can still be in transit.
    name = primaryName + "-" + holder.session.getId();
  }

  /** Whether the copy has not failed yet. */
  boolean isUsable() {
    return !holder.hasFailed() && (written == null || !written.isCompletedExceptionally());
  }

  public StandbySession getSession() {
    return holder.session;
  }

  /** Writes the file once, and completes with its name. Fails if the standby cannot have it. */
  public CompletableFuture<String> writeFile() {
    if (written == null) {
      written = holder.copySnapshot(source, name).thenApply(_ -> name);
    }
    return written;
  }

  /**
   * Prepares the primary for a read that the standby has not completed. The result is empty if the
   * primary can import the snapshot, and otherwise tells the proxy to send the read again.
   */
  public CompletableFuture<Optional<Reason>> prepareFallback(@Nullable Throwable failure) {
    if (standbys.isDraining()) {
      return CompletableFuture.completedFuture(Optional.of(Reason.UNAVAILABLE));
    }
    standbys.recordFallback(
        written != null && written.isCompletedExceptionally()
            ? Standbys.Fallback.NO_SNAPSHOT
            : Standbys.Fallback.QUERY_FAILED,
        failure);
    return primaryFileWriter
        .get()
        .thenApply(isWritten -> isWritten ? Optional.empty() : Optional.of(Reason.SNAPSHOT_LOST));
  }

  /** Completes when no write of the file is in progress. Never fails. */
  CompletableFuture<?> awaitWrite() {
    return written == null ? CompletableFuture.allOf() : written.handle((name, _) -> name);
  }
}
