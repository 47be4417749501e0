package io.kiloshard.agent.cache;

import java.util.concurrent.TimeUnit;

/** Derives from a caching agent's pages a second how many {@link PageRelay}s it asks for. */
final class PageRate {
  /** At this rate a relay's group has five pages. With fewer, it saves too few packets. */
  static final int PAGES_PER_RELAY_SECOND = 2_500;

  /** One relay would get all the packets that the caching agent saves. */
  private static final int MIN_RELAY_COUNT = 2;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long windowStartNanos;
  private int pageCount;
  private int relayCount;

  PageRate(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Counts one page, and returns the number of relays, or 0. */
  int recordPage(long nowNanos) {
    pageCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      int count = (int) (pageCount * 1e9 / elapsedNanos / PAGES_PER_RELAY_SECOND);
      relayCount = count < MIN_RELAY_COUNT ? 0 : count;
      windowStartNanos = nowNanos;
      pageCount = 0;
    }
    return relayCount;
  }
}
