package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.CheckReferenceCopiesNode;
import io.kiloshard.sql.plan.LockReferenceRowsNode;
import io.kiloshard.sql.plan.LockReferenceRowsNode.RowLock;
import io.kiloshard.sql.plan.LockReferenceTablesNode;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.LockingClause.WaitPolicy;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the locks on reference tables, for FOR UPDATE, FOR NO KEY UPDATE and triggers. See
 * journal/reference-locks.md.
 */
final class ReferenceLockPlanner {
  private record LockedSource(Source source, LockingClause clause) {
    Table getTable() {
      return requireNonNull(source.getTable());
    }
  }

  private final TypedStatement statement;
  private final Analysis analysis;
  private final List<LockedSource> lockedSources = new ArrayList<>();

  private ReferenceLockPlanner(TypedStatement statement) {
    this.statement = statement;
    analysis = statement.analysis();
    for (Block block : analysis.lockingBlocks()) {
      String clauses =
          requireNonNull(((Query) block.getStatement()).locking()).getText(analysis.sql());
      for (Source source : block.getSources()) {
        LockingClause clause = LockingClause.findClause(clauses, source.getItem().getVisibleName());
        if (clause != null && clause.strength().isExclusive()) {
          addSource(source, clause);
        }
      }
    }
  }

  /**
   * Returns the node that {@code nodeFactory} creates for {@code statement}, with the locks that it
   * needs.
   */
  static PlanNode addLocks(
      StatementPlanner planner,
      TypedStatement statement,
      Function<TypedStatement, PlanNode> nodeFactory) {
    return addCopyCheck(statement.analysis(), addRowLocks(planner, statement, nodeFactory));
  }

  /** See {@link CheckReferenceCopiesNode}. */
  private static PlanNode addCopyCheck(Analysis analysis, PlanNode input) {
    var targets = new HashSet<Table>();
    var readTables = new HashSet<Table>();
    var changedTables = new HashSet<Table>();
    for (Block write : analysis.writes()) {
      Table target = write.findWrittenTable();
      if (target != null && target.kind() == Table.Kind.REFERENCE && target.hasCascades()) {
        WriteReach reach = WriteReach.findEndPhase(analysis.catalog(), write);
        targets.add(target);
        readTables.addAll(reach.findReferenceTriggerReads());
        changedTables.addAll(reach.findChangedReferenceTables());
      }
    }
    return readTables.isEmpty()
            && changedTables.stream().noneMatch(InsertDefaults::computesDefaultInAction)
        ? input
        : new CheckReferenceCopiesNode(
            // A concurrent write holds its target while its actions lock their tables, home copy
            // first. Waiting for it with a lock on any of those would deadlock.
            Stream.concat(
                    sortTables(targets.stream()).stream(),
                    sortTables(Stream.concat(readTables.stream(), changedTables.stream())).stream())
                .distinct()
                .toList(),
            sortTables(changedTables.stream()),
            input);
  }

  private static List<Table> sortTables(Stream<Table> tables) {
    return tables.distinct().sorted(Comparator.comparing(table -> table.name().toSql())).toList();
  }

  private static PlanNode addRowLocks(
      StatementPlanner planner,
      TypedStatement statement,
      Function<TypedStatement, PlanNode> nodeFactory) {
    var locks = new ReferenceLockPlanner(statement);
    if (locks.lockedSources.isEmpty()) {
      return nodeFactory.apply(statement);
    }
    return locks.canReturnKeys()
        ? locks.planRowLocks(
            sql ->
                nodeFactory.apply(
                    TypedStatement.describeStatement(
                        planner, planner.parseText(sql, statement.getParameterTypes()))))
        : new LockReferenceTablesNode(
            sortTables(locks.lockedSources.stream().map(LockedSource::getTable)),
            nodeFactory.apply(statement));
  }

  /** A clause reaches the tables of a subquery in FROM, but not those of a WITH entry. */
  private void addSource(Source source, LockingClause clause) {
    Table table = source.getTable();
    Block subquery = source.getSubquery();
    if (table != null && table.kind() == Table.Kind.REFERENCE) {
      table.requirePrimaryKey();
      lockedSources.add(new LockedSource(source, clause));
    } else if (subquery != null && subquery.getCommonTable() == null) {
      subquery.getSources().forEach(inner -> addSource(inner, clause));
    }
  }

