package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class BusyPollerTest {
  private static final long TIMEOUT_NANOS = 1_000;

  private long nowNanos;
  private final BusyPoller poller = new BusyPoller(TIMEOUT_NANOS, () -> nowNanos);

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
