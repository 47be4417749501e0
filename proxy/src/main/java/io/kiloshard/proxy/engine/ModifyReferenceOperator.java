package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RepeatedCalls;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.ColumnArrays;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.RoutedCall;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.routing.SharedTransactions;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.TriggerGuard;
import io.kiloshard.sql.plan.ModifyReferenceNode;
import io.kiloshard.sql.plan.ReferenceWritePlan;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a {@link ModifyReferenceNode}. */
final class ModifyReferenceOperator implements Operator {
  private static final int VALUES_PER_STATEMENT = 30_000;
  private static final short[] ALL_BINARY = {Parameters.BINARY_FORMAT};

  private final Table table;

  private final ReferenceWritePlan plan;
  private final ShardStatement homeStatement;
  private final ShardStatement singleRowStatement;
  private final SharedTransactions.Runner<ShardCall, Result> sharedRunner = this::runSortedWrites;
  private final List<Integer> keyParameterIndexes;
  private final int visibleColumnCount;

  private final int maxBytes;

  ModifyReferenceOperator(ModifyReferenceNode node, int maxBytes) {
    this.maxBytes = maxBytes;
    table = node.table();
    keyParameterIndexes = node.keyParameterIndexes();
    plan = node.statements();
    homeStatement = node.homeStatement();
    visibleColumnCount = node.visibleColumnCount();
    singleRowStatement = createApplyStatement(1);
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    var call =
        new ShardCall(
            homeStatement,
            parameters.withBinaryColumns(
                visibleColumnCount,
                visibleColumnCount + plan.getColumnCount() + (plan.isInQuery() ? 1 : 0)));
    return tryShareTransaction(context, call)
        .thenCompose(
            shared ->
                shared.isPresent()
                    ? CompletableFuture.completedFuture(shared.get())
                    : context
                        .getGateway()
                        .runAtomically(
                            gateway ->
                                runWrites(gateway, List.of(call)).thenApply(List::getFirst)));
  }

