package io.kiloshard.proxy.transport;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.concurrent.CompletableFuture;

/** The network and the timer of the commit and cut coordinators, which a simulation can replace. */
public interface ShardTransport {
  /**
   * Sends a request. The future never fails: a request that was not sent gets {@code NotExecuted}
   * or a class 53 error, and a lost reply becomes a class 08 error.
   */
  CompletableFuture<ShardReply> sendRequest(ShardRequest request);

  CompletableFuture<Void> scheduleDelay(long delayMillis);

  /** Whether an outage of the shard is short, because it has a standby or is being restarted. */
  default boolean expectsShortOutage(int shardId) {
    return false;
  }

  /** Whether a shard that refuses requests has done so for less time than a restart takes. */
  default boolean mayBeRestarting(int shardId) {
    return false;
  }

  /** Reads a monotonic clock. */
  long getNanos();
}
