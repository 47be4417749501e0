package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.ddl.TriggerGuard;
import io.kiloshard.sql.plan.ModifyReferenceNode;
import io.kiloshard.sql.plan.ReferenceWritePlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link ModifyReferenceNode}. */
final class ModifyReferenceOperator implements Operator {
  private static final int VALUES_PER_STATEMENT = 30_000;
  private static final short[] ALL_BINARY = {Parameters.BINARY_FORMAT};

  private final Table table;

  private final ReferenceWritePlan plan;
  private final ShardStatement homeStatement;
  private final int visibleColumnCount;

  private final int maxBytes;

  ModifyReferenceOperator(ModifyReferenceNode node, int maxBytes) {
    this.maxBytes = maxBytes;
    table = node.table();
    plan = node.statements();
    homeStatement = node.homeStatement();
    visibleColumnCount = node.visibleColumnCount();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    var call =
        new ShardCall(
            homeStatement,
            parameters.withBinaryColumns(
                visibleColumnCount, visibleColumnCount + plan.getColumnCount()));
    return context
        .getGateway()
        .runAtomically(
            gateway ->
                ReferenceCopies.lockMembership(gateway, table)
                    .thenCompose(
                        _ -> gateway.scatterCall(BucketSet.of(Buckets.HOME_BUCKET), _ -> call))
                    .thenCompose(replies -> replicateResult(gateway, replies.getFirst())));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofLeaf(
        "Modify Reference Table",
        "Home Query: " + plan.getHomeSql(),
        "Copy Query: " + plan.formatApplySql(1));
  }

  private CompletableFuture<Result> replicateResult(ShardGateway gateway, ShardResult home) {
    List<Integer> otherShardIds =
        gateway.getCatalog().shardIds().stream()
            .filter(shardId -> shardId != home.shardId())
            .toList();
    return Results.collectRows(home.result(), maxBytes)
        .thenCompose(
            result -> {
              List<byte[][]> rows = result.rows().decodeRows();
              RowBatch visibleRows =
                  visibleColumnCount == 0
                      ? RowBatch.EMPTY
                      : RowBatchBuilder.keepColumns(result.rows(), visibleColumnCount);
              return applyRows(gateway, otherShardIds, rows)
                  .thenApply(_ -> new Result(visibleRows, result.commandTag(), null));
            });
  }

  private CompletableFuture<Void> applyRows(
      ShardGateway gateway, List<Integer> shardIds, List<byte[][]> rows) {
    if (rows.isEmpty()) {
      return CompletableFuture.allOf();
    }
    int rowCount = Math.min(rows.size(), VALUES_PER_STATEMENT / plan.getColumnCount());
    byte[][] values =
        rows.stream()
            .limit(rowCount)
            .flatMap(row -> Arrays.stream(row, visibleColumnCount, row.length))
            .toArray(byte[][]::new);
    var statement =
        ShardStatement.ofTableWrite(table, plan.formatApplySql(rowCount), new int[values.length]);

    short[] formats = new short[values.length];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          plan.isShippedInBinary(index % plan.getColumnCount())
              ? Parameters.BINARY_FORMAT
              : Parameters.TEXT_FORMAT;
    }
    var call = new ShardCall(statement, new Parameters(formats, values, ALL_BINARY));
    return gateway
        .withSettings(Map.of("xmloption", "content", TriggerGuard.SETTING, "on"))
        .executeOnShards(shardIds, call)
        .thenCompose(
            results -> {
              if (results.stream().anyMatch(result -> result.getAffectedRowCount() != rowCount)) {
                throw SqlException.unsupported(
                    "the changed rows cannot be identified in every copy of reference table "
                        + table.name(),
                    "Change fewer rows at once.");
              }
              return applyRows(gateway, shardIds, rows.subList(rowCount, rows.size()));
            });
  }
}
