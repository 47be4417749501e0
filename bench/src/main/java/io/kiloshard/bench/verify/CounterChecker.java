package io.kiloshard.bench.verify;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks that the operations on one counter are linearizable. */
final class CounterChecker {
  /** The claim of a result row that the increment with {@code token} produced a value. */
  private record Version(Observation observation, long token) {}

  private final Consumer<String> report;
  private final Map<Long, Operation> incrementsByToken = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();
  private final List<Version> versions = new ArrayList<>();

  CounterChecker(Consumer<String> report) {
    this.report = report;
  }

  void addIncrement(Operation increment) {
    incrementsByToken.put(increment.arguments()[1], increment);
  }

  void addRow(Operation operation, long[] row) {
    var observation = new Observation(operation, row[1]);
    observations.add(observation);
    if (observation.value() > 0) {
      versions.add(new Version(observation, row[2]));
    }
    if (observation.value() > 1) {
      versions.add(new Version(new Observation(operation, observation.value() - 1), row[3]));
    }
  }

  void checkCounter() {
    checkVersions();
    checkRealTimeOrder();
    long maxValue =
        incrementsByToken.values().stream()
            .filter(increment -> increment.outcome() != Operation.Outcome.NOT_APPLIED)
            .count();
    observations.stream()
        .filter(observation -> observation.value() > maxValue)
        .findFirst()
        .ifPresent(
            observation ->
                report.accept(
                    "excess value " + observation + " after at most " + maxValue + " increments"));
  }

  /** Values and applied increments must correspond one to one. */
  private void checkVersions() {
    var versionsByValue = new HashMap<Long, Version>();
    var versionsByToken = new HashMap<Long, Version>();
    for (Version version : versions) {
      Observation observation = version.observation();
      Version sameValue = versionsByValue.computeIfAbsent(observation.value(), _ -> version);
      if (sameValue.token() != version.token()) {
        report.accept("lost write: " + sameValue + " was replaced by " + version);
      }
      Version sameToken = versionsByToken.computeIfAbsent(version.token(), _ -> version);
      if (sameToken.observation().value() != observation.value()) {
        report.accept("write applied twice: " + sameToken + " and " + version);
      }
      Operation increment = incrementsByToken.get(version.token());
      if (increment == null || !increment.mayBeVisibleTo(observation.operation())) {
        report.accept("unapplied write is visible: " + version + " written by " + increment);
      }
    }
  }

  private void checkRealTimeOrder() {
    Observation.pairWithPredecessors(
        observations,
        observations,
        (earlier, later) -> {
          if (later.value() < earlier.value() + (isIncrement(later) ? 1 : 0)) {
            report.accept("stale value " + later + " follows " + earlier);
          }
        });
  }

  private static boolean isIncrement(Observation observation) {
    return observation.operation().type() != OperationType.READ_COUNTERS;
  }
}
