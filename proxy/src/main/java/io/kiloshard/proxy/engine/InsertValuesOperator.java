package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.routing.StatementGroup;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.InsertValuesNode;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.ValuesPlan;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs an {@link InsertValuesNode}. */
public final class InsertValuesOperator implements Operator {

  private final QueryEngine engine;
  private final InsertValuesNode node;
  private final ValuesPlan plan;
  private final Invalidation invalidation;
  private final List<PlannedQuery> cellQueries;
  private final DeferredOperator withEvaluatedKeys;
  private final @Nullable RowRouter router;

  /** See {@link #divertRows}. */
  private final Map<Integer, Integer> divertedBuckets;

  /** The statement for all rows, once an execution has had them in one bucket. */
  private volatile @Nullable WholeInsert wholeInsert;

  private volatile @Nullable RowInserts rowInserts;

  private record WholeInsert(RenumberedSql text, ShardStatement statement) {}

  InsertValuesOperator(QueryEngine engine, InsertValuesNode node, List<PlannedQuery> cellQueries) {
    this(engine, node, cellQueries, Map.of());
  }

  private InsertValuesOperator(
      QueryEngine engine,
      InsertValuesNode node,
      List<PlannedQuery> cellQueries,
      Map<Integer, Integer> divertedBuckets) {
    this.divertedBuckets = divertedBuckets;
    this.engine = engine;
    this.node = node;
    this.cellQueries = cellQueries;
    plan = node.values();
    invalidation = node.invalidation();
    withEvaluatedKeys = new DeferredOperator(engine, node.withEvaluatedKeys());
    router = node.table().isDistributed() ? new RowRouter(node.table()) : null;
  }

