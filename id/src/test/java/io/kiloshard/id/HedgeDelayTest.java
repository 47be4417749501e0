package io.kiloshard.id;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgeDelayTest {
  private final HedgeDelay delay = new HedgeDelay();

  @Test
  void exceedsTheRoundTripOfASlowNetwork() {
    for (int index = 0; index < 200; index++) {
      delay.recordRoundTrip(4_000_000L + index % 3 * 1_000_000L);
    }
    assertThat(delay.getMillis()).isBetween(7, 10);
  }

  @Test
  void ignoresTheReplyOfAPausedServer() {
    for (int index = 0; index < 200; index++) {
      delay.recordRoundTrip(300_000);
    }
    delay.recordRoundTrip(2_000_000_000);
    assertThat(delay.getMillis()).isEqualTo(3);
  }
}
