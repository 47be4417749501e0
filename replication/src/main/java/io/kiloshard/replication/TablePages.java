package io.kiloshard.replication;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/** The storage of a table, for a scan in ranges of pages. */
public final class TablePages {
  /** A table and its partitions, in each of which a range of pages selects rows. */
  private static final String PARTITIONS_SQL =
      "CAST(? AS regclass) root, LATERAL (SELECT root UNION SELECT relid FROM pg_catalog.pg_partition_tree(root)) tree(relid)";

  private TablePages() {}

  public static long countPages(Connection connection, TableName table) throws SQLException {
    return Queries.queryValue(
        connection,
        Long.class,
        "SELECT coalesce(max(pg_catalog.pg_relation_size(relid)), 0) / current_setting('block_size')::int FROM "
            + PARTITIONS_SQL,
        table.toSql());
  }

  public static boolean hasToastedValues(Connection connection, TableName table)
      throws SQLException {
    return Queries.queryValue(
        connection,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM "
            + PARTITIONS_SQL
            + ", pg_catalog.pg_class c WHERE c.oid = relid AND pg_catalog.pg_relation_size(c.reltoastrelid) > 0)",
        table.toSql());
  }

  /** The result changes when a rewrite gives the rows of {@code table} other pages. */
  public static long queryFileNode(Connection connection, TableName table) throws SQLException {
    return Queries.queryValue(
        connection,
        Long.class,
        "SELECT coalesce(sum(pg_catalog.pg_relation_filenode(relid)::int8), 0)::int8 FROM "
            + PARTITIONS_SQL,
        table.toSql());
  }

  /** Returns a condition to append to a WHERE clause. {@code endPage} is exclusive. */
  public static String formatPageRange(long startPage, long endPage) {
    return " AND ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(startPage, endPage);
  }
}
