package io.kiloshard.agent.runtime;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import java.util.concurrent.CompletableFuture;

/**
 * Proves that no other node of a replicated shard has accepted a write. A result is current if the
 * lease is valid at any time <em>after</em> it was read. A shard without standbys has an unlimited
 * lease. Confined to the event loop.
 */
public final class ReadLease {
  private CompletableFuture<Void> renewal = new CompletableFuture<>();
  private boolean limited;
  private long expiryNanos;

  public boolean isValid() {
    return !limited || Environment.getNanos() - expiryNanos < 0;
  }

  /** Completes once the lease is valid, and fails if the runtime closes first. */
  public CompletableFuture<Void> awaitValidity() {
    return isValid() ? CompletableFuture.completedFuture(null) : renewal;
  }

  public boolean isLimited() {
    return limited;
  }

  /** Returns how long ago the lease expired, or a value of at most 0 if it is valid. */
  public long getExpiredNanos() {
    return limited ? Environment.getNanos() - expiryNanos : 0;
  }

  public void setExpiry(long nanos) {
    limited = true;
    expiryNanos = nanos;
    if (isValid() && !renewal.isDone()) {
      CompletableFuture<Void> awaited = renewal;
      renewal = new CompletableFuture<>();
      awaited.complete(null);
    }
  }

  void failWaiters(SqlException cause) {
    renewal.completeExceptionally(cause);
  }
}
