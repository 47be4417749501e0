package io.kiloshard.bench.run;

import io.kiloshard.core.error.SqlException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The outcomes that one event loop has seen. Latencies exclude the warm-up; failures never do. */
final class Recorder {
  private static final int MAX_SAMPLE_COUNT = 10;

  /** The operations of all classes that ended in one second. */
  static final class Interval {
    Latencies latencies = new Latencies(2);
    long errorCount;
  }

  final Map<OperationClass, Latencies> latencies = new TreeMap<>();
  final List<Interval> timeline = new ArrayList<>();
  final List<Interval> affectedTimeline = new ArrayList<>();
  final Map<String, Long> cpuMicrosByRole = new TreeMap<>();
  final Map<String, Long> errorCounts = new TreeMap<>();
  final Set<String> failureSamples = new LinkedHashSet<>();
  long wrongAnswerCount;

  /** Open-loop arrivals that had no free connection until the run ended. */
  long unsentCount;

  Latencies getLatencies(OperationClass operation) {
    return latencies.computeIfAbsent(operation, _ -> new Latencies(3));
  }

  static Interval getInterval(List<Interval> timeline, int second) {
    while (timeline.size() <= second) {
      timeline.add(new Interval());
    }
    return timeline.get(second);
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

  private static void addTimeline(List<Interval> total, List<Interval> part) {
    for (int second = 0; second < part.size(); second++) {
      getInterval(total, second).latencies.addAll(part.get(second).latencies);
      getInterval(total, second).errorCount += part.get(second).errorCount;
    }
  }

  void addAll(Recorder other) {
    other.latencies.forEach((operation, values) -> getLatencies(operation).addAll(values));
    addTimeline(timeline, other.timeline);
    addTimeline(affectedTimeline, other.affectedTimeline);
    other.cpuMicrosByRole.forEach((role, micros) -> cpuMicrosByRole.merge(role, micros, Long::sum));
    other.errorCounts.forEach((sqlState, count) -> errorCounts.merge(sqlState, count, Long::sum));
    other.failureSamples.forEach(this::addSample);
    wrongAnswerCount += other.wrongAnswerCount;
    unsentCount += other.unsentCount;
  }
}
