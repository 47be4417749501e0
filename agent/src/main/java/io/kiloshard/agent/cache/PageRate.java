package io.kiloshard.agent.cache;

import java.util.concurrent.TimeUnit;

/** Derives from a caching agent's pages a second how many {@link PageRelay}s it asks for. */
final class PageRate {
  /** One relay would get all the packets that the caching agent saves. */
  private static final int MIN_RELAY_COUNT = 2;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final int pagesPerRelaySecond;
  private long windowStartNanos;
  private int pageCount;
  private int relayCount;

  PageRate(int pagesPerRelaySecond, long nowNanos) {
    this.pagesPerRelaySecond = pagesPerRelaySecond;
    windowStartNanos = nowNanos;
  }

  /** Counts one page, and returns the number of relays, or 0. */
  int recordPage(long nowNanos) {
    pageCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      int count = (int) (pageCount * 1e9 / elapsedNanos / pagesPerRelaySecond);
      relayCount = count < MIN_RELAY_COUNT ? 0 : count;
      windowStartNanos = nowNanos;
      pageCount = 0;
    }
    return relayCount;
  }
}
