package io.kiloshard.cli.importer;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.SequencePositions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Carries over the positions of sequences, which logical decoding omits. */
final class Sequences {
  private static final int MAX_CALLS_PER_STATEMENT = 500;

  /** A column that gets global IDs instead of the values of its sequence. */
  private record IdColumn(TableName table, String name) {}

  private Sequences() {}

  /** Describes each global ID column with a value on the source that the cluster could issue. */
  static List<String> listIdCollisions(Connection rowReader, Connection target, ImportPlan plan)
      throws SQLException {
    long nextId = Queries.queryValue(target, Long.class, "SELECT kiloshard.next_id()");
    var problems = new ArrayList<String>();
    for (IdColumn column : listGlobalIdColumns(target, plan)) {
      if (Queries.queryValue(
          rowReader,
          Boolean.class,
          "SELECT EXISTS (SELECT FROM %s WHERE %s >= %d)"
              .formatted(column.table().toSql(), SqlText.quoteIdentifier(column.name()), nextId))) {
        problems.add(
            "new global IDs could collide with column %s of %s, which has values above %d; give its sequence an option such as MAXVALUE, so that it keeps using the sequence"
                .formatted(column.name(), column.table(), nextId));
      }
      problems.addAll(listNarrowReferences(rowReader, column, plan));
    }
    return problems;
  }

  /** Names the columns that refer to {@code column}, at any depth, and cannot hold a global ID. */
  private static List<String> listNarrowReferences(
      Connection source, IdColumn column, ImportPlan plan) throws SQLException {
    return Queries.queryColumn(
        source,
        String.class,
        """
        WITH RECURSIVE columns (relation, number) AS (
          SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = ?::regclass AND attname = ?
          UNION
          SELECT conrelid, conkey[array_position(confkey, number)] FROM columns
            JOIN pg_constraint ON confrelid = relation AND number = ANY (confkey) AND conparentid = 0
        )
        SELECT format('change column %I of %s to bigint, since it refers to a column that gets global IDs', attname, c.oid::regclass)
          FROM columns JOIN pg_attribute ON (attrelid, attnum) = (relation, number) JOIN pg_type t ON t.oid = atttypid
               JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace
         WHERE typlen IN (2, 4) AND format('TABLE %s.%s', nspname, relname) = ANY (?::text[]) ORDER BY 1
        """,
        column.table().toSql(),
        column.name(),
        plan.listLabels());
  }

  private static List<IdColumn> listGlobalIdColumns(Connection target, ImportPlan plan)
      throws SQLException {
    Set<TableName> names =
        plan.tables().stream().map(SourceTable::rootName).collect(Collectors.toSet());
    var columns = new ArrayList<IdColumn>();
    try (Statement statement = target.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT table_schema, table_name, pg_catalog.unnest(global_id_columns) FROM kiloshard.tables")) {
      while (row.next()) {
        var table = new TableName(row.getString(1), row.getString(2));
        if (names.contains(table)) {
          columns.add(new IdColumn(table, row.getString(3)));
        }
      }
    }
    return columns;
  }

  /**
   * Returns the quoted names of the imported sequences. That of a global ID column counts too,
   * since other tables and the application can call it.
   */
  static List<String> listImportedSequences(Connection source, ImportPlan plan)
      throws SQLException {
    return Queries.queryColumn(
        source,
        String.class,
        "SELECT format('%I.%I', schemaname, sequencename) FROM pg_sequences"
            + " WHERE format('SEQUENCE %s.%s', schemaname, sequencename) = ANY (?::text[])",
        (Object) plan.beforeRows().stream().map(SchemaDump.Entry::getLabel).toArray(String[]::new));
  }

  static void copyPositions(Connection source, Connection target, List<String> names)
      throws SQLException {
    for (int start = 0; start < names.size(); start += MAX_CALLS_PER_STATEMENT) {
      List<String> batch =
          names.subList(start, Math.min(names.size(), start + MAX_CALLS_PER_STATEMENT));
      List<String> calls = SequencePositions.listSetvalCalls(source, batch);
      TargetCluster.executeScript(target, "SELECT " + String.join(", ", calls));
    }
  }
}
