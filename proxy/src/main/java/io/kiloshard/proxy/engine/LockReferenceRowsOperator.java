package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.LockReferenceRowsNode.RowLock;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LockReferenceRowsNode}. */
record LockReferenceRowsOperator(
    List<RowLock> locks, int visibleCount, Operator input, @Nullable Operator probe, int maxBytes)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    Parameters arguments = parameters.withBinaryColumns(visibleCount, visibleCount + locks.size());
    List<Set<String>> lockedKeys = locks.stream().<Set<String>>map(_ -> new HashSet<>()).toList();
    if (probe != null && !context.getGateway().hasSingleSnapshot()) {
      // Validation can reject the input, which follows the locks.
      context.getGateway().makeWritesUndoable();
    }
    return SubstatementContext.runAtomically(
        context,
        transaction ->
            Futures.runSequentially(
                    locks,
                    lock ->
                        ReferenceCopies.lockMembership(
                            transaction.getGateway(), transaction.getGateway(), lock.table()))
                .thenCompose(
                    _ ->
                        probe == null
                            ? completedFuture(List.<byte[][]>of())
                            : readAndLockRows(probe, transaction, arguments, lockedKeys)
                                .thenApply(
                                    rows -> {
                                      transaction.getGateway().forgetReads();
                                      return rows;
                                    }))
                .thenCompose(_ -> readAndLockRows(input, transaction, arguments, lockedKeys))
                .thenApply(
                    rows ->
                        Result.ofRows(
                            RowBatch.encodeRows(
                                rows.stream()
                                    .filter(
                                        row ->
                                            IntStream.range(0, locks.size())
                                                .allMatch(
                                                    index ->
                                                        lockedKeys
                                                            .get(index)
                                                            .contains(getKey(row, index))))
                                    .map(row -> Arrays.copyOf(row, visibleCount))
                                    .toList()))));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation(
        "Lock Reference Rows",
        locks.stream().map(lock -> "Copy Query: " + lock.copyStatement().sql()).toList(),
        Stream.of(probe, input)
            .filter(Objects::nonNull)
            .map(operator -> operator.explain(context, parameters))
            .toList());
  }

  private CompletableFuture<List<byte[][]>> readAndLockRows(
      Operator query, QueryContext context, Parameters parameters, List<Set<String>> lockedKeys) {
    return query
        .execute(context, parameters)
        .thenCompose(result -> Results.collectRows(result, maxBytes))
        .thenCompose(
            result -> {
              List<byte[][]> rows = result.rows().decodeRows();
              return Futures.runSequentially(
                      IntStream.range(0, locks.size()).boxed().toList(),
                      index ->
                          lockKeys(
                                  context.getGateway(),
                                  locks.get(index),
                                  rows.stream()
                                      .map(row -> getKey(row, index))
                                      .filter(key -> !lockedKeys.get(index).contains(key))
                                      .distinct()
                                      .toList())
                              .thenAccept(lockedKeys.get(index)::addAll))
                  .thenApply(_ -> rows);
            });
  }

  /**
   * Returns the keys that it has locked. The home copy decides the order of lockers and writers.
   */
  private CompletableFuture<List<String>> lockKeys(
      ShardGateway gateway, RowLock lock, List<String> keys) {
    CompletableFuture<List<String>> homeKeys =
        keys.isEmpty() || probe == null
            ? completedFuture(keys)
            : gateway
                .execute(Buckets.HOME_BUCKET, createCall(lock.homeStatement(), keys))
                .thenCompose(result -> Results.collectRows(result, maxBytes))
                .thenApply(
                    result ->
                        result.rows().decodeRows().stream()
                            .map(row -> new String(row[0], UTF_8))
                            .toList());
    return homeKeys.thenCompose(
        locked ->
            locked.isEmpty()
                ? completedFuture(locked)
                : gateway
                    .executeOnShards(
                        gateway.getCatalog().shardIds(), createCall(lock.copyStatement(), locked))
                    .thenApply(_ -> locked));
  }

  private static ShardCall createCall(ShardStatement statement, List<String> keys) {
    return new ShardCall(statement, Parameters.ofText("[" + String.join(",", keys) + "]"));
  }

  private String getKey(byte[][] row, int lockIndex) {
    return new String(row[visibleCount + lockIndex], UTF_8);
  }
}
