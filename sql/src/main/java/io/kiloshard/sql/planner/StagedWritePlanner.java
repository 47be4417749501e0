package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.AtomicNode;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.plan.WithNode;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits a statement with writes inside WITH into one statement for each entry and one for the
 * rest. In PostgreSQL no part sees another's changes, so this is exact only if no part uses a table
 * that an earlier one has changed.
 */
final class StagedWritePlanner {

  private StagedWritePlanner() {}

  /** Tests whether the statement can be split, and cannot run unchanged in one bucket. */
  static boolean isApplicable(Analysis analysis) {
    return canSplit(analysis) && findDependentSources(analysis).isEmpty();
  }

  static boolean canSplit(Analysis analysis) {
    return analysis.writes().stream().anyMatch(write -> write != analysis.root())
        && analysis.writes().stream().allMatch(write -> write.findWrittenTable() != null)
        && !runsInOneBucket(analysis)
        && analysis.root().getStatement().with().stream()
            .noneMatch(entry -> entry.isRecursive() || !entry.body().with().isEmpty());
  }

  /** Returns the uses of tables that an earlier write inside WITH can change. */
  static List<Source> findDependentSources(Analysis analysis) {
    return analysis.writes().stream()
        .filter(write -> write != analysis.root())
        .flatMap(write -> findDependentSources(analysis, write))
        .toList();
  }

  private static Stream<Source> findDependentSources(Analysis analysis, Block write) {
    Table table = write.findWrittenTable();
    if (table == null) {
      return Stream.empty();
    }
    boolean cascades =
        table.hasTrait(Table.Trait.TRIGGERS)
            || table.hasCascades()
                && !(write.getStatement() instanceof Insert insert
                    && insert.getAssignments().isEmpty());
    return analysis.root().getSubtreeSources().stream()
        .filter(
            source ->
                source.getTable() != null
                    && source.getItem().span().start() >= write.getStatement().span().end())
        .filter(
            source ->
                table.equals(source.getTable())
                    ? cascades || !isPlainInsertTarget(source)
                    : cascades);
  }

  static Plan planStages(StatementPlanner planner, TypedStatement statement) {
    Analysis analysis = statement.analysis();
    String sql = analysis.sql();
    Statement root = analysis.root().getStatement();
    var splicer = new Splicer(sql);
    var stages = new ArrayList<Binding>();
    int[] types = statement.getParameterTypes();
    int lastWriteStart =
        analysis.writes().stream()
            .filter(write -> write != analysis.root())
            .mapToInt(write -> write.getStatement().span().start())
            .max()
            .orElseThrow();
    for (CommonTable entry : root.with()) {
      if (entry.span().start() > lastWriteStart) {
        break;
      }
      if (entry.body() instanceof Query && !isReferenced(analysis, entry)) {
        continue;
      }
      String prefix = splicer.renderSpan(new Span(root.span().start(), entry.span().start())) + ' ';
      var probe = new SqlTemplate(prefix + formatOutputQuery(analysis, entry.body())).renderSql();
      List<ResultColumn> columns =
          planner
              .getContext()
              .describeColumns(
                  ShardStatement.of(
                      ShardStatement.Access.READ, probe.sql(), probe.selectTypes(types)));
      if (columns.isEmpty() && entry.body() instanceof Query) {
        throw SqlException.unsupported(
            "a WITH query without columns is not supported before a write",
            "Select at least one column.");
      }
      PlanBuilder.checkTransferable(columns);
      Plan stage =
          planner.planPart(
              new SqlTemplate(prefix + entry.body().span().getText(sql)).renderSql(), types);
      stages.add(new Binding(Binding.Role.SUBQUERY, stage.root(), columns, types.length, null));
      splicer.replaceSpan(
          entry.bodySpan(),
          columns.isEmpty()
              ? "(SELECT)"
              : "(SELECT %s FROM %s)"
                  .formatted(
                      Intermediate.formatSelectList(
                          columns.stream().map(ResultColumn::name).toList(),
                          Intermediate::formatColumn),
                      Intermediate.formatRelation(columns, types.length)));
      types =
          IntStream.concat(
                  IntStream.of(types), columns.stream().mapToInt(ResultColumn::getArrayType))
              .toArray();
    }
    Plan last =
        planner.planPart(new SqlTemplate(splicer.renderSpan(root.span())).renderSql(), types);
    return new Plan(statement.description(), new AtomicNode(new WithNode(stages, last.root())));
  }

  private static boolean isReferenced(Analysis analysis, CommonTable entry) {
    return analysis.root().getSubtreeSources().stream()
        .map(Source::getSubquery)
        .anyMatch(body -> body != null && body.getStatement().span().equals(entry.body().span()));
  }

  private static boolean runsInOneBucket(Analysis analysis) {
    BucketConstraint buckets = Routing.analyzeRouting(analysis).buckets();
    return (buckets instanceof BucketConstraint.Key || buckets instanceof BucketConstraint.Home)
        && !writesReferenceTable(analysis);
  }

  static boolean writesReferenceTable(Analysis analysis) {
    return analysis.writes().stream()
        .map(write -> write.getSources().getFirst())
        .anyMatch(target -> !target.isHome() && !target.isDistributed());
  }

  private static boolean isPlainInsertTarget(Source source) {
    return source.getBlock().getStatement() instanceof Insert insert && insert.onConflict() == null;
  }

  /** Returns a query with the columns of {@code body}, since a write cannot be a subquery. */
  private static String formatOutputQuery(Analysis analysis, Statement body) {
    return switch (body) {
      case Query query -> query.span().getText(analysis.sql());
      case Insert insert -> formatReturningQuery(analysis, insert, insert.returning(), List.of());
      case Modification modification ->
          formatReturningQuery(
              analysis, modification, modification.returning(), modification.from());
    };
  }

  private static String formatReturningQuery(
      Analysis analysis, Statement write, List<SelectItem> returning, List<FromItem> from) {
    Source target =
        analysis.writes().stream()
            .filter(block -> block.getStatement().span().equals(write.span()))
            .findAny()
            .orElseThrow()
            .getSources()
            .getFirst();
    return "SELECT %s FROM %s AS %s%s"
        .formatted(
            returning.stream()
                .map(item -> item.span().getText(analysis.sql()))
                .collect(joining(", ")),
            requireNonNull(target.getTable()).name().toSql(),
            target.getQualifier(),
            from.stream()
                .map(item -> ", " + item.span().getText(analysis.sql()))
                .collect(joining()));
  }
}
