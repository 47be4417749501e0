package io.kiloshard.proxy.transport;

/** Why a statement or a transaction has taken a cut. The name is a label of the metric. */
public enum CutReason {
  /** An earlier attempt at the statement did not read one state. */
  CONFLICT,
  /** The same for a statement that writes, or whose transaction has written. */
  WRITE,
  /** An earlier attempt was the victim of a deadlock. */
  DEADLOCK,
  /** The statement is too slow to hold commits between its steps. */
  SLOW_STATEMENT,
  REPEATABLE_READ
}
