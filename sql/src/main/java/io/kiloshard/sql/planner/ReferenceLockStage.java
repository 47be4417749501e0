package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code SELECT key … LIMIT n FOR UPDATE} before the UPDATE or DELETE of a reference table
 * that contains it. Only an outermost query can lock its rows on all copies without a table lock.
 */
final class ReferenceLockStage {
  private ReferenceLockStage() {}

  static boolean isApplicable(Analysis analysis) {
    return findSubquerySpan(analysis) != null;
  }

  static Plan planStages(StatementPlanner planner, TypedStatement statement) {
    Analysis analysis = statement.analysis();
    Span span = requireNonNull(findSubquerySpan(analysis));
    var stages = new StageBuilder(planner, statement.description());
    var splicer = new Splicer(analysis.sql());
    splicer.replaceSpan(span, stages.addQuery(span.getText(analysis.sql())).formatQuery());
    return stages.buildPlan(
        stages.planStatement(splicer.renderSpan(analysis.root().getStatement().span())));
  }

  /** Returns the span of the only locking query, with its parentheses. */
  private static @Nullable Span findSubquerySpan(Analysis analysis) {
    Block root = analysis.root();
    if (analysis.lockingBlocks().size() != 1
        || analysis.writes().size() != 1
        || !analysis.features().isEmpty()
        || !(root.getStatement() instanceof Modification)
        || !isReferenceTable(root.getSources().getFirst())
        || root.getSubtreeSources().stream().anyMatch(Source::isDistributed)) {
      return null;
    }
    Block subquery = analysis.lockingBlocks().getFirst();
    if (!locksLimitedKeys(analysis, subquery)) {
      return null;
    }
    CommonTable entry = subquery.getCommonTable();
    if (entry != null) {
      return root.getStatement().with().contains(entry) ? entry.bodySpan() : null;
    }
    return Stream.concat(
            root.getNestedBlocks().stream()
                .filter(nested -> nested.block().equals(subquery))
                .map(Block.Nested::span),
            root.getSources().stream()
                .filter(source -> subquery.equals(source.getSubquery()))
                .flatMap(
                    source ->
                        source.getItem() instanceof FromItem.DerivedTable table
                            ? Stream.of(table.querySpan())
                            : Stream.empty()))
        .findAny()
        .orElse(null);
  }

  /** Without a LIMIT, the outer conditions could reduce the rows that PostgreSQL locks. */
  private static boolean locksLimitedKeys(Analysis analysis, Block subquery) {
    var query = (Query) subquery.getStatement();
    if (query.limit() == null
        || !query.with().isEmpty()
        || subquery.hasTrait(Block.Trait.CORRELATED)
        || subquery.hasTrait(Block.Trait.TESTED_FOR_EXISTENCE)
        || subquery.getSources().size() != 1
        || subquery.getOutputs().isEmpty()
        || !subquery.getSubtreeSources().stream().allMatch(ReferenceLockStage::isReferenceTable)) {
      return false;
    }
    Source source = subquery.getSources().getFirst();
    LockingClause clause =
        LockingClause.findClause(
            requireNonNull(query.locking()).getText(analysis.sql()),
            source.getItem().getVisibleName());
    return clause != null
        && clause.strength().isExclusive()
        && subquery.getOutputTerms().stream()
            .allMatch(
                term -> source.getPrimaryKey().stream().anyMatch(key -> key == term.column()));
  }

  private static boolean isReferenceTable(Source source) {
    Table table = source.getTable();
    return table != null && table.kind() == Table.Kind.REFERENCE;
  }
}
