package io.kiloshard.agent.transaction;

import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.PreparedFootprints;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TableSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that earlier agent epochs have left prepared on a shard.
 *
 * @param lockedTables all that they have written or locked, and the tables of which those are
 *     partitions
 */
public record InheritedTransactions(List<PreparedName> names, TableSet lockedTables) {
  private static final String SELECT_LOCKED_TABLES =
      """
      SELECT DISTINCT n.nspname, c.relname
        FROM pg_locks l
             CROSS JOIN LATERAL (SELECT l.relation
                                 UNION SELECT pg_catalog.pg_partition_ancestors(l.relation)) a (oid)
             JOIN pg_class c ON c.oid = a.oid
             JOIN pg_namespace n ON n.oid = c.relnamespace
       WHERE l.pid IS NULL AND l.mode <> 'AccessShareLock' AND c.relkind IN ('r', 'p')
      """;

  /**
   * Returns the user tables among {@code lockedTables}. Returns null if a page of another table may
   * change too, as by DDL or a write to a partition.
   */
  static @Nullable List<TableName> findWrittenTables(TableSet lockedTables, Catalog catalog) {
    Predicate<TableName> isLocked = name -> lockedTables.intersects(TableSet.of(List.of(name)));
    List<Table> tables =
        catalog.tables().stream().filter(table -> isLocked.test(table.name())).toList();
    return isLocked.test(Catalog.STORAGE_TABLE)
            || tables.stream().anyMatch(table -> table.hasTrait(Table.Trait.PARTITION))
        ? null
        : tables.stream().map(Table::name).toList();
  }

  /** Returns the rows that the transaction {@code name} may have written or locked. */
  public List<Footprint> listFootprints(PreparedName name) {
    return PreparedFootprints.decodeFootprints(name, lockedTables);
  }

  public static InheritedTransactions load(Connection connection) throws SQLException {
    List<PreparedName> names =
        Queries.queryColumn(
                connection,
                String.class,
                "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")
            .stream()
            .flatMap(name -> PreparedName.parse(name).stream())
            .toList();
    var tables = new ArrayList<TableName>();
    try (var query = connection.createStatement();
        var rows = query.executeQuery(SELECT_LOCKED_TABLES)) {
      while (rows.next()) {
        tables.add(new TableName(rows.getString(1), rows.getString(2)));
      }
    }
    return new InheritedTransactions(names, TableSet.of(tables).union(TableSet.OTHER_LOCKS));
  }
}
