package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.util.List;
import java.util.Optional;

/**
 * A client's statement as the calls that run it, none of which depends on another's result.
 *
 * @param calls one, or one for each row of an INSERT
 */
public record RoutedStatement(List<RoutedCall> calls) {
  /** Returns the statement if it can be part of a {@link StatementGroup}. */
  public static Optional<RoutedStatement> createIfGroupable(
      List<RoutedCall> calls, Catalog catalog) {
    for (RoutedCall call : calls) {
      if (!call.isGroupable(catalog)) {
        return Optional.empty();
      }
    }
    return Optional.of(new RoutedStatement(calls));
  }

  /** Returns the size of the parameter values. */
  public long countInputBytes() {
    long byteCount = 0;
    for (RoutedCall routed : calls) {
      for (byte[] value : routed.call().parameters().values()) {
        byteCount += value == null ? 0 : value.length;
      }
    }
    return byteCount;
  }

  ShardStatement getFirstStatement() {
    return calls.getFirst().call().statement();
  }

  static Result combineResults(List<Result> callResults) {
    if (callResults.size() == 1) {
      return callResults.getFirst();
    }
    var rows = new RowBatchBuilder();
    long rowCount = 0;
    for (Result result : callResults) {
      rows.appendBatch(result.rows());
      rowCount += result.getAffectedRowCount();
    }
    return new Result(rows.build(), "INSERT 0 " + rowCount, null);
  }
}
