package io.kiloshard.bench.verify;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A value that an operation returned from a source whose values only increase. */
record Observation(Operation operation, long value) {
  /**
   * Calls {@code consumer} with (predecessor, observation) for each observation. The predecessor is
   * the highest of {@code candidates} whose operation ended before that of the observation started.
   */
  static void pairWithPredecessors(
      List<Observation> candidates,
      List<Observation> observations,
      BiConsumer<Observation, Observation> consumer) {
    var maximumByEndNanos = new TreeMap<Long, Observation>();
    candidates.stream()
        .sorted(Comparator.comparingLong(candidate -> candidate.operation.endNanos()))
        .forEachOrdered(
            candidate -> {
              if (maximumByEndNanos.isEmpty()
                  || candidate.value > maximumByEndNanos.lastEntry().getValue().value) {
                maximumByEndNanos.put(candidate.operation.endNanos(), candidate);
              }
            });
    for (Observation observation : observations) {
      var predecessor = maximumByEndNanos.lowerEntry(observation.operation.startNanos());
      if (predecessor != null) {
        consumer.accept(predecessor.getValue(), observation);
      }
    }
  }

  @Override
  public String toString() {
    return value + " from " + operation;
  }
}
