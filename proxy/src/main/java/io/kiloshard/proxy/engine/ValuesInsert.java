package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.plan.ValuesPlan;
import io.kiloshard.sql.planner.ValuesPlanner;
import io.kiloshard.sql.syntax.Insert;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs INSERT ... VALUES: generates IDs, and sends each row to its bucket's owner. Thread-safe. */
public final class ValuesInsert implements PreparedQuery {
  /** Sends an INSERT whose rows are all in one bucket. */
  public interface Sender {
    CompletableFuture<Result> sendRows(InsertArguments arguments, int bucket, ShardCall call);
  }

  /** Below PostgreSQL's limit of 1,664 entries in a select list. */
  private static final int CELLS_PER_QUERY = 1_000;

  private static final SqlTemplate NO_SUFFIX = new SqlTemplate("");

  private final QueryEngine engine;
  private final Analysis analysis;
  private final Invalidation invalidation;
  private final Insert insert;
  private final Table table;
  private final Description description;
  private final ValuesPlan plan;
  private final boolean touchesOnlyOwnKey;
  private final @Nullable RowRouter router;

  /** The statement for all rows, once an execution has had them in one bucket. */
  private volatile @Nullable WholeInsert wholeInsert;

  private record WholeInsert(RenumberedSql text, ShardStatement statement) {}

  ValuesInsert(
      QueryEngine engine,
      Analysis analysis,
      Table table,
      Description description,
      boolean evaluatesAllKeys) {
    this.engine = engine;
    this.analysis = analysis;
    insert = (Insert) analysis.root().getStatement();
    invalidation = Invalidation.planInvalidation(analysis, description);
    this.table = table;
    this.description = description;
    plan =
        ValuesPlanner.planValues(
            analysis.sql(), insert, table, description.parameterTypes().length, evaluatesAllKeys);
    touchesOnlyOwnKey =
        table.kind() == Table.Kind.SHARDED
            && !new EffectAnalyzer(analysis).crossesShardKeys()
            && analysis.root().getSubtreeSources().size() == 1;
    router = table.isDistributed() ? new RowRouter(table) : null;
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return execute(
        context,
        parameters,
        (_, bucket, call) ->
            context
                .getGateway()
                .execute(
                    bucket,
                    call.withRouting(
                        call.keyHash(),
                        plan.evaluatedCells().isEmpty() && !context.isSubstatement())));
  }

  public CompletableFuture<Result> execute(
      QueryContext context, Parameters parameters, Sender sender) {
    int[] types = description.parameterTypes();
    var arguments =
        InsertArguments.extendParameters(
            types, parameters, plan.generatedIdCount() + plan.evaluatedCells().size());
    if (plan.generatedIdCount() == 0) {
      return evaluateAndInsert(context, arguments, sender, 0);
    }
    return context
        .allocateIds(plan.generatedIdCount())
        .thenCompose(
            ids -> {
              arguments.setIds(types.length, ids);
              return evaluateAndInsert(context, arguments, sender, 0);
            });
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return completedFuture(
        List.of(
            "Routed Insert (rows=%s, generated IDs=%s, evaluated values=%s)"
                .formatted(
                    plan.rows().size(), plan.generatedIdCount(), plan.evaluatedCells().size()),
            "  Shard Query: " + plan.renderInsert(plan.rows().subList(0, 1)).sql()));
  }

  /**
   * Returns the parameter that is the only value that the statement can store in a column, or -1.
   */
  public int findOnlyParameter(String columnName) {
    int cellIndex = insert.columns().indexOf(columnName);
    boolean isAssigned =
        insert.getAssignments().stream()
            .anyMatch(assignment -> assignment.columns().contains(columnName));
    return plan.rows().size() > 1 || cellIndex < 0 || isAssigned
        ? -1
        : plan.rows().getFirst().cellParameterIndexes()[cellIndex];
  }

