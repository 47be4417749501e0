package io.kiloshard.proxy.engine.unique;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.InsertValuesOperator;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.plan.InsertText;
import io.kiloshard.sql.plan.RenumberedSql;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Plans and runs the statements that an {@link InsertText} renders. Thread-safe. */
final class InsertVariants {
  /**
   * The rows from {@code start} to before {@code end}.
   *
   * @param holdersByRow for each row that conflicts with one of another shard key, that key
   * @param hasKeyDependentArbiter whether a row would no longer conflict if it took that key
   */
  record Part(
      int start, int end, Map<Integer, String> holdersByRow, boolean hasKeyDependentArbiter) {}

  private record PlannedText(String sql, Operator write) {}

  private final QueryEngine engine;
  private final InsertText text;
  private final boolean hasOneRow;

  /** Repeated upserts of one row differ only in their parameters. */
  private volatile @Nullable PlannedText lastPlan;

  private volatile boolean hasCheckedSubqueries;

  InsertVariants(QueryEngine engine, InsertText text) {
    this.engine = engine;
    this.text = text;
    hasOneRow = text.getRowCount() == 1;
  }

  /**
   * Writes {@code part} so that each conflicting row meets its holder, and returns the command tag.
   */
  CompletableFuture<String> executeRows(
      QueryContext context,
      ClaimingWrite write,
      Parameters parameters,
      Part part,
      ToIntFunction<String> bucketFinder) {
    // A row keeps its own shard key if the holder's would change an arbiter or a generated column.
    var bucketsByRow = new HashMap<Integer, Integer>();
    var checks = checkDivertedRows(context, parameters, part.holdersByRow().keySet());
    for (var entry : part.holdersByRow().entrySet()) {
      if (part.hasKeyDependentArbiter() || text.generatesFromGivenKey(entry.getKey())) {
        if (bucketsByRow.isEmpty()) {
          checks =
              checks.thenCompose(
                  _ -> checkSubqueries(context, parameters, entry.getKey(), entry.getValue()));
        }
        bucketsByRow.put(entry.getKey() - part.start(), bucketFinder.applyAsInt(entry.getValue()));
      }
    }
    return checks.thenCompose(_ -> writePart(context, write, parameters, part, bucketsByRow));
  }

  /**
   * The rows in {@code bucketsByRow}, counted from the part's start, run there. Other conflicting
   * rows take their holders' keys.
   */
  private CompletableFuture<String> writePart(
      QueryContext context,
      ClaimingWrite write,
      Parameters parameters,
      Part part,
      Map<Integer, Integer> bucketsByRow) {
    var replacedKeys = new HashMap<>(part.holdersByRow());
    bucketsByRow.keySet().forEach(index -> replacedKeys.remove(part.start() + index));
    InsertText.RenderedRows rows =
        text.renderRows(parameters, part.start(), part.end(), replacedKeys);
    return planRows(context, rows)
        .thenCompose(
            operator -> {
              // A plan with a locking clause cannot choose the buckets of its rows.
              if (!bucketsByRow.isEmpty()
                  && !(operator instanceof InsertValuesOperator)
                  && !part.hasKeyDependentArbiter()) {
                return writePart(context, write, parameters, part, Map.of());
              }
              return write
                  .executeWrite(
                      bucketsByRow.isEmpty()
                          ? operator
                          : InsertValuesOperator.divertRows(operator, bucketsByRow),
                      rows.parameters())
                  .exceptionally(
                      failure -> {
                        throw translateDiversionError(
                            SqlException.from(failure), replacedKeys.keySet());
                      });
            });
  }

  /**
   * Runs the BEFORE triggers of a row with an earlier row's key on its own shard, and fails unless
   * one skips it.
   */
  CompletableFuture<String> executeRepeatedRow(
      QueryContext context, Parameters parameters, int rowIndex) {
    InsertText.RenderedRows row = text.renderFailingRow(parameters, rowIndex);
    return planRows(context, row)
        .thenCompose(operator -> operator.execute(context, row.parameters().withResultFormats()))
        .handle(
            (result, failure) -> {
              if (failure == null) {
                return result.commandTag();
              }
              // PostgreSQL finds the conflict before it checks any other index.
              SqlException error = SqlException.from(failure);
              boolean hasDuplicateKey =
                  error.hasSqlState(SqlState.UNIQUE_VIOLATION)
                      && text.getTable().name().name().equals(error.getFields().get('t'));
              throw hasDuplicateKey || error.hasSqlState(SqlState.CARDINALITY_VIOLATION)
                  ? createRepetitionError()
                  : error;
            });
  }

  static SqlException createRepetitionError() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "ON CONFLICT DO UPDATE command cannot affect row a second time");
  }

  /** Fails with 23514 if a row that is about to be diverted violates a CHECK with its own key. */
  private CompletableFuture<Void> checkDivertedRows(
      QueryContext context, Parameters parameters, Set<Integer> rowIndexes) {
    RenumberedSql query =
        rowIndexes.isEmpty()
            ? null
            : text.formatDiversionCheck(rowIndexes, context.getGateway().getCatalog());
    if (query == null) {
      return CompletableFuture.allOf();
    }
    return engine
        .prepare(context, query.sql(), query.selectTypes(text.getParameterTypes()))
        .thenCompose(
            prepared ->
                prepared.execute(context, query.selectParameters(parameters).withResultFormats()))
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenAccept(
            result -> {
              if (result.rows().rowCount() > 0) {
                String name =
                    new String(result.rows().decodeRows().getFirst()[0], StandardCharsets.UTF_8);
                TableName table = text.getTable().name();
                throw new SqlException(
                        SqlState.CHECK_VIOLATION,
                        "new row for relation \"%s\" violates check constraint \"%s\""
                            .formatted(table.name(), name))
                    .withField('s', table.schema())
                    .withField('t', table.name())
                    .withField('n', name);
              }
            });
  }

  /**
   * Fails with 0A000 if a subquery is joined by {@code excluded}'s shard key, whose rows are not on
   * the holder's shard. The planner refuses that once the key is replaced by its value.
   */
  private CompletableFuture<Void> checkSubqueries(
      QueryContext context, Parameters parameters, int rowIndex, String holder) {
    if (hasCheckedSubqueries || !text.mayReadProposedBucket(context.getGateway().getCatalog())) {
      hasCheckedSubqueries = true;
      return CompletableFuture.allOf();
    }
    return planRows(
            context, text.renderRows(parameters, rowIndex, rowIndex + 1, Map.of(rowIndex, holder)))
        .thenRun(() -> hasCheckedSubqueries = true);
  }

  /** The key that a diverted row takes can violate a CHECK that its own key satisfies. */
  private SqlException translateDiversionError(SqlException error, Set<Integer> rowIndexes) {
    String name = error.getFields().getOrDefault('n', "");
    return error.hasSqlState(SqlState.CHECK_VIOLATION)
            && rowIndexes.stream()
                .flatMap(index -> text.listKeyChecks(index).stream())
                .anyMatch(check -> check.name().equals(name))
        ? text.createDiversionError("CHECK constraint \"" + name + "\", which reads the shard key,")
        : error;
  }

  private CompletableFuture<Operator> planRows(QueryContext context, InsertText.RenderedRows rows) {
    PlannedText planned = lastPlan;
    return planned != null && planned.sql().equals(rows.sql())
        ? completedFuture(planned.write())
        : engine
            .planUnclaimedWrite(context, rows.sql(), rows.parameterTypes())
            .thenApply(
                write -> {
                  lastPlan = hasOneRow ? new PlannedText(rows.sql(), write) : null;
                  return write;
                });
  }
}
