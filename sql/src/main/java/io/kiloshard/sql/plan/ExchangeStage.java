package io.kiloshard.sql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement of an {@link ExchangeNode}. It runs on each owner of its buckets if it has a bucket
 * filter, once for each range of partitions if it has a partitioned input, and otherwise once.
 *
 * @param range the stage's readers need no row beyond its end from any one execution
 * @param columns later stages receive each as an array parameter
 * @param firstParameterIndex the zero-based index of the first column's parameter
 * @param rescansInputs whether a correlated subquery may scan an input once for each row
 */
public record ExchangeStage(
    Variant variant,
    @Nullable KeyFilter keyFilter,
    LimitClause range,
    Distribution distribution,
    List<ResultColumn> columns,
    int firstParameterIndex,
    boolean rescansInputs) {

  /** How the stage's rows are divided into partitions. */
  public enum Distribution {
    /** By one more last column, which is a hash of the key. */
    HASH,
    ROUND_ROBIN,
    /** All rows are in one partition. */
    SINGLE,
    /** The proxy merges the rows. Each sorted execution has a partition of its own. */
    RESULT
  }

  /** Which rows of an earlier stage one execution reads. */
  public enum Share {
    ALL,
    PARTITIONS,
    /** Partitions, or any part of one. At most one input of a stage has this. */
    SLICES
  }

  /** An earlier stage that a statement reads. */
  public record Input(int stageIndex, Share share) {
    public boolean isPartitioned() {
      return share != Share.ALL;
    }
  }

  /** A statement, and the stages that it reads. */
  public record Variant(ShardQuery query, List<Input> inputs) {}

  /**
   * A variant that omits the rows without a join partner. It is used if the rows of the stage at
   * {@code partnerIndex} turn out to take at most {@code maxPartnerBytes}.
   */
  public record KeyFilter(Variant variant, int partnerIndex, long maxPartnerBytes) {}

  /** Tests whether some variant reads the stage at {@code stageIndex}. */
  public boolean readsStage(int stageIndex) {
    return (keyFilter == null ? variant : keyFilter.variant())
        .inputs().stream().anyMatch(input -> input.stageIndex() == stageIndex);
  }
}
