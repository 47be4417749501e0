package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.plan.EntryTable;
import io.kiloshard.sql.plan.InsertEntriesFirstNode;
import io.kiloshard.sql.plan.InsertSelectNode;
import io.kiloshard.sql.plan.InsertValuesNode;
import io.kiloshard.sql.plan.MaintainIndexesNode;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.ValuesPlan;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Statement;
import java.util.Arrays;
import java.util.List;

/** Adds the maintenance of global indexes to the plan of a write. */
final class IndexPlanner {
  private IndexPlanner() {}

  /** Returns {@code plain} if the statement needs no entries. */
  static Plan addMaintenance(NodePlanner nodes, Analysis analysis, Plan plain) {
    Block root = analysis.root();
    for (Block write : analysis.writes()) {
      if (write != root && !listAffectedIndexes(write).isEmpty()) {
        throw SqlException.unsupported(
            "this write to table "
                + requireNonNull(write.findWrittenTable()).name()
                + " would bypass a global index",
            "Write to the indexed table, outside WITH.");
      }
    }
    List<GlobalIndex> indexes = listAffectedIndexes(root);
    // INSERT ... SELECT runs as a series of VALUES lists, each of which is planned here again.
    if (indexes.isEmpty() || plain.root() instanceof InsertSelectNode) {
      return plain;
    }
    Table table = requireNonNull(root.findWrittenTable());
    String qualifier = root.getSources().getFirst().getQualifier();
    String sql =
        root.getStatement().span().getText(analysis.sql())
            + (plain.description().fields() == null ? " RETURNING " : ", ")
            + indexes.stream()
                .map(index -> new EntryTable(table, index).formatRowEntry(qualifier))
                .collect(joining(", "));
    Plan write =
        nodes.planUnchanged(nodes.planner().parseText(sql, plain.description().parameterTypes()));
    var general = new MaintainIndexesNode(table, indexes, plain.countColumns(), write.root());
    return plain.withRoot(
        plain.root() instanceof InsertValuesNode insert
            ? planEntriesFirst(insert, (Insert) root.getStatement(), general)
            : general);
  }

  private static PlanNode planEntriesFirst(
      InsertValuesNode node, Insert insert, MaintainIndexesNode general) {
    List<int[]> parameterIndexes =
        general.indexes().stream()
            .map(
                index ->
                    index.columns().stream()
                        .mapToInt(name -> findOnlyParameter(node.values(), insert, name))
                        .toArray())
            .toList();
    return parameterIndexes.stream().flatMapToInt(Arrays::stream).allMatch(index -> index >= 0)
        ? new InsertEntriesFirstNode(node, parameterIndexes, general)
        : general;
  }

  /**
   * Returns the parameter that is the only value that the statement can store in a column, or -1.
   */
  private static int findOnlyParameter(ValuesPlan values, Insert insert, String columnName) {
    int cellIndex = insert.columns().indexOf(columnName);
    return values.rows().size() > 1 || cellIndex < 0 || insert.assignsAny(List.of(columnName))
        ? -1
        : values.rows().getFirst().cellParameterIndexes()[cellIndex];
  }

  private static List<GlobalIndex> listAffectedIndexes(Block write) {
    Table table = write.findWrittenTable();
    Statement statement = write.getStatement();
    return table == null
        ? List.of()
        : table.listLookupIndexes().stream()
            .filter(index -> statement instanceof Insert || statement.assignsAny(index.columns()))
            .toList();
  }
}