  private boolean canReturnKeys() {
    QueryBody.Select select = analysis.root().getSelect();
    return select != null
        && select.from().stream().noneMatch(ReferenceLockPlanner::hidesTables)
        && lockedSources.stream().allMatch(locked -> locked.source.getBlock() == analysis.root());
  }

  private static boolean hidesTables(FromItem item) {
    return item instanceof FromItem.Join join
        && (join.alias() != null || hidesTables(join.left()) || hidesTables(join.right()));
  }

  private PlanNode planRowLocks(Function<String, PlanNode> planner) {
    QueryBody.Select select = requireNonNull(analysis.root().getSelect());
    var query = (Query) analysis.root().getStatement();
    String keys =
        lockedSources.stream()
            .map(
                locked ->
                    formatKey(
                            locked.source.getPrimaryKey().stream()
                                .map(SourceColumn::getSql)
                                .toList())
                        + " AS kiloshard_key")
            .collect(joining(", "));
    var splicer = new Splicer(analysis.sql());
    if (select.isTableCommand()) {
      splicer.replaceSpan(
          new Span(select.span().start(), select.from().getFirst().span().start()),
          "SELECT *, " + keys + " FROM ");
    } else if (select.items().isEmpty()) {
      splicer.insertText(select.span().start() + "SELECT".length(), " " + keys + " ");
    } else {
      splicer.insertText(select.items().getLast().span().end(), ", " + keys + " ");
    }
    var wholeText = new Span(0, analysis.sql().length());
    PlanNode input = planner.apply(splicer.renderSpan(wholeText));
    splicer.replaceSpan(requireNonNull(query.locking()), "");
    // A probe would repeat a side effect, and such a statement runs on the home shard anyway.
    boolean needsProbe =
        analysis.root().getSubtreeSources().stream().anyMatch(Source::isDistributed)
            && !analysis.hasFeature(Analysis.Feature.WRITES_HOME);
    return new LockReferenceRowsNode(
        lockedSources.stream().map(ReferenceLockPlanner::createRowLock).toList(),
        statement.countColumns(),
        input,
        needsProbe ? planner.apply(splicer.renderSpan(wholeText)) : null);
  }

  /** SKIP LOCKED is decided on the home copy. On the others, the query waits for shared locks. */
  private static RowLock createRowLock(LockedSource locked) {
    Table table = locked.getTable();
    LockingClause clause = locked.clause;
    List<Column> key =
        table.requirePrimaryKey().getColumnNames().stream()
            .map(name -> table.findColumn(name).orElseThrow())
            .toList();
    List<String> columns =
        key.stream().map(column -> "t." + SqlText.quoteIdentifier(column.name())).toList();
    String definitions =
        IntStream.range(0, key.size())
            .mapToObj(index -> "f" + (index + 1) + " " + key.get(index).typeName())
            .collect(joining(", "));
    String select =
        "SELECT %1$s FROM %2$s t WHERE (%3$s) IN (SELECT * FROM pg_catalog.json_to_recordset($1::pg_catalog.json) AS k(%4$s)) ORDER BY %3$s "
            .formatted(
                formatKey(columns), table.name().toSql(), String.join(", ", columns), definitions);
    LockingClause copyClause =
        clause.waitPolicy() == WaitPolicy.SKIP_LOCKED
            ? new LockingClause(clause.strength(), List.of(), WaitPolicy.WAIT)
            : clause;
    return new RowLock(
        table,
        ShardStatement.ofTableWrite(table, select + clause.formatFor("t"), TypeOids.TEXT),
        ShardStatement.ofTableWrite(
            table,
            "SELECT pg_catalog.count(*) FROM (" + select + copyClause.formatFor("t") + ") locked",
            TypeOids.TEXT));
  }

  /** The fields of an anonymous row are called f1, f2 and so on. */
  private static String formatKey(List<String> columns) {
    return "pg_catalog.row_to_json(ROW(" + String.join(", ", columns) + "))::pg_catalog.text";
  }
}
