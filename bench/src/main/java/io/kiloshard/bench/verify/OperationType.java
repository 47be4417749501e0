package io.kiloshard.bench.verify;

/** The operation types. Each workload documents their arguments and rows. */
enum OperationType {
  NEXT_IDS,
  INSERT_SERIAL,
  INCREMENT,
  READ_COUNTERS,
  TRANSFER,
  READ_TRANSFER,
  INSERT_ROW,
  DELETE_ROW,
  READ_ROW,
  SCAN_ROWS,
  STATIC_QUERY,
  SET_DEFAULT,
  INSERT_DEFAULTS,
  LOCKED_INCREMENT,
  WRITE_GROUP,
  READ_VERSIONS,
  READ_SNAPSHOT,
  READ_FINAL_ENTRIES,
  READ_FINAL_BALANCES
}
