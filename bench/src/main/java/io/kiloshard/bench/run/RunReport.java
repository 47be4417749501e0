package io.kiloshard.bench.run;

import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The results of a run. Rates and latencies cover correct answers only.
 *
 * @param errorCounts by SQLSTATE
 */
public record RunReport(
    double seconds,
    double operationsPerSecond,
    List<ClassReport> classes,
    Map<String, Long> errorCounts,
    long wrongAnswerCount,
    long unsentCount,
    List<String> failureSamples) {

  /** The latencies of one operation class, measured from the intended send times. */
  public record ClassReport(
      String operation,
      long count,
      double p50Millis,
      double p99Millis,
      double p999Millis,
      double maxMillis) {
    static ClassReport create(OperationClass operation, Histogram micros) {
      return new ClassReport(
          operation.toString(),
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getValueAtPercentile(99.9) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  static RunReport create(Recorder recorder, double seconds) {
    List<ClassReport> classes =
        recorder.latencyMicros.entrySet().stream()
            .map(entry -> ClassReport.create(entry.getKey(), entry.getValue()))
            .toList();
    return new RunReport(
        seconds,
        classes.stream().mapToLong(ClassReport::count).sum() / seconds,
        classes,
        recorder.errorCounts,
        recorder.wrongAnswerCount,
        recorder.unsentCount,
        List.copyOf(recorder.failureSamples));
  }

  public long getErrorCount() {
    return errorCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public boolean isSuccessful() {
    return wrongAnswerCount == 0 && errorCounts.isEmpty() && !classes.isEmpty();
  }

  public String formatTable() {
    var text =
        new StringBuilder(
            "%-16s %10s %9s %9s %9s %9s%n"
                .formatted("operation", "ops/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms"));
    for (ClassReport row : classes) {
      text.append(
          "%-16s %,10.0f %9.2f %9.2f %9.2f %9.2f%n"
              .formatted(
                  row.operation,
                  row.count / seconds,
                  row.p50Millis,
                  row.p99Millis,
                  row.p999Millis,
                  row.maxMillis));
    }
    text.append(
        "%-16s %,10.0f over %.1f s: %d errors, %d wrong answers, %d not sent%n"
            .formatted(
                "total",
                operationsPerSecond,
                seconds,
                getErrorCount(),
                wrongAnswerCount,
                unsentCount));
    failureSamples.forEach(sample -> text.append("  ").append(sample).append('\n'));
    return text.toString();
  }
}
