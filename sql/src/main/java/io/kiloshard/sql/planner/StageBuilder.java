package io.kiloshard.sql.planner;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.plan.AtomicNode;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.plan.TranslateErrorNode;
import io.kiloshard.sql.plan.WithNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Plans a statement as a series of other statements in one transaction, each with its own plan. */
final class StageBuilder {
  /**
   * The result of a stage.
   *
   * @param firstParameterIndex the zero-based index of the parameter that holds the first column
   */
  record Rows(List<ResultColumn> columns, int firstParameterIndex) {
    /** Returns a parenthesized query for the first {@code columnCount} columns. */
    String formatQuery(int columnCount) {
      return columns.isEmpty()
          ? "(SELECT)"
          : "(SELECT %s FROM %s)"
              .formatted(
                  Intermediate.formatSelectList(
                      columns.stream().limit(columnCount).map(ResultColumn::name).toList(),
                      Intermediate::formatColumn),
                  Intermediate.formatRelation(columns, firstParameterIndex));
    }

    /**
     * Returns the columns from {@code startIndex} to before {@code endIndex} as a result of their
     * own.
     */
    Rows selectColumns(int startIndex, int endIndex) {
      return new Rows(columns.subList(startIndex, endIndex), firstParameterIndex + startIndex);
    }

    String formatQuery() {
      return formatQuery(columns.size());
    }
  }

  private final StatementPlanner planner;
  private final Description description;
  private final List<Binding> stages = new ArrayList<>();
  private int[] parameterTypes;
  private boolean isReusable = true;

  StageBuilder(StatementPlanner planner, Description description) {
    this.planner = planner;
    this.description = description;
    parameterTypes = description.parameterTypes();
  }

  List<ResultColumn> describeQuery(String sql) {
    RenumberedSql query = new SqlTemplate(sql).renderSql();
    return planner
        .getContext()
        .describeColumns(
            ShardStatement.of(
                ShardStatement.Access.READ, query.sql(), query.selectTypes(parameterTypes)));
  }

  /** Plans a statement that can read the results of the stages so far. */
  PlanNode planStatement(String sql) {
    Plan plan = planner.planPart(new SqlTemplate(sql).renderSql(), parameterTypes);
    isReusable &= plan.isReusable();
    return plan.root();
  }

  /** Plans a statement that fails with {@code error} if {@code query} has a row. */
  PlanNode planRowCheck(String query, Supplier<SqlException> error) {
    // A scalar subquery fails if it has several rows.
    return new TranslateErrorNode(
        failure -> failure.hasSqlState(SqlState.CARDINALITY_VIOLATION) ? error.get() : failure,
        planStatement(
            "SELECT WHERE (SELECT false FROM (" + query + ") conflicts, (VALUES (1), (2)) pair)"));
  }

  Rows addQuery(String sql) {
    return addStage(planStatement(sql), describeQuery(sql));
  }

  Rows addStage(PlanNode input, List<ResultColumn> columns) {
    PlanBuilder.checkTransferable(columns);
    var rows = new Rows(columns, parameterTypes.length);
    stages.add(new Binding(Binding.Role.SUBQUERY, input, columns, parameterTypes.length, null));
    parameterTypes =
        IntStream.concat(
                IntStream.of(parameterTypes), columns.stream().mapToInt(ResultColumn::getArrayType))
            .toArray();
    return rows;
  }

  /**
   * Returns the plan in which {@code body} runs after the stages, and gives the client's result.
   */
  Plan buildPlan(PlanNode body) {
    return new Plan(
        description, new AtomicNode(new WithNode(List.copyOf(stages), body)), isReusable);
  }
}
