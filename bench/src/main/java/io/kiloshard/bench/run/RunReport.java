package io.kiloshard.bench.run;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The results of a run. Rates and latencies cover correct answers only.
 *
 * @param errorCounts by SQLSTATE
 * @param cpuMicrosPerOperation by process role
 * @param affectedTimeline the operations that need an affected bucket, which {@code timeline} omits
 */
public record RunReport(
    double seconds,
    double operationsPerSecond,
    List<ClassReport> classes,
    Map<String, Long> errorCounts,
    long wrongAnswerCount,
    long unsentCount,
    List<String> failureSamples,
    Map<String, Double> cpuMicrosPerOperation,
    List<IntervalReport> timeline,
    List<IntervalReport> affectedTimeline) {

  /** The operations of all classes that ended in one second. */
  public record IntervalReport(
      long count, long errorCount, double p50Millis, double p99Millis, double maxMillis) {
    static IntervalReport create(Recorder.Interval interval) {
      Latencies latencies = interval.latencies;
      return new IntervalReport(
          latencies.getCount(),
          interval.errorCount,
          latencies.getMillisAtPercentile(50),
          latencies.getMillisAtPercentile(99),
          latencies.getMillisAtPercentile(100));
    }
  }

  /** The latencies of one operation class, measured from the intended send times. */
  public record ClassReport(
      String operation,
      long count,
      double p50Millis,
      double p99Millis,
      double p999Millis,
      double maxMillis) {
    static ClassReport create(OperationClass operation, Latencies latencies) {
      return new ClassReport(
          operation.toString(),
          latencies.getCount(),
          latencies.getMillisAtPercentile(50),
          latencies.getMillisAtPercentile(99),
          latencies.getMillisAtPercentile(99.9),
          latencies.getMillisAtPercentile(100));
    }
  }

  static RunReport create(Recorder recorder, double seconds) {
    List<ClassReport> classes =
        recorder.latencies.entrySet().stream()
            .map(entry -> ClassReport.create(entry.getKey(), entry.getValue()))
            .toList();
    double operationCount = (double) classes.stream().mapToLong(ClassReport::count).sum();
    Map<String, Double> cpuMicros = new TreeMap<>();
    recorder.cpuMicrosByRole.forEach(
        (role, micros) -> cpuMicros.put(role, (double) micros / Math.max(1, operationCount)));
    return new RunReport(
        seconds,
        operationCount / seconds,
        classes,
        recorder.errorCounts,
        recorder.wrongAnswerCount,
        recorder.unsentCount,
        List.copyOf(recorder.failureSamples),
        cpuMicros,
        recorder.timeline.stream().map(IntervalReport::create).toList(),
        recorder.affectedTimeline.stream().map(IntervalReport::create).toList());
  }

  public long getErrorCount() {
    return errorCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public boolean isSuccessful() {
    return wrongAnswerCount == 0 && errorCounts.isEmpty() && !classes.isEmpty();
  }

  public double getWorstP99Millis() {
    return classes.stream()
        .filter(row -> !row.operation.equals(OperationClass.REPORT.toString()))
        .mapToDouble(ClassReport::p99Millis)
        .max()
        .orElse(0);
  }

  /** Returns this report, or throws if it has a wrong answer. */
  public RunReport requireCorrectAnswers() {
    if (wrongAnswerCount > 0) {
      throw new IllegalStateException(wrongAnswerCount + " wrong answers: " + failureSamples);
    }
    return this;
  }

  public String formatTable() {
    var text =
        new StringBuilder(
            "%-24s %10s %9s %9s %9s %9s%n"
                .formatted("operation", "ops/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms"));
    for (ClassReport row : classes) {
      text.append(
          "%-24s %,10.0f %9.2f %9.2f %9.2f %9.2f%n"
              .formatted(
                  row.operation,
                  row.count / seconds,
                  row.p50Millis,
                  row.p99Millis,
                  row.p999Millis,
                  row.maxMillis));
    }
    text.append(
        "%-24s %,10.0f over %.1f s: %d errors, %d wrong answers, %d not sent%n"
            .formatted(
                "total",
                operationsPerSecond,
                seconds,
                getErrorCount(),
                wrongAnswerCount,
                unsentCount));
    if (!cpuMicrosPerOperation.isEmpty()) {
      text.append("CPU microseconds per operation:");
      cpuMicrosPerOperation.forEach(
          (role, micros) -> text.append(" %s %.1f".formatted(role, micros)));
      text.append('\n');
    }
    failureSamples.forEach(sample -> text.append("  ").append(sample).append('\n'));
    return text.toString();
  }
}
