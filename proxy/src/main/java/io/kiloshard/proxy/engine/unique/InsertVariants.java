package io.kiloshard.proxy.engine.unique;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.plan.InsertText;
import io.kiloshard.sql.plan.RenumberedSql;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Plans the statements that an {@link InsertText} renders. Thread-safe. */
final class InsertVariants {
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

  /** Fails with 23514 if a row that is about to be diverted violates a CHECK with its own key. */
  CompletableFuture<Void> checkDivertedRows(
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
  CompletableFuture<Void> checkSubqueries(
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
  SqlException translateDiversionError(SqlException error, Set<Integer> rowIndexes) {
    String name = error.getFields().getOrDefault('n', "");
    return error.hasSqlState(SqlState.CHECK_VIOLATION)
            && rowIndexes.stream()
                .flatMap(index -> text.listKeyChecks(index).stream())
                .anyMatch(check -> check.name().equals(name))
        ? text.createDiversionError("CHECK constraint \"" + name + "\", which reads the shard key,")
        : error;
  }

  CompletableFuture<Operator> planRows(QueryContext context, InsertText.RenderedRows rows) {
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
