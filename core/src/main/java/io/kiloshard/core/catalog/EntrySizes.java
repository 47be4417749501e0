package io.kiloshard.core.catalog;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;

/**
 * Refuses an entry of a global index that exceeds a B-tree's limit, and so could never be stored.
 */
final class EntrySizes {
  /** A B-tree accepts 2,704 bytes, with its own header and the bookkeeping columns. */
  private static final int MAX_ENTRY_BYTES = 2600;

  /** The largest fixed-size value, with its header and padding. */
  private static final int MAX_FIXED_COLUMN_BYTES = 32;

  private static final Set<Integer> FIXED_SIZE_TYPES =
      Set.of(
          TypeOids.BOOL,
          TypeOids.INT2,
          TypeOids.INT4,
          TypeOids.INT8,
          TypeOids.DATE,
          TypeOids.TIMESTAMP,
          TypeOids.TIMESTAMPTZ,
          TypeOids.UUID);

  private EntrySizes() {}

  /** Returns a condition that is true or raises 54000 for {@code columns} of {@code row}. */
  static String formatCheck(String row, List<Column> columns) {
    // The stored size depends on whether PostgreSQL has compressed a value.
    String size =
        "greatest(pg_catalog.pg_column_size(ROW(%1$s)), pg_catalog.octet_length(pg_catalog.record_send(ROW(%1$s))))"
            .formatted(
                columns.stream().map(column -> formatValue(row, column)).collect(joining(", ")));
    return "(%1$s OR %2$s <= %3$s OR kiloshard.reject_entry_size(%2$s, %3$s))"
        .formatted(formatIsSmall(row, columns), size, MAX_ENTRY_BYTES);
  }

  /** Passes most entries of texts and fixed-size values, without the cost of encoding them. */
  private static String formatIsSmall(String row, List<Column> columns) {
    var size = new StringBuilder().append(MAX_FIXED_COLUMN_BYTES * (columns.size() + 1));
    for (Column column : columns) {
      if (column.typeOid() == TypeOids.TEXT || column.typeOid() == TypeOids.VARCHAR) {
        size.append(
            " + coalesce(pg_catalog.octet_length(%s), 0)::pg_catalog.int8"
                .formatted(formatValue(row, column)));
      } else if (!FIXED_SIZE_TYPES.contains(column.typeOid())) {
        return "false";
      }
    }
    return size + " <= " + MAX_ENTRY_BYTES;
  }

  private static String formatValue(String row, Column column) {
    return row + '.' + SqlText.quoteIdentifier(column.name());
  }
}