  /**
   * Returns an operator that sends rows of {@code insert} to the buckets in {@code bucketsByRow},
   * whatever their shard keys. The caller must roll back if ON CONFLICT does not keep one from
   * being inserted there.
   */
  public static Operator divertRows(Operator insert, Map<Integer, Integer> bucketsByRow) {
    if (!(insert instanceof InsertValuesOperator values)) {
      throw SqlException.unsupported(
          "a locking clause in an upsert is not supported when its row conflicts with one of another shard key",
          "Lock the rows in a separate statement.");
    }
    return new InsertValuesOperator(values.engine, values.node, values.cellQueries, bucketsByRow);
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {

    return createArguments(context, parameters)
        .thenCompose(arguments -> evaluateAndInsert(context, arguments));
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return RowInserts.isSplittable(node)
        ? createArguments(context, parameters)
            .thenApply(
                arguments -> {
                  int[] buckets = findBuckets(arguments);
                  return buckets == null
                      ? Optional.empty()
                      : routeRows(context, arguments, buckets);
                })
        : NOT_ROUTED;
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation(
        "Insert (rows=%s, generated IDs=%s, evaluated values=%s)"
            .formatted(plan.rows().size(), plan.generatedIdCount(), plan.evaluatedCells().size()),
        List.of("Shard Query: " + plan.renderInsert(plan.rows().subList(0, 1)).sql()),
        cellQueries.stream().map(query -> query.root().explain(context, parameters)).toList());
  }

  private CompletableFuture<Result> evaluateAndInsert(
      QueryContext context, InsertArguments arguments) {
    if (cellQueries.isEmpty()) {
      return insertRows(context, arguments);
    }
    Effects effects = invalidation.effects();
    if (!effects.hasFlag(Effects.Flag.SCANS_ROWS) && !effects.hasFlag(Effects.Flag.UNBATCHABLE)) {
      return evaluateCells(context, arguments).thenCompose(_ -> insertRows(context, arguments));
    }
    // A subquery or a function can write or lock rows, and must then commit with the INSERT.
    if (effects.writtenTables() == null && !context.getGateway().hasSingleSnapshot()) {
      context.getGateway().makeWritesUndoable();
    }
    return SubstatementContext.runAtomically(
        context,
        transaction ->
            evaluateCells(transaction, arguments)
                .thenCompose(
                    _ ->
                        insertRows(
                            transaction.getGateway().hasWritten() ? transaction : context,
                            arguments)));
  }

  private CompletableFuture<Void> evaluateCells(QueryContext context, InsertArguments arguments) {
    QueryContext cellContext = SubstatementContext.createContext(context, context.getGateway());
    Parameters parameters = arguments.parameters().withResultFormats(Parameters.BINARY_FORMAT);
    var nextIndex = new AtomicInteger(arguments.types().length - plan.evaluatedCells().size());
    return Futures.runSequentially(
        cellQueries,
        query ->
            query
                .execute(cellContext, parameters)
                .thenCompose(engine::collectRows)
                .thenAccept(
                    result -> {
                      if (result.rows().rowCount() != 1) {
                        throw ValuesPlan.createCellError();
                      }
                      List<Description.Field> fields = requireNonNull(query.description().fields());
                      byte[][] values = result.rows().decodeRows().getFirst();
                      for (int index = 0; index < values.length; index++) {
                        arguments.setValue(
                            nextIndex.getAndIncrement(),
                            fields.get(index).typeOid(),
                            values[index]);
                      }
                    }));
  }

  private CompletableFuture<Result> insertRows(QueryContext context, InsertArguments arguments) {
    int[] buckets = findBuckets(arguments);
    if (buckets == null) {
      return withEvaluatedKeys
          .loadOperator(context)
          .thenApply(
              operator ->
                  divertedBuckets.isEmpty() ? operator : divertRows(operator, divertedBuckets))
          .thenCompose(operator -> operator.execute(context, arguments.parameters()));
    }
    divertedBuckets.forEach((rowIndex, bucket) -> buckets[rowIndex] = bucket);
    if (buckets.length == 1 || Arrays.stream(buckets).allMatch(bucket -> bucket == buckets[0])) {
      ShardCall call = createWholeCall(arguments);
      return context
          .getGateway()
          .execute(
              buckets[0],
              call.withRouting(
                  divertedBuckets.isEmpty() ? call.keyHash() : ShardCall.ANY_KEY,
                  plan.evaluatedCells().isEmpty() && !context.isSubstatement()));
    }
    WriteReach.checkTransitionTables(
        context.getGateway().getCatalog(), node.table(), WriteRules.Event.INSERT);
    if (plan.updatesOnConflict()) {
      WriteReach.checkTransitionTables(
          context.getGateway().getCatalog(), node.table(), WriteRules.Event.UPDATE);
    }
    return tryShareTransaction(context, arguments, buckets)
        .thenCompose(
            shared ->
                shared.isCommitted()
                    ? CompletableFuture.completedFuture(shared.results().getFirst())
                    : context
                        .getGateway()
                        .runAtomically(gateway -> scatterRows(gateway, arguments, buckets)));
  }

  private CompletableFuture<InsertArguments> createArguments(
      QueryContext context, Parameters parameters) {
    int[] types = node.parameterTypes();
    var arguments =
        InsertArguments.extendParameters(
            types, parameters, plan.generatedIdCount() + plan.evaluatedCells().size());
    if (plan.generatedIdCount() == 0) {
      return CompletableFuture.completedFuture(arguments);
    }
    return context
        .allocateIds(plan.generatedIdCount(), 0)
        .thenApply(
            ids -> {
              arguments.setIds(types.length, ids);
              return arguments;
            });
  }

  /** Returns null if only a shard can interpret some row's key. */
  private int @Nullable [] findBuckets(InsertArguments arguments) {
    int[] buckets = new int[plan.rows().size()];
    for (int index = 0; index < buckets.length; index++) {
      buckets[index] = arguments.routeRow(plan.rows().get(index), router);
      if (buckets[index] == ShardKeys.UNKNOWN) {
        return null;
      }
    }
    return buckets;
  }

  private CompletableFuture<StatementGroup.Outcome> tryShareTransaction(
      QueryContext context, InsertArguments arguments, int[] buckets) {
    return context
        .getGateway()
        .findAutocommitSession()
        .filter(_ -> !context.isSubstatement() && RowInserts.isSplittable(node))
        .flatMap(
            session ->
                routeRows(context, arguments, buckets)
                    .map(statement -> new StatementGroup(session, List.of(statement)).tryCommit()))
        .orElseGet(() -> CompletableFuture.completedFuture(StatementGroup.Outcome.NONE));
  }

  private Optional<RoutedStatement> routeRows(
      QueryContext context, InsertArguments arguments, int[] buckets) {
    RowInserts inserts = rowInserts;
    if (inserts == null) {
      inserts = new RowInserts(node, arguments.types());
      rowInserts = inserts;
    }
    long[] keyHashes = new long[buckets.length];
    Arrays.setAll(keyHashes, index -> findKeyHash(arguments, plan.rows().get(index)));
    return inserts.routeRows(arguments, buckets, keyHashes, context.getGateway().getCatalog());
  }

  private ShardCall createWholeCall(InsertArguments arguments) {
    WholeInsert whole = wholeInsert;
    if (whole == null) {
      RenumberedSql text = plan.renderInsert(plan.rows());
      Access access = node.table().canShareCommit() ? Access.BATCHED_WRITE : Access.WRITE;
      whole = new WholeInsert(text, invalidation.createStatement(access, text, arguments.types()));
      wholeInsert = whole;
    }
    return invalidation
        .createCall(whole.statement(), whole.text().selectParameters(arguments.parameters()))
        .withRouting(
            plan.rows().size() > 1
                ? ShardCall.ANY_KEY
                : findKeyHash(arguments, plan.rows().getFirst()),
            false);
  }

  /** An explicit ID can conflict with a row of another key. */
  private long findKeyHash(InsertArguments arguments, ValuesPlan.Row row) {
    KeyValue key = row.key();
    if (router == null || key == null || row.explicitId() != null || !node.touchesOnlyOwnKey()) {
      return ShardCall.ANY_KEY;
    }
    var resolver = new BucketResolver(arguments.types(), arguments.parameters());
    return router.findKeyHash(
        resolver.getType(key), resolver.isBinary(key), requireNonNull(resolver.getBytes(key)));
  }

  private CompletableFuture<Result> scatterRows(
      ShardGateway gateway, InsertArguments arguments, int[] buckets) {
    var rows = new RowsByBucket(buckets);
    Function<BucketSet, ShardCall> callFactory =
        share ->
            createShareCall(
                arguments, Arrays.stream(rows.findRows(share)).mapToObj(plan.rows()::get).toList());
    // Clients sort the rows of an upsert to prevent deadlocks. A subquery needs one snapshot,
    // though.
    boolean locksInOrder =
        plan.hasConflictClause() && !invalidation.effects().hasFlag(Effects.Flag.SCANS_ROWS);
    return (locksInOrder
            ? gateway.scatterInOrder(rows.getBuckets(), callFactory)
            : gateway.scatterCall(rows.getBuckets(), callFactory))
        .thenCompose(replies -> collectInValuesOrder(replies, rows));
  }

  private ShardCall createShareCall(InsertArguments arguments, List<ValuesPlan.Row> rows) {
    Invalidation shareInvalidation = invalidation;
    Parameters parameters = arguments.parameters();
    RenumberedSql text;
    if (plan.hasNumberedRows()) {
      int columnCount = node.returnedColumnCount();
      shareInvalidation = invalidation.addVisibleColumn();
      parameters = parameters.withBinaryColumns(columnCount, columnCount + 1);
      text = plan.renderNumberedInsert(rows);
    } else {
      text = plan.renderInsert(rows);
    }
    return shareInvalidation.createCall(
        shareInvalidation.createStatement(Access.WRITE, text, arguments.types()),
        text.selectParameters(parameters));
  }

  /** ORMs match the rows of RETURNING to their objects by position. */
  private CompletableFuture<Result> collectInValuesOrder(
      List<ShardResult> replies, RowsByBucket rows) {
    var orderedRows = new RowBatch[plan.rows().size()];
    List<Result> shares =
        replies.stream()
            .map(
                reply -> recordRows(reply.result(), rows.findRows(reply.buckets()), 0, orderedRows))
            .toList();
    return engine
        .collectRows(Results.concatenate(shares))
        .thenApply(
            result -> {
              var output = new RowBatchBuilder(result.rows().length());
              Arrays.stream(orderedRows)
                  .filter(Objects::nonNull)
                  .forEach(
                      row ->
                          output.appendRow(row.data(), row.offset(), node.returnedColumnCount()));
              return new Result(output.build(), result.commandTag(), null);
            });
  }

  /**
   * Returns {@code batch}, whose rows and further batches are also stored in {@code orderedRows}.
   *
   * @param rowIndexes the index in VALUES of each row that the batch's shard has received
   * @param earlierCount the number of rows in that shard's earlier batches
   */
  private Result recordRows(
      Result batch, int[] rowIndexes, int earlierCount, RowBatch[] orderedRows) {
    RowBatch remaining = batch.rows();
    int endCount = earlierCount + remaining.rowCount();
    for (int count = earlierCount; count < endCount; count++) {
      RowBatch row = remaining.sliceRows(0, 1);
      int number =
          plan.hasNumberedRows()
              ? ByteBuffer.wrap(row.decodeRows().getFirst()[node.returnedColumnCount()]).getInt()
              : count;
      orderedRows[rowIndexes[number]] = row;
      remaining = remaining.sliceRows(1, remaining.rowCount());
    }
    return new Result(
        batch.rows(),
        batch.commandTag(),
        Results.mapContinuation(
            batch.continuation(),
            next ->
                CompletableFuture.completedFuture(
                    recordRows(next, rowIndexes, endCount, orderedRows))));
  }
}
