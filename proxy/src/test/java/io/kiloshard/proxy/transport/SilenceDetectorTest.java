package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
  private final AtomicInteger probeCount = new AtomicInteger();
  private final SilenceDetector detector = new SilenceDetector(probeCount::incrementAndGet);

  @Test
  void agentThatAnswersProbesIsNotSilentWhileItsRequestsWait() {
    for (int tick = 0; tick < 100; tick++) {
      detector.handleTick(true);
      assertThat(detector.isSilent()).isFalse();
      if (probeCount.getAndSet(0) > 0) {
        detector.recordReply();
      }
    }
  }

  @Test
  void silenceOutlastsTheRequestsAndThenExpires() {
    for (int tick = 0; tick < 6; tick++) {
      detector.handleTick(true);
    }
    assertThat(probeCount).hasValue(1);
    int silentTickCount = 0;
    while (detector.handleTick(false)) {
      assertThat(detector.isSilent()).isTrue();
      silentTickCount++;
    }
    assertThat(silentTickCount).isGreaterThan(100);
    assertThat(detector.isSilent()).isFalse();
  }
}
