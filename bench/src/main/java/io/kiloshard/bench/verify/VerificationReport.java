package io.kiloshard.bench.verify;

import io.kiloshard.core.error.SqlState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The totals and violations of all rounds so far. Its fields are the JSON output. */
public final class VerificationReport {
  private static final int MAX_EXAMPLES_PER_KIND = 2;

  /**
   * Lost connections, rollbacks, unavailability, shutdowns, timeouts, and a slot that is still
   * active.
   */
  private static final List<String> EXPECTED_SQL_STATE_PREFIXES =
      List.of("08", "40", "53", "57", "55P03", "25P03", SqlState.OBJECT_IN_USE);

  /** The full_disk fault causes EFBIG, for which PostgreSQL has no SQLSTATE, unlike for ENOSPC. */
  private static final Pattern FILE_SIZE_LIMIT_ERROR =
      Pattern.compile("could not .* file .*: File too large");

  private final Map<OperationType, Long> acknowledgedCounts = new EnumMap<>(OperationType.class);
  private final Map<Operation.Outcome, Long> outcomeCounts = new EnumMap<>(Operation.Outcome.class);
  private final Map<OperationType, Long> maxLatencyMillis = new EnumMap<>(OperationType.class);
  private final Map<String, Long> errorCounts = new TreeMap<>();
  private final Map<String, Map<OperationType, Long>> errorTypeCounts = new TreeMap<>();
  private final Map<String, Long> faultCounts = new ConcurrentSkipListMap<>();
  private final Map<String, Long> topologyChangeCounts = new ConcurrentSkipListMap<>();
  private final Map<Violation.Promise, Long> violationCounts =
      new EnumMap<>(Violation.Promise.class);
  private final Map<String, Long> violationKindCounts = new TreeMap<>();
  private final List<Violation> violations = new ArrayList<>();

  static boolean isExpectedError(String sqlState, String message) {
    if (sqlState.equals(SqlState.INTERNAL_ERROR)) {
      return FILE_SIZE_LIMIT_ERROR.matcher(message).find();
    }
    return !sqlState.equals(SqlState.PROTOCOL_VIOLATION)
        && EXPECTED_SQL_STATE_PREFIXES.stream().anyMatch(sqlState::startsWith);
  }

  void addOperation(Operation operation) {
    outcomeCounts.merge(operation.outcome(), 1L, Long::sum);
    maxLatencyMillis.merge(
        operation.type(),
        TimeUnit.NANOSECONDS.toMillis(operation.endNanos() - operation.startNanos()),
        Math::max);
    String error = operation.error();
    if (error == null) {
      acknowledgedCounts.merge(operation.type(), 1L, Long::sum);
      return;
    }
    String sqlState = error.substring(0, error.indexOf(' '));
    errorCounts.merge(sqlState, 1L, Long::sum);
    errorTypeCounts
        .computeIfAbsent(sqlState, _ -> new TreeMap<>())
        .merge(operation.type(), 1L, Long::sum);
    if (!isExpectedError(sqlState, error)) {
      addViolation(
          new Violation(
              Violation.Promise.P5_ANSWERS, "permanent error for a valid statement: " + operation));
    }
  }

  public void addFault(String kind) {
    faultCounts.merge(kind, 1L, Long::sum);
  }

  public void addTopologyChange(String kind) {
    topologyChangeCounts.merge(kind, 1L, Long::sum);
  }

  void addViolation(Violation violation) {
    violationCounts.merge(violation.promise(), 1L, Long::sum);
    if (violationKindCounts.merge(violation.getKind(), 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      violations.add(violation);
    }
  }

  public boolean isSuccessful() {
    return violations.isEmpty();
  }

  public String formatSummary() {
    return "%,d operations, %,d faults, %,d violations"
        .formatted(sumCounts(outcomeCounts), sumCounts(faultCounts), sumCounts(violationCounts));
  }

  public String formatDetails() {
    var lines =
        new ArrayList<>(
            List.of(
                "Outcomes:          " + outcomeCounts,
                "Acknowledged:      " + acknowledgedCounts,
                "Max latency (ms):  " + maxLatencyMillis,
                "Errors:            " + errorTypeCounts,
                "Faults:            " + faultCounts,
                "Topology changes:  " + topologyChangeCounts,
                "Violations:        " + violationKindCounts));
    violations.forEach(violation -> lines.add("  " + violation));
    lines.add(formatSummary());
    return String.join(System.lineSeparator(), lines);
  }

  private static long sumCounts(Map<?, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }
}
