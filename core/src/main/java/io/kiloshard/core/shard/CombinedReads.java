package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TypeOids;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A combined read runs several executions of one query as a lateral join to a list of their
 * arguments, so that PostgreSQL starts its executor once. See journal/combined-reads.md.
 *
 * <p>Each list entry and each result row ends with the number of its execution, counted from 1. The
 * number is a text of one byte, which is the same in both formats.
 */
public final class CombinedReads {
  /** Evaluating more arguments costs as much as starting the executor. */
  public static final int MAX_PARAMETER_COUNT = 8;

  private static final int NUMBER_COLUMN_BYTES = Integer.BYTES + 1;
  private static final int COLUMN_COUNT_OFFSET = 1 + Integer.BYTES;

  private CombinedReads() {}

  /** Returns what replaces {@code $number} in {@link ShardStatement#lateralSql}. */
  public static String formatArgument(int number) {
    return "(kiloshard_arguments." + formatColumnName(number) + ")";
  }

  /** Creates the statement for up to {@code capacity} executions, which must be below 128. */
  public static ShardStatement createStatement(ShardStatement query, int capacity) {
    int width = query.parameterTypes().length + 1;
    int[] types = new int[capacity * width];
    var entries = new StringJoiner(", ");
    for (int start = 0; start < types.length; start += width) {
      System.arraycopy(query.parameterTypes(), 0, types, start, width - 1);
      types[start + width - 1] = TypeOids.TEXT;
      var entry = new StringJoiner(", ", "(", ")");
      for (int number = 1; number <= width; number++) {
        entry.add("$" + (start + number));
      }
      entries.add(entry.toString());
    }
    var names = new StringJoiner(", ");
    for (int number = 1; number <= width; number++) {
      names.add(formatColumnName(number));
    }
    // OFFSET keeps the query a separate plan, which runs to its end for one entry after another.
    // The inner condition makes it lateral even if the query uses no parameter.
    String sql =
        """
        SELECT kiloshard_rows.*, %1$s FROM (VALUES %2$s) kiloshard_arguments (%3$s),
        LATERAL (SELECT * FROM (%4$s
        ) kiloshard_query WHERE %1$s IS NOT NULL OFFSET 0) kiloshard_rows
        WHERE %1$s IS NOT NULL"""
            .formatted(formatArgument(width), entries, names, query.lateralSql());
    return ShardStatement.of(ShardStatement.Access.READ, sql, types).withEffects(query.effects());
  }

  /** The executions must have equal result formats. Unused entries are NULL. */
  public static Parameters combineParameters(List<Parameters> executions, int capacity) {
    int width = executions.getFirst().values().length + 1;
    short[] formats = new short[capacity * width];
    byte[][] values = new byte[formats.length][];
    for (int executionIndex = 0; executionIndex < executions.size(); executionIndex++) {
      Parameters execution = executions.get(executionIndex);
      int start = executionIndex * width;
      for (int index = 0; index < width - 1; index++) {
        formats[start + index] = execution.getFormat(index);
        values[start + index] = execution.values()[index];
      }
      values[start + width - 1] = new byte[] {(byte) (executionIndex + 1)};
    }
    short[] resultFormats = executions.getFirst().resultFormats();
    return new Parameters(
        formats,
        values,
        resultFormats.length > 1
            ? Arrays.copyOf(resultFormats, resultFormats.length + 1)
            : resultFormats);
  }

  /**
   * Returns the rows of each execution, without their last column. Returns null if the rows of an
   * execution are not consecutive, or a row has no valid execution number.
   */
  public static RowBatch @Nullable [] splitRows(RowBatch rows, int executionCount) {
    var results = new RowBatch[executionCount];
    Arrays.fill(results, RowBatch.EMPTY);
    ByteBuffer input = ByteBuffer.wrap(rows.data());
    ByteBuffer output = ByteBuffer.allocate(rows.length() - rows.rowCount() * NUMBER_COLUMN_BYTES);
    int start = rows.offset();
    int previousIndex = -1;
    while (output.hasRemaining()) {
      int end = rows.getRowEnd(start);
      int length = end - start - NUMBER_COLUMN_BYTES;
      int offset = output.position();
      output
          .put(rows.data(), start, length)
          .putInt(offset + 1, length - 1)
          .putShort(
              offset + COLUMN_COUNT_OFFSET,
              (short) (input.getShort(start + COLUMN_COUNT_OFFSET) - 1));
      int executionIndex = input.get(end - 1) - 1;
      if (executionIndex < 0
          || executionIndex >= executionCount
          || executionIndex != previousIndex && results[executionIndex].rowCount() > 0) {
        return null;
      }
      previousIndex = executionIndex;
      RowBatch earlier = results[executionIndex];
      results[executionIndex] =
          new RowBatch(
              output.array(),
              offset - earlier.length(),
              earlier.length() + length,
              earlier.rowCount() + 1);
      start = end;
    }
    return results;
  }

  private static String formatColumnName(int number) {
    return "kiloshard_argument_" + number;
  }
}
