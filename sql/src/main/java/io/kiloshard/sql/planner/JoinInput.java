package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table or an uncorrelated subquery that a step receives as an intermediate result.
 *
 * @param source null for a subquery outside FROM
 * @param subquery null for a table
 */
record JoinInput(@Nullable Source source, @Nullable Block subquery) {
  /** Returns what a step for {@code block} with {@code anchor} cannot read in place. */
  static List<JoinInput> listInputs(Block block, Anchor anchor) {
    var inputs = new ArrayList<JoinInput>();
    for (Source source : block.getSources()) {
      Block subquery = source.getSubquery();
      if (subquery != null) {
        addSubquery(inputs, new JoinInput(source, subquery), subquery, anchor);
      } else if (isMovable(source) && !(source.isDistributed() && anchor.coversSource(source))) {
        inputs.add(new JoinInput(source, null));
      }
    }
    for (Block.Nested nested : block.getNestedBlocks()) {
      addSubquery(inputs, new JoinInput(null, nested.block()), nested.block(), anchor);
    }
    return inputs;
  }

  private static void addSubquery(
      List<JoinInput> inputs, JoinInput input, Block subquery, Anchor anchor) {
    List<Source> sources = subquery.getSubtreeSources();
    if (subquery.hasTrait(Trait.CORRELATED)
        || sources.stream()
            .anyMatch(source -> source.isDistributed() && anchor.coversSource(source))) {
      inputs.addAll(listInputs(subquery, anchor));
    } else if (sources.stream().anyMatch(JoinInput::isMovable)) {
      inputs.add(input);
    }
  }

  private static boolean isMovable(Source source) {
    return source.isDistributed() || source.isHome() && source.getTable() != null;
  }

  /** Tests whether this use is the only reader of its rows, and their columns are known. */
  boolean isDivisible() {
    return subquery == null
        || !subquery.isEvaluatedOnce()
            && !subquery.hasTrait(Trait.UNKNOWN_OUTPUTS)
            && !subquery.getOutputs().isEmpty();
  }

  /** Returns the index in this input's intermediate result of a column of its source, or -1. */
  int findColumnIndex(SourceColumn column) {
    Source from = Objects.requireNonNull(source);
    return (subquery == null ? from.getReferencedColumns() : from.getColumns()).indexOf(column);
  }
}
