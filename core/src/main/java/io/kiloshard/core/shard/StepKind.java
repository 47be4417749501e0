package io.kiloshard.core.shard;

/** What one call is to its client's statement, by the access and effects that its plan declares. */
public enum StepKind {
  /** Selects no user rows, or is the whole statement, so it need not agree with another step. */
  INDEPENDENT_READ,
  /** Selects only rows that its statement writes or locks. */
  TARGET_READ,
  /** Selects rows that its statement does not lock. */
  SNAPSHOT_READ,
  /** Writes without selecting rows, as an INSERT of values does, or is the whole statement. */
  INDEPENDENT_WRITE,
  /** Writes or locks rows, and selects no others. */
  TARGET_WRITE,
  /** Writes or locks rows, and selects others too. */
  SNAPSHOT_WRITE;

  public static StepKind of(ShardCall call) {
    Effects effects = call.statement().effects();
    boolean writes = call.statement().access() != ShardStatement.Access.READ;
    if (call.isWholeStatement() || !effects.hasFlag(Effects.Flag.SCANS_ROWS)) {
      return writes ? INDEPENDENT_WRITE : INDEPENDENT_READ;
    }
    if (effects.hasFlag(Effects.Flag.SCANS_UNLOCKED_ROWS)) {
      return writes ? SNAPSHOT_WRITE : SNAPSHOT_READ;
    }
    return writes ? TARGET_WRITE : TARGET_READ;
  }

  /** Whether the step writes or locks. */
  public boolean writes() {
    return this == INDEPENDENT_WRITE || this == TARGET_WRITE || this == SNAPSHOT_WRITE;
  }

  public boolean isIndependent() {
    return this == INDEPENDENT_READ || this == INDEPENDENT_WRITE;
  }

  public boolean scansUnlockedRows() {
    return this == SNAPSHOT_READ || this == SNAPSHOT_WRITE;
  }
}
