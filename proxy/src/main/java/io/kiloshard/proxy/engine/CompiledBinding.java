package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.value.ColumnArrays;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** A {@link Binding} with its operators. */
record CompiledBinding(Binding node, Operator input, @Nullable Operator combiner) {
  /** An empty value is no valid array, so buckets that depend on it are an upper bound. */
  private static final byte[] UNKNOWN_ARRAY = {};

  static boolean hasUnknownRows(Parameters parameters) {
    return Arrays.asList(parameters.values()).contains(UNKNOWN_ARRAY);
  }

  static Parameters appendUnknownArray(Parameters parameters) {
    return parameters.appendValue(Parameters.BINARY_FORMAT, UNKNOWN_ARRAY);
  }

  short[] getResultFormats() {
    return ResultColumn.listFormats(node.columns());
  }

  ColumnArrays createArrays() {
    return new ColumnArrays(ResultColumn.listElementTypes(node.columns()));
  }

  /** Returns {@code parameters} with this result in {@code rows}, which becomes empty. */
  Parameters bindRows(Parameters parameters, ColumnArrays rows) {
    return bindArrays(parameters, rows.drainArrays());
  }

  /** Returns the parameters with which EXPLAIN describes the later steps. */
  Parameters bindUnknownRows(Parameters parameters) {
    return bindArrays(
        parameters,
        Collections.nCopies(node.columns().size(), UNKNOWN_ARRAY).toArray(byte[][]::new));
  }

  Explanation explainWithInput(Explanation rows) {
    int first = node.firstParameterIndex();
    int count = node.columns().size();
    return Explanation.ofParent(
        node.role().getLabel()
            + (count == 0 ? "" : " ($%d to $%d)".formatted(first + 1, first + count)),
        rows);
  }

  private Parameters bindArrays(Parameters parameters, byte[][] arrays) {
    int first = node.firstParameterIndex();
    int oldCount = parameters.values().length;
    byte[][] values = Arrays.copyOf(parameters.values(), Math.max(oldCount, first + arrays.length));
    System.arraycopy(arrays, 0, values, first, arrays.length);
    short[] formats = new short[values.length];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          index < Math.min(first, oldCount)
              ? parameters.getFormat(index)
              : Parameters.BINARY_FORMAT;
    }
    return new Parameters(formats, values, parameters.resultFormats());
  }
}
