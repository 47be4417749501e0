package io.kiloshard.proxy.routing;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far ahead of the proxy's clock the timestamp of one statement lies, so that its first call
 * arrives before that time. A margin that is too small repeats a read of busy rows, and one that is
 * too large delays it and the writes beside it. The steps below settle where about one such read in
 * 25 is repeated. See journal/timestamp-reads-in-the-proxy.md.
 */
final class TimestampMargin {
  /** Agents admit a timestamp this far ahead without a delay. */
  private static final long MIN_BUSY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A larger margin would delay the writes beside a read by more than repeating the read costs. */
  private static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int GROWTH_DIVISOR = 2;
  private static final int BUSY_DECAY_DIVISOR = 64;
  private static final int QUIET_DECAY_DIVISOR = 16;

  private final @Nullable TimestampMargin shared;
  private long nanos;

  /**
   * @param shared if not null, supplies the first value, and learns from the same busy reads
   */
  TimestampMargin(@Nullable TimestampMargin shared) {
    this.shared = shared;
    nanos = shared == null ? MIN_BUSY_NANOS : shared.nanos;
  }

  long getNanos() {
    return nanos;
  }

  /** Records a read that has hidden a commit, and would have needed {@code neededNanos}. */
  void recordBusyRead(long neededNanos) {
    long step = neededNanos > nanos ? nanos / GROWTH_DIVISOR : -nanos / BUSY_DECAY_DIVISOR;
    nanos = Math.clamp(nanos + step, MIN_BUSY_NANOS, MAX_NANOS);
    if (shared != null) {
      shared.recordBusyRead(neededNanos);
    }
  }

  /** Records a read whose rows had no commit above its timestamp, and so needed no margin. */
  void recordQuietRead() {
    nanos -= nanos / QUIET_DECAY_DIVISOR;
  }
}
