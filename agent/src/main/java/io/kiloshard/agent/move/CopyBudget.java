package io.kiloshard.agent.move;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * The number of copy streams that an agent's host has capacity for. It rises while the CPU
 * utilization is below the target and falls above it, within a {@link LatencyLimit}. A fraction is
 * the share of the time that one stream may run. Thread-safe. See journal/move-throttle.md.
 */
final class CopyBudget {
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Moves must finish on a saturated host too, because they are what relieves it. */
  static final double MIN_STREAM_COUNT = 0.25;

  static final double MAX_STREAM_COUNT = 8;

  /** A statement that takes longer than this has waited for a lock, a connection or the disk. */
  static final long MAX_BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The least that an agent divides among the moves that relieve an overloaded source. */
  private static final double RELIEF_STREAM_COUNT = 1;

  /** The target of such a move is healthy, so one import gets only part of that minimum. */
  private static final double MAX_RELIEF_IMPORT_SHARE = 0.5;

  /** The target utilization of a host whose shards own no bucket yet. */
  private static final double EMPTY_HOST_UTILIZATION = 0.95;

  /** Streams added per sample and unit of spare utilization. */
  private static final double GAIN = 3;

  /** A budget that has not been sampled for this long says nothing about the present load. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The stream time charged for an attempt's connections, replication slot and cutover. */
  private static final long ATTEMPT_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final DoubleSupplier targetUtilization;
  private final DoubleSupplier utilizationSampler;
  private final LatencyLimit latencyLimit;
  private final LongSupplier nanoClock;
  private double streamCount;
  private long lastSampleNanos;
  private long lastAttemptNanos;
  private long nextDeletionNanos;

  CopyBudget(
      DoubleSupplier targetUtilization,
      DoubleSupplier utilizationSampler,
      LatencyLimit latencyLimit,
      LongSupplier nanoClock) {
    this.targetUtilization = targetUtilization;
    this.utilizationSampler = utilizationSampler;
    this.latencyLimit = latencyLimit;
    this.nanoClock = nanoClock;
    lastSampleNanos = nanoClock.getAsLong() - EXPIRY_NANOS;
    lastAttemptNanos = lastSampleNanos;
    nextDeletionNanos = lastSampleNanos;
  }

  /**
   * Returns the utilization up to which a host without proxies may copy. A new shard's host has few
   * clients to delay until its buckets have arrived.
   */
  static double computeTargetUtilization(double configured, double arrivingShare) {
    return configured + Math.max(0, EMPTY_HOST_UTILIZATION - configured) * arrivingShare;
  }

  /** Returns the streams that such a host's imports get even while its few clients are delayed. */
  static double computeMinImportStreamCount(double arrivingShare) {
    return MIN_STREAM_COUNT + (1 - MIN_STREAM_COUNT) * arrivingShare;
  }

  /** Returns one export's share of an agent's {@code streamCount}. */
  static double computeExportShare(double streamCount, int exportCount, boolean isRelief) {
    return Math.max(streamCount, isRelief ? RELIEF_STREAM_COUNT : 0) / Math.max(1, exportCount);
  }

  /** Returns one import's share of an agent's {@code streamCount}. */
  static double computeImportShare(double streamCount, int importCount, boolean isRelief) {
    int divisor = Math.max(1, importCount);
    double reliefShare = Math.min(RELIEF_STREAM_COUNT / divisor, MAX_RELIEF_IMPORT_SHARE);
    return Math.max(streamCount / divisor, isRelief ? reliefShare : 0);
  }

  synchronized double getStreamCount() {
    long elapsedNanos = nanoClock.getAsLong() - lastSampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos += elapsedNanos;
      double previous = elapsedNanos < EXPIRY_NANOS ? streamCount : 0;
      double target = targetUtilization.getAsDouble();
      double change =
          target < 1 ? GAIN * (target - utilizationSampler.getAsDouble()) : MAX_STREAM_COUNT;
      streamCount =
          Math.clamp(previous + change, MIN_STREAM_COUNT, latencyLimit.sampleLimit(previous));
    }
    return streamCount;
  }

  /**
   * Admits an attempt if it can have a stream of its own. Attempts that shared one would retain WAL
   * for longer, and then all decode it at the same time.
   */
  synchronized boolean tryStartAttempt(int copyingCount) {
    double available = getStreamCount();
    long nowNanos = nanoClock.getAsLong();
    if (copyingCount + 1 > Math.max(1, available)
        || nowNanos - lastAttemptNanos < ATTEMPT_COST_NANOS / available) {
      return false;
    }
    lastAttemptNanos = nowNanos;
    return true;
  }

  /**
   * Records a DELETE that has just ended, and returns the delay that keeps all of them in budget.
   */
  synchronized long chargeDeletion(long elapsedNanos) {
    long busyNanos = Math.min(elapsedNanos, MAX_BUSY_NANOS);
    long nowNanos = nanoClock.getAsLong();
    long delayNanos =
        Math.max(nextDeletionNanos - nowNanos, -busyNanos) + (long) (busyNanos / getStreamCount());
    nextDeletionNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
