package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.List;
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
    splicer.replaceSpan(span, addLockingQuery(stages, analysis, span).formatQuery());
    return stages.buildPlan(
        stages.planStatement(splicer.renderSpan(analysis.root().getStatement().span())));
  }

  /** Passes the keys in a form that does not depend on the session's output settings. */
  private static StageBuilder.Rows addLockingQuery(
      StageBuilder stages, Analysis analysis, Span span) {
    String sql = span.getText(analysis.sql());
    List<ResultColumn> keys = stages.describeQuery(sql);
    Block subquery = analysis.lockingBlocks().getFirst();
    List<SelectItem> items = requireNonNull(subquery.getSelect()).items();
    // "TABLE name" has no select list to extend.
    if (items.getLast().span().getText(analysis.sql()).isEmpty()
        || keys.stream()
            .allMatch(
                key ->
                    key.isBinary()
                        || key.typeOid() == TypeOids.TEXT
                        || key.typeOid() == TypeOids.VARCHAR)) {
      return stages.addStage(stages.planStatement(sql), keys);
    }
    // The original outputs stay, because ORDER BY can refer to them.
    var splicer = new Splicer(analysis.sql());
    var columns = new ArrayList<ResultColumn>();
    keys.forEach(
        key ->
            columns.add(
                new ResultColumn(key.name(), TypeOids.TEXT, "pg_catalog.text", null, false)));
    for (int index = 0; index < keys.size(); index++) {
      ResultColumn key = keys.get(index);
      String value = requireNonNull(subquery.getOutputTerms().get(index).column()).getSql();
      splicer.insertText(items.getLast().span().end(), ", " + ExactText.formatExactValue(value));
      columns.add(
          new ResultColumn(
              key.name(), TypeOids.TEXT, key.typeName(), key.collation(), key.isComparable()));
    }
    return stages
        .addStage(stages.planStatement(splicer.renderSpan(span)), columns)
        .selectColumns(keys.size(), columns.size());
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
