package io.kiloshard.bench.verify;

import java.io.IOException;
import java.time.Duration;

/** Disturbs the cluster while the clients of a round run. */
@FunctionalInterface
public interface FaultSource {
  /** Injects faults for {@code duration}, ends them all, and counts them in {@code report}. */
  void injectFaults(Duration duration, VerificationReport report)
      throws IOException, InterruptedException;
}
