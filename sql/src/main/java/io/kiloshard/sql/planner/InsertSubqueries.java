package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Splicer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Evaluates the uncorrelated volatile subqueries of ON CONFLICT and RETURNING before an INSERT. In
 * PostgreSQL all rows get one result, whereas each shard would evaluate such a subquery again.
 */
final class InsertSubqueries {
  private InsertSubqueries() {}

  static boolean isApplicable(Analysis analysis) {
    return !listSubqueries(analysis).isEmpty();
  }

  static Plan planStages(StatementPlanner planner, TypedStatement statement) {
    Analysis analysis = statement.analysis();
    var stages = new StageBuilder(planner, statement.description());
    var splicer = new Splicer(analysis.sql());
    for (Block.Nested subquery : listSubqueries(analysis)) {
      String query = subquery.span().getText(analysis.sql());
      // A stage needs a column to have a row count.
      StageBuilder.Rows rows =
          stages.addQuery(
              "SELECT %s FROM %s subquery"
                  .formatted(
                      subquery.block().hasTrait(Block.Trait.TESTED_FOR_EXISTENCE) ? "1" : "*",
                      query));
      splicer.replaceSpan(subquery.span(), rows.formatQuery());
    }
    return stages.buildPlan(
        stages.planStatement(splicer.renderSpan(analysis.root().getStatement().span())));
  }

  private static List<Block.Nested> listSubqueries(Analysis analysis) {
    Block root = analysis.root();
    if (!(root.getStatement() instanceof Insert insert)
        || !insert.with().isEmpty()
        || root.getSubtreeSources().stream().noneMatch(Source::isDistributed)) {
      return List.of();
    }
    List<QueryBody.ValuesRow> rows = InsertDefaults.findValuesRows(insert);
    return insert.source() == null || rows != null && rows.size() == 1
        ? List.of()
        : root.getNestedBlocks().stream()
            .filter(nested -> nested.span().start() >= insert.sourceSpan().end())
            .flatMap(InsertSubqueries::listUncorrelated)
            .filter(nested -> analysis.callsVolatileFunction(nested.span()))
            .toList();
  }

  private static Stream<Block.Nested> listUncorrelated(Block.Nested nested) {
    Block block = nested.block();
    return !block.hasTrait(Block.Trait.CORRELATED)
        ? Stream.of(nested)
        : block.getSelect() != null && block.getStatement().with().isEmpty()
            ? block.getNestedBlocks().stream().flatMap(InsertSubqueries::listUncorrelated)
            : Stream.empty();
  }
}
