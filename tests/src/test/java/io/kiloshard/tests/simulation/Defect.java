package io.kiloshard.tests.simulation;

/** A rule that the {@link ClusterSimulation} removes, to show that its checks notice. */
enum Defect {
  NONE,
  /** The proxy accepts every reply to a query. */
  NO_VALIDATION,
  /** Writes declare no table, so they get no fence and no cut holds them. */
  WRITES_DECLARE_NO_TABLE,
  /** A query of a cut reads the current state. */
  SNAPSHOT_IMPORT_IS_IGNORED,
  /** A repeated attempt keeps the writes of the earlier one. */
  SAVEPOINT_UNDOES_NOTHING
}
