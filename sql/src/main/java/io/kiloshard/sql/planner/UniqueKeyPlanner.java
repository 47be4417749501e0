package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.plan.ClaimKeysNode;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.plan.Plan;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Statement;
import java.util.List;

/** Plans the writes that change global unique keys. */
final class UniqueKeyPlanner {
  private UniqueKeyPlanner() {}

  /**
   * Tests whether the statement needs {@link #planClaims}, and refuses one that would bypass a key.
   */
  static boolean needsClaims(Analysis analysis) {
    for (Block write : analysis.writes()) {
      if (!write.equals(analysis.root()) && changesKeys(write)) {
        throw SqlException.unsupported(
            "changing the key of unique constraint \"%s\" is not supported inside WITH"
                .formatted(listAffectedKeys(write).getFirst().name()),
            "Run the write as a separate statement in the same transaction.");
      }
    }
    // INSERT ... SELECT runs as a series of VALUES lists, each of which is planned again.
    return !listAffectedKeys(analysis.root()).isEmpty()
        && !(analysis.root().getStatement() instanceof Insert insert
            && InsertDefaults.findValuesRows(insert) == null);
  }

  static Plan planClaims(StatementPlanner planner, ParsedStatement parsed) {
    Block root = parsed.getAnalysis().root();
    Table table = requireNonNull(root.findWrittenTable());
    Statement statement = root.getStatement();
    List<GlobalUniqueKey> keys = listAffectedKeys(root);
    if (!isDelete(statement)) {
      keys.forEach(key -> key.requireClaims(table.name()));
    }
    String qualifier = root.getSources().getFirst().getQualifier();
    Description description =
        planner.getContext().describeStatement(parsed.getSql(), parsed.getDeclaredTypes());
    String recordingSql =
        OldKeys.addRecording(parsed.getAnalysis(), table, keys, description.parameterTypes());
    String sql =
        (recordingSql != null ? recordingSql : parsed.getSql().substring(0, statement.span().end()))
            + (root.getItems().isEmpty() ? " RETURNING " : ", ")
            + KeySql.formatShardKey(table, qualifier)
            + ", "
            + formatIsInserted(table, statement, qualifier)
            + ", "
            + keys.stream()
                .map(key -> new KeySql(table, key).formatKeyColumns(qualifier))
                .collect(joining(", "))
            + (recordingSql != null ? ", " + OldKeys.RETURNED_VALUE : "");
    Plan write = planner.planUnclaimedWrite(sql, description.parameterTypes());
    var general =
        new ClaimKeysNode(
            table,
            keys,
            statement,
            sql,
            description.parameterTypes(),
            description.fields() == null ? 0 : description.fields().size(),
            recordingSql != null,
            parsed.getAnalysis().root().getSubtreeSources().size() > 1
                || parsed.getAnalysis().routineCalls().readsTables(),
            write.root());
    return new Plan(
        description, ClaimFirstPlanner.planInsert(planner, parsed.getAnalysis(), general));
  }

  /** RETURNING cannot read the xmax of a row that an INSERT has routed to a partition. */
  private static String formatIsInserted(Table table, Statement statement, String qualifier) {
    if (!(statement instanceof Insert)) {
      return "'false'";
    }
    if (!table.hasTrait(Table.Trait.PARTITIONED)) {
      return "(" + qualifier + ".xmax = 0)::pg_catalog.text";
    }
    return statement.getAssignments().isEmpty()
        ? "'true'"
        : "kiloshard.%1$s(%2$s.tableoid, %2$s.ctid)::pg_catalog.text"
            .formatted(Functions.IS_INSERTED_ROW, qualifier);
  }

  /** Tests whether {@code write} can store a global unique key, which needs a claim. */
  static boolean changesKeys(Block write) {
    return !isDelete(write.getStatement()) && !listAffectedKeys(write).isEmpty();
  }

  private static boolean isDelete(Statement statement) {
    return statement instanceof Modification modification && modification.mayDelete();
  }

  private static List<GlobalUniqueKey> listAffectedKeys(Block write) {
    Table table = write.findWrittenTable();
    Statement statement = write.getStatement();
    return table == null
        ? List.of()
        : table.globalUniqueKeys().stream()
            .filter(
                key ->
                    statement instanceof Insert
                        || isDelete(statement)
                        || key.isAssignedImplicitly()
                        || statement.assignsAny(key.columns()))
            .toList();
  }
}
