package io.kiloshard.bench.verify;

import static io.kiloshard.bench.verify.VersionWorkload.ROW_COUNT;

import io.kiloshard.bench.verify.Violation.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Checks the acknowledged operations of {@link VersionWorkload} on one table. */
final class VersionChecker {
  static final Set<OperationType> OPERATION_TYPES =
      Set.of(OperationType.WRITE_GROUP, OperationType.READ_VERSIONS, OperationType.READ_SNAPSHOT);

  private record GroupVersion(long group, long version) {}

  private record Snapshot(Operation read, Map<Long, Long> versionsByGroup) {
    long sumVersions() {
      return versionsByGroup.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private final Consumer<Violation> violations;
  private final Map<Long, List<Observation>> observationsByGroup = new HashMap<>();
  private final Map<GroupVersion, Operation> writesByVersion = new HashMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();

  VersionChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  void checkOperations(List<Operation> operations) {
    for (Operation operation : operations) {
      Map<Long, Long> versionsByGroup = checkAtomicVisibility(operation);
      versionsByGroup.forEach(
          (group, version) ->
              observationsByGroup
                  .computeIfAbsent(group, _ -> new ArrayList<>())
                  .add(new Observation(operation, version)));
      switch (operation.type()) {
        case WRITE_GROUP ->
            versionsByGroup.forEach(
                (group, version) ->
                    writesByVersion.put(new GroupVersion(group, version), operation));
        case READ_SNAPSHOT -> snapshots.add(new Snapshot(operation, versionsByGroup));
        default -> checkRows(operation);
      }
    }
    observationsByGroup.forEach(this::checkRealTimeOrder);
    checkSnapshotTimes();
    checkSnapshotOrder();
  }

  /** Returns the highest version of each group in the rows of {@code operation}. */
  private Map<Long, Long> checkAtomicVisibility(Operation operation) {
    var versionsByGroup = new HashMap<Long, Long>();
    String problem = null;
    for (long[] row : operation.rows()) {
      for (int index = 2; index < row.length && row[0] >= 0; index++) {
        long otherVersion = versionsByGroup.getOrDefault(row[0], row[index]);
        versionsByGroup.put(row[0], Math.max(otherVersion, row[index]));
        if (otherVersion != row[index]) {
          problem = "versions %d and %d of group %d".formatted(otherVersion, row[index], row[0]);
        }
      }
    }
    if (problem != null) {
      reportViolation("partial transaction", operation, problem);
    }
    return versionsByGroup;
  }

  private void checkRows(Operation operation) {
    VersionRead read = getRead(operation);
    long[] positions = operation.rows().stream().mapToLong(row -> row[1]).toArray();
    boolean isCorrect = positions.length == read.rowCount;
    for (int index = 0; index < positions.length; index++) {
      isCorrect &=
          switch (read) {
            case SUM -> positions[index] == ROW_COUNT * (ROW_COUNT - 1L) / 2;
            case OFFSET_PAGE -> positions[index] == operation.arguments()[2] + index;
            case LISTING, SORTED_PAGE, PORTAL ->
                index == 0 || positions[index] > positions[index - 1];
            default -> true;
          };
    }
    if (!isCorrect) {
      reportViolation("wrong rows", operation, "positions " + Arrays.toString(positions));
    }
  }

  /** Once any row of a group has shown a version, all of its rows show at least that version. */
  private void checkRealTimeOrder(long group, List<Observation> observations) {
    Observation.pairWithPredecessors(
        observations,
        observations,
        (earlier, later) -> {
          boolean isWrite = later.operation().type() == OperationType.WRITE_GROUP;
          if (later.value() < earlier.value() + (isWrite ? 1 : 0)) {
            reportViolation(
                "stale version",
                later.operation(),
                "version %d of group %d after %s".formatted(later.value(), group, earlier));
          }
        });
  }

  /**
   * A snapshot is taken after its newest write has started, and before its first statement ends. It
   * contains every version that was observed before that write started.
   */
  private void checkSnapshotTimes() {
    var boundsByGroup = new HashMap<Long, List<Observation>>();
    for (Snapshot snapshot : snapshots) {
      Operation read = snapshot.read();
      long newestWriteNanos =
          snapshot.versionsByGroup().entrySet().stream()
              .map(entry -> writesByVersion.get(new GroupVersion(entry.getKey(), entry.getValue())))
              .mapToLong(write -> write == null ? 0 : write.startNanos())
              .max()
              .orElse(0);
      if (newestWriteNanos > read.arguments()[1]) {
        reportViolation(
            "late snapshot", read, "a write that started at " + newestWriteNanos + " ns");
      } else if (newestWriteNanos > read.startNanos()) {
        Operation delayedRead = read.withStartNanos(newestWriteNanos);
        snapshot
            .versionsByGroup()
            .forEach(
                (group, version) ->
                    boundsByGroup
                        .computeIfAbsent(group, _ -> new ArrayList<>())
                        .add(new Observation(delayedRead, version)));
      }
    }
    boundsByGroup.forEach(
        (group, bounds) ->
            Observation.pairWithPredecessors(
                observationsByGroup.getOrDefault(group, List.of()),
                bounds,
                (earlier, later) -> {
                  if (later.value() < earlier.value()) {
                    reportViolation(
                        "inconsistent snapshot",
                        later.operation(),
                        "a write that started after group %d had version %s, but version %d"
                            .formatted(group, earlier, later.value()));
                  }
                }));
  }

  /** Of any two snapshots, one contains all writes of the other. */
  private void checkSnapshotOrder() {
    snapshots.sort(Comparator.comparingLong(Snapshot::sumVersions));
    for (int index = 1; index < snapshots.size(); index++) {
      Snapshot earlier = snapshots.get(index - 1);
      Snapshot later = snapshots.get(index);
      if (earlier.versionsByGroup().entrySet().stream()
          .anyMatch(
              entry ->
                  later.versionsByGroup().getOrDefault(entry.getKey(), -1L) < entry.getValue())) {
        reportViolation(
            "unordered snapshots",
            later.read(),
            "%s, and %s has %s"
                .formatted(later.versionsByGroup(), earlier.read(), earlier.versionsByGroup()));
      }
    }
  }

  private static VersionRead getRead(Operation operation) {
    return VersionRead.ALL.get((int) operation.arguments()[1]);
  }

  private void reportViolation(String problem, Operation operation, String evidence) {
    Object source =
        operation.type() == OperationType.READ_VERSIONS ? getRead(operation) : operation.type();
    violations.accept(
        new Violation(
            Promise.P7_ISOLATION,
            "%s in %s: %s has %s".formatted(problem, source, operation, evidence)));
  }
}
