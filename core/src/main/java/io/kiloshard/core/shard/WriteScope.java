package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a statement can change, which decides the cached pages that it invalidates.
 *
 * @param partitionColumns if not empty, the statement returns every row that it changes, with these
 *     as additional last columns in binary format. The agent removes them from the reply. A column
 *     that is listed again has its value from before the write, or NULL if that is unknown
 * @param returnsRows whether the client's own statement has RETURNING
 * @param target null unless the statement ends with a RETURNING list that sees its new rows
 */
public record WriteScope(
    List<TableName> tables,
    List<PartitionColumn> partitionColumns,
    boolean returnsRows,
    @Nullable Target target) {
  /** The scope of a statement that changes no row of a user table. */
  public static final WriteScope EMPTY = new WriteScope(List.of(), List.of(), true, null);

  /** How the statement names the written table, and which columns of existing rows it assigns. */
  public record Target(String qualifier, List<String> assignedColumns) {}

  /**
   * A statement that lists its partitions and {@code returnsRows} changes at most this many rows,
   * so one reply has all.
   */
  public static final int MAX_LISTED_ROWS = 64;

  /**
   * A column by whose values cached pages are invalidated.
   *
   * @param seed identifies the table and the column in a partition's hash
   */
  public record PartitionColumn(int seed, int typeOid) {
    public static PartitionColumn of(Table table, Column column) {
      return new PartitionColumn((table.name() + "." + column.name()).hashCode(), column.typeOid());
    }
  }

  /**
   * Creates the scope of a statement that may change any row of {@code tables}. Returns null if a
   * write can reach other tables.
   */
  public static @Nullable WriteScope ofTables(List<Table> tables) {
    return tables.stream().anyMatch(Table::hasIndirectWrites)
        ? null
        : new WriteScope(tables.stream().map(Table::name).toList(), List.of(), true, null);
  }
}
