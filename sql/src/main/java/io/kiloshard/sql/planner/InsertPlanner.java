package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.RowTargets;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.ConflictKey;
import io.kiloshard.sql.plan.InsertChunks;
import io.kiloshard.sql.plan.InsertSelectNode;
import io.kiloshard.sql.plan.InsertValuesNode;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.plan.ValuesPlan;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.TimeDefaults;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import io.kiloshard.sql.syntax.SelectItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Plans an INSERT that writes or reads a sharded table. */
final class InsertPlanner {
  /** Below PostgreSQL's limit of 1,664 entries in a select list. */
  private static final int CELLS_PER_QUERY = 1_000;

  private static final String SEPARATE_STATEMENT_HINT =
      "Use a separate statement in the same transaction.";

  private InsertPlanner() {}

  static PlanNode planInsert(StatementPlanner planner, TypedStatement statement, Table table) {
    var insert = (Insert) statement.analysis().root().getStatement();
    // The source is planned as a statement of its own, but ON CONFLICT and RETURNING run in place.
    return statement.analysis().lockingBlocks().stream()
            .anyMatch(block -> block.getStatement().span().start() >= insert.sourceSpan().end())
        ? ReferenceLockPlanner.addLocks(
            planner, statement, typed -> planRows(planner, typed, table))
        : planRows(planner, statement, table);
  }

  private static PlanNode planRows(
      StatementPlanner planner, TypedStatement statement, Table table) {
    Analysis analysis = statement.analysis();
    var insert = (Insert) analysis.root().getStatement();
    checkSupported(analysis, insert);
    List<ValuesRow> rows = InsertDefaults.findValuesRows(insert);
    if (rows == null) {
      return planSelect(planner, statement, insert);
    }
    if (table.kind() == Table.Kind.REFERENCE
        || rows.stream()
            .flatMap(row -> row.cells().stream())
            .anyMatch(InsertPlanner::yieldsSeveralValues)) {
      throw SqlException.unsupported(
          "this VALUES list for table " + table.name() + " is not supported across shards",
          "Use INSERT ... SELECT.");
    }
    return planValues(planner, statement, table, false);
  }

  /** Returns an INSERT ... SELECT with its implicit column list written out. */
  static String addColumnList(PlanningContext context, ParsedStatement statement) {
    var insert = (Insert) statement.getStatement();
    RenumberedSql query = extractQuery(statement.getSql(), insert);
    int[] types =
        context
            .describeStatement(statement.getSql(), statement.getDeclaredTypes())
            .parameterTypes();
    int columnCount =
        listColumnTypes(context.describeStatement(query.sql(), query.selectTypes(types))).length;
    return TimeDefaults.addColumnList(
        statement.getSql(),
        insert,
        requireNonNull(statement.getAnalysis().findTarget()),
        columnCount);
  }

  private static PlanNode planValues(
      StatementPlanner planner, TypedStatement statement, Table table, boolean evaluatesAllKeys) {
    Analysis analysis = statement.analysis();
    var insert = (Insert) analysis.root().getStatement();
    int[] types = statement.getParameterTypes();
    ValuesPlan values =
        ValuesPlanner.planValues(analysis.sql(), insert, table, types.length, evaluatesAllKeys);
    if (values.evaluatedCells().size() > CELLS_PER_QUERY
        && insert.with().stream().anyMatch(entry -> analysis.callsVolatileFunction(entry.span()))) {
      throw SqlException.unsupported(
          "a volatile WITH query is not supported with more than "
              + CELLS_PER_QUERY
              + " computed values in VALUES",
          "Use INSERT ... SELECT.");
    }
    var prefix = new SqlTemplate(getWithClause(analysis.sql(), insert) + "SELECT ");
    var cellQueries = new ArrayList<Plan>();
    for (List<SqlTemplate> cells :
        values.evaluatedCells().stream()
            .gather(Gatherers.<SqlTemplate>windowFixed(CELLS_PER_QUERY))
            .toList()) {
      Plan query =
          planner.planPart(SqlTemplate.renderList(prefix, cells, new SqlTemplate("")), types);
      if (query.countColumns() != cells.size()) {
        throw ValuesPlan.createCellError();
      }
      cellQueries.add(query);
    }
    boolean touchesOnlyOwnKey =
        table.kind() == Table.Kind.SHARDED
            && !new EffectAnalyzer(analysis).crossesShardKeys()
            && analysis.root().getSubtreeSources().size() == 1;
    return new InsertValuesNode(
        table,
        values,
        types,
        statement.countColumns(),
        Invalidation.planInvalidation(analysis, statement.description())
            .withRowTarget(RowTargets.findTarget(analysis, types)),
        cellQueries,
        touchesOnlyOwnKey,
        context -> planValues(new StatementPlanner(context), statement, table, true));
  }

