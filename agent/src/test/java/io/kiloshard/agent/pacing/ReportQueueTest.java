package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReportQueueTest {
  private boolean hasTraffic = true;
  private final ReportQueue queue = new ReportQueue(1, () -> hasTraffic);

  @Test
  void reportWaitsOnlyForItsOwnParts() {
    var firstPart = queue.requestPermit(1);
    var cancelledPart = queue.requestPermit(1);
    var nextPart = queue.requestPermit(1);
    var lastPart = queue.requestPermit(1);
    assertThat(queue.requestPermit(2).grant).isCompletedWithValue(true);
    cancelledPart.release();
    assertThat(cancelledPart.grant).isCompletedWithValue(false);
    assertThat(nextPart.grant).isNotDone();

    firstPart.release();
    firstPart.release();

    assertThat(nextPart.grant).isCompletedWithValue(true);
    assertThat(lastPart.grant).isNotDone();
  }

  @Test
  void allPartsRunWithoutOtherTraffic() {
    hasTraffic = false;

    assertThat(queue.requestPermit(1).grant).isCompletedWithValue(true);
    assertThat(queue.requestPermit(1).grant).isCompletedWithValue(true);
  }
}
