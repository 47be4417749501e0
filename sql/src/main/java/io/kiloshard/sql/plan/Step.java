package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.BucketConstraint;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a distributed plan. It runs on every owner of {@code buckets} if it has a bucket
 * filter, and otherwise on one shard.
 *
 * @param usedParameters the zero-based indexes of the parameters in its text; others are sent as
 *     NULL
 * @param merge null unless the step is a query that is scattered
 */
public record Step(
    ShardStatement statement,
    BitSet usedParameters,
    BucketConstraint buckets,
    @Nullable Merge merge) {
  public boolean isScatter() {
    return statement.filteredSql() != null;
  }

  /**
   * Returns the leading {@code parameters} that the statement declares, with NULL for unused ones.
   */
  public Parameters selectArguments(Parameters parameters) {
    int count = statement.parameterTypes().length;
    short[] formats = new short[count];
    byte[][] values = new byte[count][];
    for (int index = 0; index < count; index++) {
      formats[index] = parameters.getFormat(index);
      values[index] = usedParameters.get(index) ? parameters.values()[index] : null;
    }
    return new Parameters(formats, values, parameters.resultFormats());
  }

  public Step withMerge(Merge newMerge) {
    return new Step(statement, usedParameters, buckets, newMerge);
  }
}
