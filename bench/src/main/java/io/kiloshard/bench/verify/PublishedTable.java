package io.kiloshard.bench.verify;

import java.util.Locale;

/** The tables of other workloads whose changes {@link StreamWorkload} reads. */
enum PublishedTable {
  ACCOUNTS,
  ENTRIES,
  SHARDED_COUNTERS,
  UNSHARDED_COUNTERS,
  REFERENCE_COUNTERS,
  ORDERS,
  UNIQUE;

  static PublishedTable parseTableName(String tableName) {
    return valueOf(tableName.replace("verify_", "").toUpperCase(Locale.ROOT));
  }

  static PublishedTable getByOrdinal(long ordinal) {
    return values()[Math.toIntExact(ordinal)];
  }

  String getTableName() {
    return "verify_" + name().toLowerCase(Locale.ROOT);
  }

  /** Returns how many of the first columns identify a row. */
  int getKeyColumnCount() {
    return this == ENTRIES || this == UNIQUE ? 2 : 1;
  }
}
