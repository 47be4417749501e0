package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.DeferWritesNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits a statement with writes inside WITH into one statement for each entry and one for the
 * rest. In PostgreSQL no part sees another's changes, so this is exact only if no part uses a table
 * that an earlier one has changed.
 */
final class StagedWritePlanner {
  private final Analysis analysis;
  private final StageBuilder stages;

  /** The SQL of each DELETE whose rows are locked, but not deleted yet. */
  private final Map<Block, String> deferredDeletes = new LinkedHashMap<>();

  /** See {@link RemovedParents}. */
  private final List<PlanNode> parentChecks = new ArrayList<>();

  private StagedWritePlanner(StatementPlanner planner, TypedStatement statement) {
    analysis = statement.analysis();
    stages = new StageBuilder(planner, statement.description());
  }

  /** Tests whether the statement can be split, and cannot run unchanged in one bucket. */
  static boolean isApplicable(Analysis analysis) {
    return canSplit(analysis)
        && new StageDependencies(analysis).listDependentSources().isEmpty()
        && !(ForeignKeyOrder.hasEarlyCheck(analysis)
            && ColocatedWrites.isApplicable(analysis)
            && !needsStages(analysis));
  }

  static boolean canSplit(Analysis analysis) {
    return hasSeparableEntries(analysis)
        && !new StageDependencies(analysis).hasIndirectDependency();
  }

  /** As {@link #canSplit}, whether or not a function or trigger could notice the stages. */
  static boolean hasSeparableEntries(Analysis analysis) {
    return analysis.writes().stream().anyMatch(write -> write != analysis.root())
        && analysis.writes().stream().allMatch(write -> write.findWrittenTable() != null)
        && !runsInOneBucket(analysis)
        && analysis.root().getStatement().with().stream()
            .noneMatch(entry -> entry.isRecursive() || !entry.body().with().isEmpty());
  }

  static Plan planStages(StatementPlanner planner, TypedStatement statement) {
    return new StagedWritePlanner(planner, statement).planEntries();
  }

  private Plan planEntries() {
    Statement root = analysis.root().getStatement();
    var splicer = new Splicer(analysis.sql());
    int lastWriteStart =
        analysis.writes().stream()
            .mapToInt(write -> write.getStatement().span().start())
            .max()
            .orElseThrow();
    for (CommonTable entry : root.with()) {
      if (entry.span().start() > lastWriteStart) {
        break;
      }
      String prefix = splicer.renderSpan(new Span(root.span().start(), entry.span().start())) + ' ';
      if (!(entry.body() instanceof Query)) {
        splicer.replaceSpan(entry.bodySpan(), addWrite(prefix, entry.body()));
      } else if (isReferenced(analysis, entry)) {
        splicer.replaceSpan(entry.bodySpan(), addQuery(prefix, entry.body()));
      }
    }
    PlanNode last = stages.planStatement(splicer.renderSpan(root.span()));
    if (deferredDeletes.isEmpty() && parentChecks.isEmpty()) {
      return stages.buildPlan(last);
    }
    PlanNode checked =
        ForeignKeyOrder.refuseViolations(last, findDependentKeys(analysis.root(), List.of()));
    return stages.buildPlan(
        new DeferWritesNode(
            checked,
            Stream.concat(takeReadyDeletes(List.of()).stream(), parentChecks.stream()).toList()));
  }

  /** Adds the stage of a WITH entry, and returns the query that replaces its body. */
  private String addQuery(String prefix, Statement query) {
    StageBuilder.Rows rows = stages.addQuery(prefix + query.span().getText(analysis.sql()));
    if (rows.columns().isEmpty()) {
      throw SqlException.unsupported(
          "a WITH query without columns is not supported before a write",
          "Select at least one column.");
    }
    return rows.formatQuery();
  }

  /** As {@link #addQuery}, for a write. */
  private String addWrite(String prefix, Statement body) {
    Block write =
        analysis.writes().stream()
            .filter(block -> block.getStatement().span().equals(body.span()))
            .findAny()
            .orElseThrow();
    if (ForeignKeyOrder.findDeferredDeletes(analysis).contains(write)) {
      return addDeferredDelete(prefix, write);
    }
    List<Block> laterWrites = ForeignKeyOrder.listLaterWrites(analysis, write);
    // PostgreSQL runs an entry when it is first read, and otherwise after all the others.
    List<RemovedParents.Reference> references =
        RemovedParents.listReferences(
            analysis,
            write,
            laterWrites.stream()
                .filter(later -> findFirstRead(write) < findFirstRead(later))
                .toList());
    String qualifier = write.getSources().getFirst().getQualifier();
    List<String> keyItems =
        references.stream()
            .flatMap(reference -> reference.key().columns().stream())
            .map(name -> qualifier + '.' + quoteIdentifier(name))
            .toList();
    String sql =
        body.span().getText(analysis.sql())
            + keyItems.stream().map(item -> ", " + item).collect(joining());
    StageBuilder.Rows rows =
        stages.addStage(
            ForeignKeyOrder.refuseViolations(
                stages.planStatement(prefix + sql), findDependentKeys(write, laterWrites)),
            stages.describeQuery(prefix + formatReturningQuery(write, keyItems.stream())));
    int visibleCount = rows.columns().size() - keyItems.size();
    int startIndex = visibleCount;
    for (RemovedParents.Reference reference : references) {
      int endIndex = startIndex + reference.key().columns().size();
      parentChecks.add(
          RemovedParents.planCheck(
              stages, reference, rows.selectColumns(startIndex, endIndex).formatQuery()));
      startIndex = endIndex;
    }
    takeReadyDeletes(laterWrites).forEach(delete -> stages.addStage(delete, List.of()));
    return rows.formatQuery(visibleCount);
  }

