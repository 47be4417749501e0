package io.kiloshard.core.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A repeated call runs one write several times in a transaction, with one request and one exchange
 * with PostgreSQL. Its parameters are those of all executions in order. Its result has the rows of
 * all executions, and their command tags separated by {@link #TAG_SEPARATOR}.
 */
public final class RepeatedCalls {
  public static final String TAG_SEPARATOR = ";";

  /** Keeps single-row writes below the row count that invalidates a whole table's cached pages. */
  private static final int MAX_EXECUTION_COUNT = WriteScope.MAX_LISTED_ROWS - 1;

  private static final int MAX_VALUE_COUNT = 30_000;

  private RepeatedCalls() {}

  /** Returns as few calls as possible that execute {@code calls} in order. */
  public static List<ShardCall> combineRuns(List<ShardCall> calls) {
    var combined = new ArrayList<ShardCall>();
    for (int index = 0; index < calls.size(); index += combined.getLast().executionCount()) {
      combined.add(combineCalls(calls.subList(index, findRunEnd(calls, index))));
    }
    return combined;
  }

  /** Returns the end index of the run from {@code startIndex} that one call can execute. */
  private static int findRunEnd(List<ShardCall> calls, int startIndex) {
    ShardCall first = calls.get(startIndex);
    int maxCount =
        first.statement().access() == ShardStatement.Access.READ
                || first.statement().effects().hasIncrements()
            ? 1
            : Math.min(
                MAX_EXECUTION_COUNT, MAX_VALUE_COUNT / (first.parameters().values().length + 1));
    int endIndex = startIndex + 1;
    while (endIndex < Math.min(calls.size(), startIndex + maxCount)
        && calls.get(endIndex).statement().equals(first.statement())
        && Arrays.equals(
            calls.get(endIndex).parameters().resultFormats(), first.parameters().resultFormats())) {
      endIndex++;
    }
    return endIndex;
  }

  private static ShardCall combineCalls(List<ShardCall> run) {
    ShardCall first = run.getFirst();
    if (run.size() == 1) {
      return first;
    }
    int valueCount = first.parameters().values().length;
    short[] formats = new short[run.size() * valueCount];
    byte[][] values = new byte[formats.length][];
    long keyHash = first.keyHash();
    int targetIndex = 0;
    for (ShardCall call : run) {
      keyHash = call.keyHash() == keyHash ? keyHash : ShardCall.ANY_KEY;
      for (int index = 0; index < valueCount; index++, targetIndex++) {
        formats[targetIndex] = call.parameters().getFormat(index);
        values[targetIndex] = call.parameters().values()[index];
      }
    }
    return new ShardCall(
        first.statement(),
        new Parameters(formats, values, first.parameters().resultFormats()),
        null,
        0,
        keyHash,
        false,
        run.size());
  }

  /**
   * Returns the parameters of one execution of {@code call}.
   *
   * @param extended those of {@code call}, followed by any that all executions share
   */
  public static Parameters selectParameters(
      ShardCall call, Parameters extended, int executionIndex) {
    int combinedCount = call.parameters().values().length;
    int ownCount = combinedCount / call.executionCount();
    short[] formats = new short[ownCount + extended.values().length - combinedCount];
    byte[][] values = new byte[formats.length][];
    for (int index = 0; index < formats.length; index++) {
      int sourceIndex =
          index < ownCount ? executionIndex * ownCount + index : combinedCount + index - ownCount;
      formats[index] = extended.getFormat(sourceIndex);
      values[index] = extended.values()[sourceIndex];
    }
    return new Parameters(formats, values, extended.resultFormats());
  }

  /** Returns the result of each execution. {@code result} must have no continuation. */
  public static List<Result> splitResult(Result result) {
    if (!result.commandTag().contains(TAG_SEPARATOR)) {
      return List.of(result);
    }
    var results = new ArrayList<Result>();
    RowBatch remaining = result.rows();
    for (String commandTag : result.commandTag().split(TAG_SEPARATOR, -1)) {
      Result execution = Result.ofCommand(commandTag);
      if (remaining.rowCount() > 0) {
        int rowCount = Math.toIntExact(execution.getAffectedRowCount());
        execution = new Result(remaining.sliceRows(0, rowCount), commandTag, null);
        remaining = remaining.sliceRows(rowCount, remaining.rowCount());
      }
      results.add(execution);
    }
    return results;
  }
}