  private static PlanNode planSelect(
      StatementPlanner planner, TypedStatement statement, Insert insert) {
    String sql = statement.analysis().sql();
    int[] types = statement.getParameterTypes();
    RenumberedSql query = extractQuery(sql, insert);
    // A cached plan's OIDs are outdated once the home bucket has moved.
    TypedStatement.NamedTypes columns =
        TypedStatement.describeTypes(
            planner.getContext(),
            query.sql(),
            query.selectTypes(types),
            InsertPlanner::listColumnTypes);
    int[] columnTypes = listColumnTypes(columns.description());
    if (columnTypes.length == 0) {
      throw SqlException.unsupported(
          "INSERT ... SELECT without columns is not supported across shards",
          "Select at least one column.");
    }
    Map<Integer, String> literals =
        findLiterals(
            sql,
            requireNonNull(insert.source()).body() instanceof QueryBody.Select select
                ? select.items()
                : List.of(),
            columnTypes.length);
    statement.analysis().root().getNestedBlocks().stream()
        .filter(nested -> nested.span().equals(insert.sourceSpan()))
        .forEach(source -> literals.keySet().removeIf(source.block()::isInGroupingSet));
    Set<Integer> untypedIndexes =
        literals.entrySet().stream()
            .filter(entry -> RelativeWords.containsWord(entry.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    literals.keySet().removeAll(untypedIndexes);
    Table table = requireNonNull(statement.analysis().findTarget());
    return new InsertSelectNode(
        planner.planPart(query, types).root(),
        new InsertChunks(
            table,
            sql.substring(insert.table().span().start(), insert.sourceSpan().start()),
            new SqlTemplate(sql.substring(insert.sourceSpan().end(), insert.span().end())),
            types,
            columnTypes,
            columns.names(),
            literals,
            untypedIndexes,
            !insert.getAssignments().isEmpty(),
            insert.getAssignments().isEmpty()
                ? null
                : ConflictKey.findKey(statement.analysis(), columnTypes),
            untypedIndexes.isEmpty()
                    && !WriteReach.observesInsertParts(statement.analysis().catalog(), table)
                ? ArrayInsertPlanner.planInsert(insert, table, columnTypes, literals)
                : null));
  }

  private static int[] listColumnTypes(Description description) {
    return requireNonNull(description.fields()).stream()
        .mapToInt(Description.Field::typeOid)
        .toArray();
  }

  /** An untyped literal takes the target column's type, although alone the query makes it text. */
  private static Map<Integer, String> findLiterals(
      String sql, List<SelectItem> items, int columnCount) {
    var literals = new HashMap<Integer, String>();
    int[] starIndexes =
        IntStream.range(0, items.size())
            .filter(index -> isStar(items.get(index).expression()))
            .toArray();
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).expression() instanceof Expression.Literal literal
          && (literal.kind() == LiteralKind.STRING
              || literal.kind() == LiteralKind.ESCAPED_STRING
              || literal.kind() == LiteralKind.NULL)) {
        if (starIndexes.length == 0 || index < starIndexes[0]) {
          literals.put(index, literal.span().getText(sql));
        } else if (index > starIndexes[starIndexes.length - 1]) {
          literals.put(index + columnCount - items.size(), literal.span().getText(sql));
        }
      }
    }
    return literals;
  }

  private static boolean isStar(Expression expression) {
    return expression instanceof Expression.Star
        || expression instanceof Expression.FieldSelection selection && selection.field() == null;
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
    return isStar(cell) || cell.containsMatch(Functions::returnsSet);
  }

  /**
   * ON CONFLICT and RETURNING run on the row's shard, which has only the reference tables in full.
   */
  private static void checkSupported(Analysis analysis, Insert insert) {
    analysis.routineCalls().checkInsert(analysis.root());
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
                .anyMatch(expression -> expression.containsMatch(InsertPlanner::mayWriteHome));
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
    return source.isColocatedWith(target)
        && !requireNonNull(source.getTable()).mayShareRows(requireNonNull(target.getTable()));
  }

  private static boolean mayWriteHome(Expression expression) {
    return expression instanceof Expression.Subquery
        || expression instanceof Expression.FunctionCall call && Functions.writesHome(call);
  }
}