  /** Two groups that lock their rows in one order cannot deadlock. */
  private CompletableFuture<List<Result>> runSortedWrites(
      ShardGateway gateway, List<ShardCall> calls) {
    List<Integer> order =
        IntStream.range(0, calls.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> hashRowKey(calls.get(index))))
            .toList();
    return runWrites(gateway, order.stream().map(calls::get).toList())
        .thenApply(
            sortedResults -> {
              var results = new ArrayList<>(sortedResults);
              for (int index = 0; index < order.size(); index++) {
                results.set(order.get(index), sortedResults.get(index));
              }
              return results;
            });
  }

  private int hashRowKey(ShardCall call) {
    int hash = 0;
    for (int index : keyParameterIndexes) {
      hash = 31 * hash + Arrays.hashCode(call.parameters().values()[index]);
    }
    return hash;
  }

  /** Runs the writes on the home copy in order, and then applies their rows to the others. */
  private CompletableFuture<List<Result>> runWrites(ShardGateway gateway, List<ShardCall> calls) {
    var homeReplies = new ArrayList<ShardResult>();
    var results = new ArrayList<Result>(calls.size());
    return ReferenceCopies.lockMembership(gateway, createCopyGateway(gateway), table)
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    RepeatedCalls.combineRuns(calls),
                    call ->
                        gateway
                            .scatterCall(BucketSet.of(Buckets.HOME_BUCKET), _ -> call)
                            .thenCompose(
                                replies -> {
                                  homeReplies.addAll(replies);
                                  return Results.collectRows(replies.getFirst().result(), maxBytes);
                                })
                            .thenAccept(
                                result -> results.addAll(RepeatedCalls.splitResult(result)))))
        .thenCompose(_ -> replicateResults(gateway, homeReplies.getFirst().shardId(), results))
        .thenApply(_ -> results.stream().map(this::keepVisibleColumns).toList());
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofLeaf(
        "Modify Reference Table",
        "Home Query: " + plan.getHomeSql(),
        "Copy Query: " + plan.formatApplySql(1));
  }

  private CompletableFuture<Optional<Result>> tryShareTransaction(
      QueryContext context, ShardCall call) {
    return context
        .getGateway()
        .findAutocommitSession()
        .filter(
            session ->
                !context.isSubstatement()
                    && !plan.isInQuery()
                    && table.canShareCommit()
                    && !plan.mayUseSequence()
                    && RoutedCall.isReplayable(homeStatement, session.getCatalog()))
        .map(
            session ->
                SharedTransactions.tryCommit(
                    session,
                    new SharedTransactions.Kind<>(
                        homeStatement, RoutedCall.ANY_SHARD, sharedRunner),
                    call,
                    1))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Returns the number of rows before the changed ones. */
  private int countQueryRows(Result result) {
    return !plan.isInQuery()
        ? 0
        : (int)
            result.rows().decodeRows().stream().filter(row -> row[row.length - 1][0] == 0).count();
  }

  private Result keepVisibleColumns(Result result) {
    if (plan.isInQuery()) {
      return Result.ofRows(
          RowBatchBuilder.keepColumns(
              result.rows().sliceRows(0, countQueryRows(result)), visibleColumnCount));
    }
    return new Result(
        visibleColumnCount == 0
            ? RowBatch.EMPTY
            : RowBatchBuilder.keepColumns(result.rows(), visibleColumnCount),
        result.commandTag(),
        null);
  }

  private CompletableFuture<Void> replicateResults(
      ShardGateway gateway, int homeShardId, List<Result> results) {
    List<List<byte[][]>> changes =
        results.stream()
            .map(
                result -> result.rows().decodeRows().stream().skip(countQueryRows(result)).toList())
            .toList();
    int maxRowCount = VALUES_PER_STATEMENT / plan.getColumnCount();
    ShardGateway copies = createCopyGateway(gateway);
    BiFunction<ShardCall, Integer, CompletableFuture<Void>> applier =
        (call, rowCount) ->
            ReferenceCopies.executeOnCopies(
                    copies,
                    gateway.getCatalog().shardIds().stream()
                        .filter(shardId -> shardId != homeShardId)
                        .toList(),
                    call)
                .thenAccept(replies -> checkRowCounts(rowCount, replies));
    List<ResultColumn> keyColumns =
        changes.stream().anyMatch(rows -> rows.size() > maxRowCount)
            ? plan.listUndividedKeyColumns()
            : List.of();
    if (!keyColumns.isEmpty()) {
      return Futures.runSequentially(
          changes, rows -> applier.apply(createArrayDeleteCall(keyColumns, rows), rows.size()));
    }
    List<ShardCall> calls =
        changes.stream()
            .flatMap(rows -> rows.stream().gather(Gatherers.windowFixed(maxRowCount)))
            .map(this::createApplyCall)
            .toList();
    return Futures.runSequentially(
        RepeatedCalls.combineRuns(calls),
        call ->
            applier.apply(call, call.statement().parameterTypes().length / plan.getColumnCount()));
  }

  private ShardCall createArrayDeleteCall(List<ResultColumn> keyColumns, List<byte[][]> rows) {
    var arrays = new ColumnArrays(ResultColumn.listElementTypes(keyColumns));
    arrays.appendRows(
        RowBatch.encodeRows(
            rows.stream()
                .map(
                    row ->
                        Arrays.copyOfRange(
                            row, visibleColumnCount, visibleColumnCount + keyColumns.size()))
                .toList()));
    short[] formats = new short[keyColumns.size()];
    Arrays.fill(formats, Parameters.BINARY_FORMAT);
    return new ShardCall(
        createCopyStatement(
            plan.formatArrayDeleteSql(keyColumns),
            keyColumns.stream().mapToInt(ResultColumn::getArrayType).toArray()),
        new Parameters(formats, arrays.drainArrays(), ALL_BINARY));
  }

  private static ShardGateway createCopyGateway(ShardGateway gateway) {
    return gateway.withSettings(Map.of("xmloption", "content", TriggerGuard.SETTING, "on"));
  }

  private ShardCall createApplyCall(List<byte[][]> rows) {
    byte[][] values =
        rows.stream()
            .flatMap(
                row ->
                    Arrays.stream(
                        row, visibleColumnCount, visibleColumnCount + plan.getColumnCount()))
            .toArray(byte[][]::new);
    short[] formats = new short[values.length];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          plan.isShippedInBinary(index % plan.getColumnCount())
              ? Parameters.BINARY_FORMAT
              : Parameters.TEXT_FORMAT;
    }
    return new ShardCall(
        rows.size() == 1 ? singleRowStatement : createApplyStatement(rows.size()),
        new Parameters(formats, values, ALL_BINARY));
  }

  private ShardStatement createApplyStatement(int rowCount) {
    return createCopyStatement(
        plan.formatApplySql(rowCount), new int[rowCount * plan.getColumnCount()]);
  }

  private ShardStatement createCopyStatement(String sql, int[] parameterTypes) {
    var statement = ShardStatement.ofTableWrite(table, sql, parameterTypes);
    Effects home = homeStatement.effects();
    Effects effects = statement.effects();
    if (!home.hasFlag(Effects.Flag.LOCKS_ESCROW_TABLES)
        || home.writtenTables() == null
        || effects.readTables() == null) {
      return statement;
    }
    // The agent waits only for the reservations of the tables that are read.
    List<TableName> readTables =
        Stream.concat(effects.readTables().stream(), home.writtenTables().stream())
            .distinct()
            .toList();
    return statement.withEffects(
        new Effects(readTables, effects.writtenTables(), effects.flags())
            .withFlags(Effects.Flag.LOCKS_ESCROW_TABLES));
  }

  private void checkRowCounts(int rowCount, List<Result> replies) {
    if (replies.stream()
        .flatMap(reply -> RepeatedCalls.splitResult(reply).stream())
        .anyMatch(result -> result.getAffectedRowCount() != rowCount)) {
      throw SqlException.unsupported(
          "the changed rows cannot be identified in every copy of reference table " + table.name(),
          "Leave the primary key unchanged, or change fewer rows at once.");
    }
  }
}
