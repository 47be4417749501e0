package io.kiloshard.agent.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReportClassifierTest {
  private final ReportClassifier classifier = new ReportClassifier(0);

  @Test
  void dividesTheThresholdAmongShardsDownToAMinimum() {
    assertThat(ReportClassifier.computeReportCpuNanos(1)).isEqualTo(25_000_000);
    assertThat(ReportClassifier.computeReportCpuNanos(4)).isEqualTo(6_250_000);
    assertThat(ReportClassifier.computeReportCpuNanos(64)).isEqualTo(5_000_000);
  }

  @Test
  void probesADelayedScatterOncePerInterval() {
    int probeCount = 0;
    for (int second = 0; second < 25; second++) {
      classifier.recordRun();
      classifier.recordSlowScatter(TimeUnit.SECONDS.toNanos(second));
      probeCount += classifier.startProbe() ? 1 : 0;
    }
    assertThat(probeCount).isEqualTo(3);
    assertThat(classifier.isReport()).isFalse();
  }

  @Test
  void probesAnExpensiveScatterUntilItIsAReport() {
    for (int index = 0; index < 100; index++) {
      classifier.recordRun();
    }
    classifier.recordSlowScatter(0);
    for (int index = 0; index < 16; index++) {
      assertThat(classifier.startProbe()).isTrue();
      classifier.recordReportRun();
      classifier.recordRun();
    }
    assertThat(classifier.isReport()).isTrue();
  }
}