  /** Returns the index of the first source that reads the result of {@code write}, if any. */
  private int findFirstRead(Block write) {
    List<List<String>> names =
        analysis.root().getStatement().with().stream()
            .filter(entry -> entry.body().span().equals(write.getStatement().span()))
            .map(entry -> List.of(entry.name()))
            .toList();
    List<Source> sources = analysis.root().getSubtreeSources();
    return IntStream.range(0, sources.size())
        .filter(
            index ->
                sources.get(index).isWriteResult()
                    && names.contains(
                        ((FromItem.TableReference) sources.get(index).getItem()).names()))
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }

  private String addDeferredDelete(String prefix, Block write) {
    var delete = (Modification) write.getStatement();
    String sql = analysis.sql();
    String qualifier = write.getSources().getFirst().getQualifier();
    RowIdentity identity =
        requireNonNull(RowIdentity.findIdentity(requireNonNull(write.findWrittenTable())));
    StageBuilder.Rows rows =
        stages.addQuery(
            "%s%s WHERE %s FOR UPDATE OF %s"
                .formatted(
                    prefix,
                    formatReturningQuery(write, Stream.of(identity.formatSelectList(qualifier))),
                    delete.where() == null ? "true" : delete.where().span().getText(sql),
                    qualifier));
    if (!delete.from().isEmpty()) {
      // USING can match a row several times, whereas RETURNING has it once.
      rows =
          stages.addQuery(
              "SELECT DISTINCT ON (%s) * FROM %s locked"
                  .formatted(identity.formatNames(), rows.formatQuery()));
    }
    deferredDeletes.put(
        write,
        "DELETE FROM %s WHERE %s"
            .formatted(
                delete.table().span().getText(sql),
                identity.formatMembership(qualifier, rows.formatQuery())));
    return rows.formatQuery(rows.columns().size() - identity.columns().size());
  }

  /**
   * Removes and plans the deferred deletes that wait for none of {@code laterWrites}, children
   * first.
   */
  private List<PlanNode> takeReadyDeletes(List<Block> laterWrites) {
    var nodes = new ArrayList<PlanNode>();
    while (true) {
      // In a cycle of foreign keys, no delete is ever ready.
      Block next =
          deferredDeletes.keySet().stream()
              .filter(write -> findDependentKeys(write, laterWrites).isEmpty())
              .findFirst()
              .or(
                  () ->
                      laterWrites.isEmpty()
                          ? deferredDeletes.keySet().stream().findFirst()
                          : Optional.empty())
              .orElse(null);
      if (next == null) {
        return nodes;
      }
      nodes.add(
          ForeignKeyOrder.refuseViolations(
              stages.planStatement(requireNonNull(deferredDeletes.remove(next))),
              findDependentKeys(next, laterWrites)));
    }
  }

  private Set<String> findDependentKeys(Block write, List<Block> laterWrites) {
    return ForeignKeyOrder.findDependentKeys(
        analysis.catalog(),
        write,
        Stream.concat(laterWrites.stream(), deferredDeletes.keySet().stream())
            .filter(other -> other != write)
            .toList());
  }

  private static boolean isReferenced(Analysis analysis, CommonTable entry) {
    return analysis.root().getSubtreeSources().stream()
        .map(Source::getSubquery)
        .anyMatch(body -> body != null && body.getStatement().span().equals(entry.body().span()));
  }

  private static boolean runsInOneBucket(Analysis analysis) {
    BucketConstraint buckets = Routing.analyzeRouting(analysis).buckets();
    return (buckets instanceof BucketConstraint.Key || buckets instanceof BucketConstraint.Home)
        && !needsStages(analysis);
  }

  /** Tests for a write that the proxy must also apply to other copies, or to claims. */
  static boolean needsStages(Analysis analysis) {
    return analysis.writes().stream()
        .anyMatch(
            write -> {
              Source target = write.getSources().getFirst();
              return !target.isHome() && !target.isDistributed()
                  || write != analysis.root() && UniqueKeyPlanner.changesKeys(write);
            });
  }

  /**
   * Returns a query with the columns of RETURNING and {@code addedItems}, since a write cannot be a
   * subquery.
   */
  private String formatReturningQuery(Block write, Stream<String> addedItems) {
    String sql = analysis.sql();
    Source target = write.getSources().getFirst();
    List<FromItem> from =
        write.getStatement() instanceof Modification modification ? modification.from() : List.of();
    return "SELECT %s FROM %s"
        .formatted(
            Stream.concat(
                    write.getItems().stream().map(item -> item.span().getText(sql)), addedItems)
                .collect(joining(", ")),
            Stream.concat(
                    Stream.of(
                        requireNonNull(target.getTable()).name().toSql()
                            + " AS "
                            + target.getQualifier()),
                    from.stream().map(item -> item.span().getText(sql)))
                .collect(joining(", ")));
  }
}
