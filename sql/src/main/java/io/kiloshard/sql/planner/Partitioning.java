package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import java.util.Set;

/**
 * States that a step can run for each partition of some intermediate results separately. It reads
 * no distributed table in place.
 *
 * @param inputIds the index of the first parameter of each such result
 * @param sources those that the results replace
 * @param keyColumns rows with equal values in one of these lie in one partition
 * @param rescansInputs see {@link io.kiloshard.sql.plan.ExchangeStage#rescansInputs}
 */
record Partitioning(
    Set<Integer> inputIds,
    Set<Source> sources,
    Set<SourceColumn> keyColumns,
    boolean rescansInputs) {

  static Partitioning of(Intermediate rows) {
    return new Partitioning(Set.of(rows.firstParameterIndex()), Set.of(), Set.of(), false);
  }
}
