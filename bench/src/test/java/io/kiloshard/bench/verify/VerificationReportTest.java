package io.kiloshard.bench.verify;

import static io.kiloshard.bench.verify.VerificationReport.isExpectedError;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VerificationReportTest {
  @Test
  void onlyTheInjectedFileSizeLimitExplainsAnInternalError() {
    String prefix = "ERROR: could not extend file \"base/5/16606\": ";

    assertThat(isExpectedError("XX000", prefix + "File too large")).isTrue();
    assertThat(isExpectedError("XX000", prefix + "Bad file descriptor")).isFalse();
    assertThat(isExpectedError("XX000", "internal error: IOException: File too large")).isFalse();
  }
}
