package io.kiloshard.bench.verify;

/** The operation types. Each workload documents their arguments and rows. */
enum OperationType {
  NEXT_IDS,
  INCREMENT,
  READ_COUNTERS,
  TRANSFER,
  READ_TRANSFER,
  INSERT_ROW,
  DELETE_ROW,
  READ_ROW,
  SCAN_ROWS,
  STATIC_QUERY,
  READ_FINAL_ENTRIES,
  READ_FINAL_BALANCES
}
