package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.BucketConstraint;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A statement and the buckets that it needs.
 *
 * @param parameterTypes the types of all parameters of the plan, to which {@code buckets} refers
 * @param usedParameters the zero-based indexes of the parameters in its text, or null if it takes
 *     the plan's parameters unchanged
 */
public record ShardQuery(
    ShardStatement statement,
    BucketConstraint buckets,
    int[] parameterTypes,
    @Nullable BitSet usedParameters) {

  /**
   * Returns the leading {@code parameters} that the statement declares, with NULL for unused ones.
   */
  public Parameters selectArguments(Parameters parameters) {
    if (usedParameters == null) {
      return parameters;
    }
    int count = statement.parameterTypes().length;
    short[] formats = new short[count];
    byte[][] values = new byte[count][];
    for (int index = usedParameters.nextSetBit(0);
        index >= 0;
        index = usedParameters.nextSetBit(index + 1)) {
      formats[index] = parameters.getFormat(index);
      values[index] = parameters.values()[index];
    }
    return new Parameters(formats, values, parameters.resultFormats());
  }
}
