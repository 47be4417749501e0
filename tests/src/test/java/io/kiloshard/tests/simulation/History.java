package io.kiloshard.tests.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the clients have sent and received. Each row is the list of the writes that have appended
 * their ID to it, so a read shows exactly which transactions it has seen. The checks are those of
 * promises P3, P5 and P7 in docs/guarantees.md.
 */
final class History {
  private static final long NEVER = Long.MAX_VALUE;

  /** The writes of one transaction. */
  static final class Write {
    final int id;

    /** Has a key once for each statement that writes it. */
    final List<String> keys = new ArrayList<>();

    long commitStartNanos = NEVER;
    long acknowledgedNanos = NEVER;
    boolean isRolledBack;

    /** When a client first had the acknowledgement, or a result with this write. */
    private long observedNanos = NEVER;

    private Write(int id) {
      this.id = id;
    }

    @Override
    public String toString() {
      return "write " + id + " of " + keys;
    }
  }

  /** The rows of one statement, or of all statements of a REPEATABLE READ transaction. */
  static final class Read {
    final String description;
    final long startNanos;

    /** The IDs in each row, except that of the reader's transaction. */
    final Map<String, List<Integer>> idsByKey = new TreeMap<>();

    long endNanos;

    /** Cleared for the statements that docs/isolation.md exempts from the order of commits. */
    boolean keepsCommitOrder = true;

    Read(String description, long startNanos) {
      this.description = description;
      this.startNanos = startNanos;
    }

    @Override
    public String toString() {
      return "%s from %,d to %,d ns".formatted(description, startNanos, endNanos);
    }
  }

  final List<String> violations = new ArrayList<>();
  final List<Read> reads = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();

  Write startWrite() {
    writes.add(new Write(writes.size()));
    return writes.getLast();
  }

  /** Returns a value that differs between two runs if any result or its time does. */
  int computeDigest() {
    return List.of(
            reads.stream().map(read -> List.of(read.endNanos, read.idsByKey)).toList(),
            writes.stream().map(write -> write.acknowledgedNanos).toList())
        .hashCode();
  }

  /** Adds the violations. {@code finalIdsByKey} has all rows after the last transaction's end. */
  void checkPromises(Map<String, List<Integer>> finalIdsByKey) {
    Map<Integer, List<String>> storedKeysById = listKeysById(finalIdsByKey);
    for (Write write : writes) {
      checkOutcome(write, storedKeysById.getOrDefault(write.id, List.of()));
      write.observedNanos = write.acknowledgedNanos;
    }
    var seenKeysByRead = new LinkedHashMap<Read, Map<Integer, List<String>>>();
    for (Read read : reads) {
      seenKeysByRead.put(read, listKeysById(read.idsByKey));
      for (int id : seenKeysByRead.get(read).keySet()) {
        writes.get(id).observedNanos = Math.min(writes.get(id).observedNanos, read.endNanos);
      }
      read.idsByKey.forEach(
          (key, ids) -> {
            if (Collections.indexOfSubList(finalIdsByKey.get(key), ids) != 0) {
              violations.add(
                  "P5: " + read + " returned a version of " + key + " that never committed");
            }
          });
    }
    seenKeysByRead.forEach(this::checkRead);
  }

  private void checkOutcome(Write write, List<String> storedKeys) {
    boolean isComplete = storedKeys.equals(write.keys.stream().sorted().toList());
    boolean isValid =
        write.acknowledgedNanos != NEVER
            ? isComplete
            : storedKeys.isEmpty() || isComplete && !write.isRolledBack;
    if (!isValid) {
      violations.add("P3: " + write + " is stored in " + storedKeys);
    }
  }

  private void checkRead(Read read, Map<Integer, List<String>> seenKeysById) {
    long lastCommitStartNanos =
        seenKeysById.keySet().stream()
            .mapToLong(id -> writes.get(id).commitStartNanos)
            .max()
            .orElse(0);
    for (Write write : writes) {
      List<String> expectedKeys =
          write.keys.stream().filter(read.idsByKey::containsKey).sorted().toList();
      List<String> seenKeys = seenKeysById.get(write.id);
      if (seenKeys != null) {
        if (!seenKeys.equals(expectedKeys)) {
          violations.add("P7: " + read + " saw only " + seenKeys + " of " + write);
        }
      } else if (!expectedKeys.isEmpty()) {
        if (write.observedNanos < read.startNanos) {
          violations.add("P7: " + read + " missed the earlier " + write);
        } else if (read.keepsCommitOrder && write.acknowledgedNanos < lastCommitStartNanos) {
          violations.add("P7: " + read + " saw a later commit without " + write);
        }
      }
    }
  }

  /** Each list of keys is sorted. */
  private static Map<Integer, List<String>> listKeysById(Map<String, List<Integer>> idsByKey) {
    return new TreeMap<>(idsByKey)
        .entrySet().stream()
            .flatMap(row -> row.getValue().stream().map(id -> Map.entry(id, row.getKey())))
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }
}
