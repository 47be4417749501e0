package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The partitions whose rows move through their top-level table. PostgreSQL hashes an enum by its
 * OIDs, and a foreign key action can change the partition key of an outdated copy, so a row can
 * belong to another partition on the target.
 */
record PartitionRoots(Map<TableName, TableName> rootsByPartition) {
  static final PartitionRoots NONE = new PartitionRoots(Map.of());

  /**
   * The operator class of an enum, and of a type that can contain one, is polymorphic. A
   * partitioned table depends on each column that its key reads.
   */
  private static final String LIST_SQL =
      """
      SELECT leaf_schema.nspname, leaf.relname, root_schema.nspname, root.relname,
             root.oid IN (SELECT pg_catalog.pg_partition_root(partrelid) FROM pg_partitioned_table
                            JOIN pg_opclass c ON c.oid = ANY (partclass) JOIN pg_type t ON t.oid = opcintype
                           WHERE partstrat = 'h' AND typtype = 'p'),
             coalesce(key_names, '{}'), has_assigned_key
        FROM pg_class leaf JOIN pg_namespace leaf_schema ON leaf_schema.oid = leaf.relnamespace
        JOIN pg_class root ON root.oid = pg_catalog.pg_partition_root(leaf.oid)
        JOIN pg_namespace root_schema ON root_schema.oid = root.relnamespace
        LEFT JOIN (SELECT pg_catalog.pg_partition_root(partrelid), array_agg(attname::text), bool_or(attnum = ANY (conkey))
                     FROM pg_partitioned_table JOIN pg_constraint ON conrelid = partrelid AND %s
                     JOIN pg_depend ON (classid, objid, refobjid, deptype) = ('pg_class'::regclass, partrelid, partrelid, 'i')
                     JOIN pg_attribute ON (attrelid, attnum) = (objid, objsubid)
                    GROUP BY 1) actions (root_oid, key_names, has_assigned_key) ON root_oid = root.oid
       WHERE leaf.relispartition AND leaf.relkind = 'r'
      """
          .formatted(BucketRows.UPDATING_FOREIGN_KEY_CONDITION);

  static PartitionRoots queryRoots(Connection source, Catalog catalog) throws SQLException {
    var roots = new HashMap<TableName, TableName>();
    try (Statement statement = source.createStatement()) {
      ResultSet row = statement.executeQuery(LIST_SQL);
      while (row.next()) {
        var root = new TableName(row.getString(3), row.getString(4));
        if (row.getBoolean(5)
            || row.getBoolean(7)
            || hasTriggerColumn(catalog, root, MovingTable.readNames(row, 6))) {
          roots.put(new TableName(row.getString(1), row.getString(2)), root);
        }
      }
    }
    return new PartitionRoots(roots);
  }

  private static boolean hasTriggerColumn(Catalog catalog, TableName root, Set<String> names) {
    return !names.isEmpty()
        && catalog.findTable(root).stream()
            .flatMap(table -> MovingTable.listTriggerColumns(catalog, table).stream())
            .anyMatch(names::contains);
  }

  /** Returns the table through which the rows of {@code name} move. */
  TableName getMovingName(TableName name) {
    return rootsByPartition.getOrDefault(name, name);
  }

  List<Table> replacePartitions(Catalog catalog, List<Table> tables) {
    return tables.stream()
        .map(table -> getMovingName(table.name()))
        .distinct()
        .map(name -> catalog.findTable(name).orElseThrow())
        .toList();
  }
}
