package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class BusyPollerTest {
  private static final long TIMEOUT_NANOS = 1_000;
  private static final long WINDOW_NANOS = 100;

  private long nowNanos;
  private boolean hasOwnCpu;
  private final BusyPoller poller =
      new BusyPoller(
          TIMEOUT_NANOS,
          () -> nowNanos,
          new PollWindow(WINDOW_NANOS, () -> nowNanos, () -> hasOwnCpu));

  @Test
  void pollsForOneFastClientUntilTheTimeout() throws Exception {
    assertThat(countPolls(100, TIMEOUT_NANOS / 2, "first")).isGreaterThan(50);
    nowNanos += TIMEOUT_NANOS - 1;
    assertThat(isPolling()).isTrue();
    nowNanos++;
    assertThat(isPolling()).isFalse();
  }

  @Test
  void sleepsAsSoonAsASecondClientSends() throws Exception {
    countPolls(100, 1, "first");
    assertThat(countPolls(100, 1, "second", "first")).isZero();
  }

  @Test
  void stopsPollingForAClientThatBecomesSlow() throws Exception {
    countPolls(100, 1, "first");
    assertThat(countPolls(100, TIMEOUT_NANOS, "first")).isOne();
  }

  @Test
  void pollsOnItsOwnCpuWhileEventsArriveWithinTheWindow() throws Exception {
    assertThat(isPolling()).isFalse();
    hasOwnCpu = true;
    for (int index = 0; index < 100; index++) {
      assertThat(isPolling()).isTrue();
      nowNanos += WINDOW_NANOS - 1;
      assertThat(poller.calculateStrategy(() -> 1, false)).isOne();
    }
  }

  @Test
  void sleepsSeveralTimesAfterAWindowWithoutEvents() throws Exception {
    hasOwnCpu = true;
    assertThat(isPolling()).isTrue();
    nowNanos += WINDOW_NANOS;
    for (int index = 0; index <= PollWindow.SLEEP_COUNT_AFTER_TIMEOUT; index++) {
      assertThat(isPolling()).isFalse();
    }
    assertThat(isPolling()).isTrue();
  }

  private int countPolls(int requestCount, long intervalNanos, String... clients) throws Exception {
    int pollCount = 0;
    for (int index = 0; index < requestCount; index++) {
      nowNanos += intervalNanos;
      poller.recordRequest(clients[index % clients.length]);
      pollCount += isPolling() ? 1 : 0;
    }
    return pollCount;
  }

  private boolean isPolling() throws Exception {
    return poller.calculateStrategy(() -> 0, false) != SelectStrategy.SELECT;
  }
}
