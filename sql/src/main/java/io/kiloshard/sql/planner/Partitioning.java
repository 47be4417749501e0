package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.plan.ExchangeStage.Share;
import java.util.Map;
import java.util.Set;

/**
 * States that a step can run for each partition of some intermediate results separately. It reads
 * no distributed table in place.
 *
 * @param shares for each such result, by the index of its first parameter
 * @param sources those that the results replace
 * @param keyColumns rows with equal values in one of these lie in one partition
 * @param rescansInputs see {@link io.kiloshard.sql.plan.ExchangeStage#rescansInputs}
 */
record Partitioning(
    Map<Integer, Share> shares,
    Set<Source> sources,
    Set<SourceColumn> keyColumns,
    boolean rescansInputs) {

  static Partitioning of(Intermediate rows) {
    return new Partitioning(
        Map.of(rows.firstParameterIndex(), Share.PARTITIONS), Set.of(), Set.of(), false);
  }
}
