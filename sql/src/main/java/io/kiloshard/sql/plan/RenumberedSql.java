package io.kiloshard.sql.plan;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import java.util.Arrays;

/**
 * SQL that uses some of another statement's parameters, numbered from 1 without gaps.
 *
 * @param sourceIndexes for each parameter, its zero-based index in the other statement
 */
public record RenumberedSql(String sql, int[] sourceIndexes) {
  /** The protocol counts parameters in 16 bits. */
  public static final int MAX_PARAMETER_COUNT = 65_535;

  public RenumberedSql {
    if (sourceIndexes.length > MAX_PARAMETER_COUNT) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "one shard's rows need more than "
                  + MAX_PARAMETER_COUNT
                  + " parameters, generated values included")
          .withHint("Insert fewer rows per statement, or use COPY.");
    }
  }

  public int[] selectTypes(int[] sourceTypes) {
    return Arrays.stream(sourceIndexes).map(index -> sourceTypes[index]).toArray();
  }

  public Parameters selectParameters(Parameters source) {
    short[] formats = new short[sourceIndexes.length];
    byte[][] values = new byte[sourceIndexes.length][];
    for (int index = 0; index < sourceIndexes.length; index++) {
      formats[index] = source.getFormat(sourceIndexes[index]);
      values[index] = source.values()[sourceIndexes[index]];
    }
    return new Parameters(formats, values, source.resultFormats());
  }
}
