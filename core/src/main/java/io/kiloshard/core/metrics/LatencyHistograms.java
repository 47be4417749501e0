package io.kiloshard.core.metrics;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.IntStream;

/** Creates the histograms of statements' latencies, which all have the same buckets. */
public final class LatencyHistograms {
  private LatencyHistograms() {}

  public static Timer register(String name, Tags tags, MeterRegistry registry) {
    return Timer.builder(name)
        .tags(tags)
        .serviceLevelObjectives(
            IntStream.of(1, 2, 5, 10, 25, 100, 500, 2000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(registry);
  }
}
