package io.kiloshard.agent.server;

import static io.kiloshard.agent.isolation.TimestampCeiling.MAX_LEAD_NANOS;
import static io.kiloshard.core.clock.ClusterClock.MAX_WIDTH_NANOS;

import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.concurrent.Environment;

/**
 * Delays a shard's activation until cluster time has reached the ceiling from which its timestamps
 * continue. Reply waits are bounded, so they cover no timestamp that is further ahead.
 */
public final class CeilingWait {
  private static final long POLL_NANOS = 5_000_000;

  /** The timer's clock may be a tenth too fast. */
  private static final long MAX_WAIT_NANOS = (MAX_LEAD_NANOS + MAX_WIDTH_NANOS) * 11 / 10;

  private CeilingWait() {}

  /** Blocks the caller. Without a clock, it waits for the ceiling's largest lead. */
  public static void waitForCeiling(ShardRuntime runtime) {
    long ceiling =
        runtime.callOnLoop(
            () -> runtime.getService(ShardIsolation.class).getClock().getLastTimestamp());
    ClusterClock clock = runtime.getAgent().getClusterClock();
    long startNanos = Environment.getNanos();
    while (clock.getEarliest() < ceiling - MAX_WIDTH_NANOS
        && Environment.getNanos() - startNanos < MAX_WAIT_NANOS) {
      Environment.sleepNanos(POLL_NANOS);
    }
    clock.reportTimestamp(ceiling);
  }
}
