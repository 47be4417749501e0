package io.kiloshard.bench.run;

import io.kiloshard.core.error.SqlException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The outcomes that one event loop has seen. Latencies exclude the warm-up; failures never do. */
final class Recorder {
  private static final int MAX_SAMPLE_COUNT = 10;

  final Map<OperationClass, Histogram> latencyMicros = new TreeMap<>();
  final Map<String, Long> errorCounts = new TreeMap<>();
  final Set<String> failureSamples = new LinkedHashSet<>();
  long wrongAnswerCount;

  /** Open-loop arrivals that had no free connection until the run ended. */
  long unsentCount;

  Histogram getHistogram(OperationClass operation) {
    return latencyMicros.computeIfAbsent(operation, _ -> new Histogram(3));
  }

  void recordError(OperationClass operation, SqlException error) {
    errorCounts.merge(error.getSqlState(), 1L, Long::sum);
    addSample(operation + ": " + error.getSqlState() + " " + error.getMessage());
  }

  void recordWrongAnswer(String violation) {
    wrongAnswerCount++;
    addSample(violation);
  }

  private void addSample(String sample) {
    if (failureSamples.size() < MAX_SAMPLE_COUNT) {
      failureSamples.add(sample);
    }
  }

  void addAll(Recorder other) {
    other.latencyMicros.forEach((operation, histogram) -> getHistogram(operation).add(histogram));
    other.errorCounts.forEach((sqlState, count) -> errorCounts.merge(sqlState, count, Long::sum));
    other.failureSamples.forEach(this::addSample);
    wrongAnswerCount += other.wrongAnswerCount;
    unsentCount += other.unsentCount;
  }
}
