package io.kiloshard.core.clock;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * One process's view of cluster time, in nanoseconds since 2025: an interval from the samples of a
 * quorum of {@link TimeSource}s. {@code earliest} is a time that a quorum has passed, and {@code
 * latest} one that a quorum has not. Quorums intersect, so any node's {@code latest} is at least
 * every {@code earliest} that any node has read before. It does no I/O, and is thread-safe. See
 * docs/clock.md.
 */
public final class ClusterClock {
  /**
   * A wider interval counts as no clock. So every timestamp has passed this long after its issue.
   * An overloaded virtual machine reaches 10 ms, and without its clock reads would take cuts.
   */
  public static final long MAX_WIDTH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The value of a bound while the process has no clock. */
  public static final long UNKNOWN = 0;

  final LongAdder replyWaitCount = new LongAdder();
  final LongAdder replyWaitNanos = new LongAdder();
  private final LongSupplier counter;
  private final List<SourceSamples> sources;
  private final int quorumSize;
  private final AtomicLong highestTimestamp = new AtomicLong();
  private volatile ClockBounds bounds = ClockBounds.NONE;

  /** A time that has shown this clock to be behind. The intervals before it may have been too. */
  private volatile long contradictingTime;

  /** {@code counter} returns nanoseconds, at a rate within 0.1% of every source's counter. */
  public ClusterClock(LongSupplier counter, int sourceCount) {
    this.counter = counter;
    sources = Stream.generate(SourceSamples::new).limit(sourceCount).toList();
    quorumSize = computeQuorumSize(sourceCount);
  }

  public static int computeQuorumSize(int sourceCount) {
    return toleratesFrozenSource(sourceCount) ? (sourceCount + 3) / 2 : sourceCount / 2 + 1;
  }

  /** From four sources on, any two quorums can share two sources although one source is down. */
  public static boolean toleratesFrozenSource(int sourceCount) {
    return sourceCount >= 4;
  }

  /** Returns a clock without sources, which never knows the time. */
  public static ClusterClock createAbsent() {
    return new ClusterClock(System::nanoTime, 0);
  }

  /** Returns a time that has passed, or {@link #UNKNOWN}. */
  public long getEarliest() {
    ClockBounds current = bounds;
    long now = readCounter();
    return current.isValidAt(now) ? current.getEarliest(now) : UNKNOWN;
  }

  /** Returns a time that has not passed, or {@link #UNKNOWN}. */
  public long getLatest() {
    ClockBounds current = bounds;
    long now = readCounter();
    return current.isValidAt(now) ? current.getLatest(now) : UNKNOWN;
  }

  /** Returns the width of the interval, or -1 without a clock. */
  public long getWidthNanos() {
    ClockBounds current = bounds;
    long now = readCounter();
    return current.isValidAt(now) ? current.getLatest(now) - current.getEarliest(now) : -1;
  }

  /** Gives up the clock for a while if another node has passed a time that this one has not. */
  public void checkPeerTime(long peerEarliest) {
    long latest = peerEarliest == UNKNOWN ? UNKNOWN : getLatest();
    if (latest != UNKNOWN && peerEarliest > latest) {
      distrustSources(peerEarliest);
    }
  }

  /** Tests whether the counter may have been frozen before {@code interval} was read. */
  public boolean isContradicted(TimeInterval interval) {
    return interval.isKnown() && interval.latest() < contradictingTime;
  }

  /** Makes sources that start, or that have started too low, continue above {@code timestamp}. */
  public void reportTimestamp(long timestamp) {
    highestTimestamp.accumulateAndGet(timestamp, Math::max);
  }

  /** Counts a reply that the process holds, for its metrics. */
  public void recordReplyWait(long nanos) {
    replyWaitCount.increment();
    replyWaitNanos.add(nanos);
  }

  long readCounter() {
    return counter.getAsLong();
  }

  /** Returns a time that has passed, even if the sources have forgotten it. */
  long getFloor() {
    return Math.max(0, highestTimestamp.get() - MAX_WIDTH_NANOS);
  }

  /**
   * Adds the {@code time} that a source has read since the counter value {@code sent}. Returns
   * false if it contradicts that source's earlier samples.
   */
  public synchronized boolean addSample(int sourceIndex, long sent, long time) {
    long now = readCounter();
    boolean isConsistent = sources.get(sourceIndex).addSample(sent, time, now);
    List<ClockBounds> usable =
        sources.stream()
            .filter(source -> source.isUsableAt(now))
            .map(SourceSamples::getBounds)
            .toList();
    bounds = usable.size() < quorumSize ? ClockBounds.NONE : combineBounds(usable, now);
    if (!isConsistent) {
      contradictingTime = Math.max(contradictingTime, time);
    }
    reportTimestamp(getLatest());
    return isConsistent;
  }

  private synchronized void distrustSources(long peerEarliest) {
    long now = readCounter();
    contradictingTime = Math.max(contradictingTime, peerEarliest);
    bounds = ClockBounds.NONE;
    sources.forEach(source -> source.distrust(now));
  }

  private ClockBounds combineBounds(List<ClockBounds> usable, long now) {
    long[] lower = usable.stream().mapToLong(source -> source.getEarliest(now)).sorted().toArray();
    long[] upper = usable.stream().mapToLong(source -> source.getLatest(now)).sorted().toArray();
    return ClockBounds.of(
        now,
        lower[lower.length - quorumSize],
        upper[quorumSize - 1],
        usable.stream().mapToLong(ClockBounds::validUntil).min().orElseThrow());
  }
}
