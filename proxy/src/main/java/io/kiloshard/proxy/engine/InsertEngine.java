package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.rewrite.TimeDefaults;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Plans an INSERT that writes or reads a sharded table. */
public final class InsertEngine {
  private static final String SEPARATE_STATEMENT_HINT =
      "Use a separate statement in the same transaction.";

  private InsertEngine() {}

  /**
   * Creates the plan.
   *
   * @param description the statement's description by a shard, which also proves that it is valid
   */
  public static CompletableFuture<PreparedQuery> prepareInsert(
      QueryEngine engine,
      QueryContext context,
      Analysis analysis,
      Table table,
      Description description) {
    var insert = (Insert) analysis.root().getStatement();
    checkSupported(analysis, insert);
    List<ValuesRow> rows = InsertDefaults.findValuesRows(insert);
    if (rows == null) {
      return SelectInsert.prepareInsert(engine, context, analysis.sql(), insert, description);
    }
    if (table.kind() == Table.Kind.REFERENCE
        || rows.stream()
            .flatMap(row -> row.cells().stream())
            .anyMatch(InsertEngine::yieldsSeveralValues)) {
      throw SqlException.unsupported(
          "this VALUES list for table " + table.name() + " is not supported across shards",
          "Use INSERT ... SELECT.");
    }
    return PlanningTasks.runOffLoopIfLong(
        context,
        analysis.sql(),
        () -> new ValuesInsert(engine, analysis, table, description, false));
  }

  /** Returns an INSERT ... SELECT with its implicit column list written out. */
  public static CompletableFuture<String> addColumnList(
      QueryContext context, Analysis analysis, int[] parameterTypes) {
    var insert = (Insert) analysis.root().getStatement();
    Table table = requireNonNull(analysis.findTarget());
    RenumberedSql query = extractQuery(analysis.sql(), insert);
    return QueryEngine.describeStatement(context, analysis.sql(), parameterTypes)
        .thenApply(description -> query.selectTypes(description.parameterTypes()))
        .thenCompose(types -> QueryEngine.describeStatement(context, query.sql(), types))
        .thenApply(description -> requireNonNull(description.fields()).size())
        .thenApply(count -> TimeDefaults.addColumnList(analysis.sql(), insert, table, count));
  }

  /** Returns the query of an INSERT ... SELECT as a statement of its own. */
  static RenumberedSql extractQuery(String sql, Insert insert) {
    String query = insert.sourceSpan().getText(sql);
    if (!insert.with().isEmpty()) {
      query = getWithClause(sql, insert) + "SELECT * FROM (" + query + ") AS source";
    }
    return new SqlTemplate(query).renderSql();
  }

  /** Returns the statement's WITH clause followed by a space, or nothing. */
  static String getWithClause(String sql, Insert insert) {
    return insert.with().isEmpty()
        ? ""
        : sql.substring(insert.span().start(), insert.with().getLast().bodySpan().end()) + ' ';
  }

  /** A set-returning function would multiply a row together with its generated ID. */
  private static boolean yieldsSeveralValues(Expression cell) {
    return SelectInsert.isStar(cell) || cell.containsMatch(Functions::returnsSet);
  }

  /**
   * ON CONFLICT and RETURNING run on the row's shard, which has only the reference tables in full.
   */
  private static void checkSupported(Analysis analysis, Insert insert) {
    if (analysis.writes().size() > 1) {
      throw SqlException.unsupported(
          "a write inside WITH is not supported in an INSERT across shards",
          SEPARATE_STATEMENT_HINT);
    }
    var expressions = new ArrayList<Expression>();
    insert.returning().forEach(item -> expressions.add(item.expression()));
    Insert.OnConflict onConflict = insert.onConflict();
    if (onConflict != null) {
      for (Assignment assignment : onConflict.assignments()) {
        expressions.add(assignment.value());
        expressions.addAll(assignment.subscripts());
      }
      if (onConflict.where() != null) {
        expressions.add(onConflict.where());
      }
    }
    boolean writesHome =
        analysis.hasFeature(Analysis.Feature.WRITES_HOME)
            && expressions.stream()
                .anyMatch(expression -> expression.containsMatch(InsertEngine::mayWriteHome));
    boolean readsOtherBuckets =
        analysis.root().getSubtreeSources().stream()
            .anyMatch(
                source ->
                    (source.isDistributed() || source.isHome())
                        && !isReadableInPlace(source, analysis.root().getSources().getFirst())
                        && source.getItem().span().start() >= insert.sourceSpan().end());
    boolean mayReadWithClause =
        !insert.with().isEmpty()
            && expressions.stream()
                .anyMatch(
                    expression -> expression.containsMatch(Expression.Subquery.class::isInstance));
    if (writesHome || readsOtherBuckets || mayReadWithClause) {
      throw SqlException.unsupported(
          "sequences, WITH queries and tables that are not joined by the shard key are not supported in ON CONFLICT or RETURNING across shards",
          SEPARATE_STATEMENT_HINT);
    }
  }

  /**
   * The target itself is not, because a later chunk of INSERT ... SELECT would see the earlier
   * ones.
   */
  private static boolean isReadableInPlace(Source source, Source target) {
    return source.isColocatedWith(target) && !Objects.equals(source.getTable(), target.getTable());
  }

  private static boolean mayWriteHome(Expression expression) {
    return expression instanceof Expression.Subquery
        || expression instanceof Expression.FunctionCall call && Functions.writesHome(call);
  }
}