  private CompletableFuture<Result> evaluateAndInsert(
      QueryContext context, InsertArguments arguments, Sender sender, int startCell) {
    List<SqlTemplate> cells = plan.evaluatedCells();
    if (startCell == cells.size()) {
      return insertRows(context, arguments, sender);
    }
    int endCell = Math.min(startCell + CELLS_PER_QUERY, cells.size());
    int firstIndex = arguments.types().length - cells.size() + startCell;
    var prefix = new SqlTemplate(InsertEngine.getWithClause(analysis.sql(), insert) + "SELECT ");
    RenumberedSql select =
        SqlTemplate.renderList(prefix, cells.subList(startCell, endCell), NO_SUFFIX);
    Parameters parameters =
        select.selectParameters(arguments.parameters()).withResultFormats(Parameters.BINARY_FORMAT);
    return engine
        .prepare(context, select.sql(), select.selectTypes(arguments.types()))
        .thenCompose(
            query ->
                query
                    .execute(AtomicContext.createSubstatementContext(context), parameters)
                    .thenCompose(engine::collectRows)
                    .thenCompose(
                        result -> {
                          List<Description.Field> fields =
                              requireNonNull(query.getDescription().fields());
                          if (result.rows().rowCount() != 1
                              || fields.size() != endCell - startCell) {
                            throw SqlException.unsupported(
                                "a VALUES entry that yields several rows or columns is not supported across shards",
                                "Use INSERT ... SELECT.");
                          }
                          byte[][] values = result.rows().decodeRows().getFirst();
                          for (int index = 0; index < values.length; index++) {
                            arguments.setValue(
                                firstIndex + index, fields.get(index).typeOid(), values[index]);
                          }
                          return evaluateAndInsert(context, arguments, sender, endCell);
                        }));
  }

  private CompletableFuture<Result> insertRows(
      QueryContext context, InsertArguments arguments, Sender sender) {
    int[] buckets = new int[plan.rows().size()];
    boolean hasOneBucket = true;
    for (int index = 0; index < buckets.length; index++) {
      buckets[index] = arguments.routeRow(plan.rows().get(index), router);
      if (buckets[index] == ShardKeys.UNKNOWN) {
        return new ValuesInsert(engine, analysis, table, description, true)
            .execute(context, arguments.parameters(), sender);
      }
      hasOneBucket &= buckets[index] == buckets[0];
    }
    return hasOneBucket
        ? sender.sendRows(arguments, buckets[0], createWholeCall(arguments))
        : context.getGateway().runAtomically(gateway -> scatterRows(gateway, arguments, buckets));
  }

  private ShardCall createWholeCall(InsertArguments arguments) {
    WholeInsert whole = wholeInsert;
    if (whole == null) {
      RenumberedSql text = plan.renderInsert(plan.rows());
      Access access = !table.canShareCommit() ? Access.WRITE : Access.BATCHED_WRITE;
      whole =
          new WholeInsert(
              text,
              invalidation.createStatement(
                  access, text.sql(), text.selectTypes(arguments.types())));
      wholeInsert = whole;
    }
    return invalidation
        .createCall(whole.statement(), whole.text().selectParameters(arguments.parameters()))
        .withRouting(findKeyHash(arguments), false);
  }

  /** An explicit ID can conflict with a row of another key. */
  private long findKeyHash(InsertArguments arguments) {
    ValuesPlan.Row row = plan.rows().getFirst();
    KeyValue key = row.key();
    if (router == null
        || key == null
        || plan.rows().size() > 1
        || row.explicitId() != null
        || !touchesOnlyOwnKey) {
      return ShardCall.ANY_KEY;
    }
    var resolver = new BucketResolver(arguments.types(), arguments.parameters());
    return router.findKeyHash(
        resolver.getType(key), resolver.isBinary(key), requireNonNull(resolver.getBytes(key)));
  }

  private CompletableFuture<Result> scatterRows(
      ShardGateway gateway, InsertArguments arguments, int[] buckets) {
    var rows = new RowsByBucket(buckets);
    return gateway
        .scatterCall(
            rows.getBuckets(),
            share -> {
              RenumberedSql text =
                  plan.renderInsert(
                      Arrays.stream(rows.findRows(share)).mapToObj(plan.rows()::get).toList());
              return invalidation.createCall(
                  invalidation.createStatement(
                      Access.WRITE, text.sql(), text.selectTypes(arguments.types())),
                  text.selectParameters(arguments.parameters()));
            })
        .thenCompose(
            replies ->
                engine
                    .collectRows(
                        Results.concatenate(replies.stream().map(ShardResult::result).toList()))
                    // ON CONFLICT may skip rows, and then nothing tells which input row an output
                    // row is for.
                    .thenApply(
                        result ->
                            result.rows().rowCount() == buckets.length
                                ? restoreValuesOrder(result, replies, rows)
                                : result));
  }

  /** ORMs match the rows of RETURNING to their objects by position. */
  private static Result restoreValuesOrder(
      Result result, List<ShardResult> replies, RowsByBucket rows) {
    RowBatch remaining = result.rows();
    var orderedRows = new RowBatch[remaining.rowCount()];
    for (ShardResult reply : replies) {
      for (int rowIndex : rows.findRows(reply.buckets())) {
        orderedRows[rowIndex] = remaining.sliceRows(0, 1);
        remaining = remaining.sliceRows(1, remaining.rowCount());
      }
    }
    var output = new RowBatchBuilder();
    Arrays.stream(orderedRows).forEach(output::appendBatch);
    return new Result(output.build(), result.commandTag(), null);
  }
}
