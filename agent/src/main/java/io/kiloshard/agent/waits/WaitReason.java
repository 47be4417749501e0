package io.kiloshard.agent.waits;

import java.util.Locale;

/** What a request waits for in an agent, in the usual order. See docs/agent.md. */
public enum WaitReason {
  /** A schema change has locked or is draining one of the statement's tables. */
  TABLE_LOCK,

  /** An earlier statement has the turn for the same row. */
  ROW,

  /** A prepared transaction has written the statement's rows. */
  FENCE,

  /** The commits below the read's timestamp, or the snapshot at that timestamp. */
  READ_TIMESTAMP,

  /** Another session holds the advisory lock, or may hold it under an earlier epoch. */
  ADVISORY_LOCK,

  /** A catalog change is committing. */
  CATALOG,

  /** The statement's bucket is changing its owner. */
  CUTOVER,

  /** A write that waits for the same rows must first prove that it has its snapshot. */
  SNAPSHOT_PROBE,

  /** A cut holds the commit, or the request takes a cut. */
  CUT,

  /** Other transactions' reservations of an escrow column. */
  ESCROW,

  /** The next batch. */
  BATCH,

  /** A backend of its own. */
  BACKEND,

  /** The turn of a read that needs much CPU time. */
  REPORT_QUEUE,

  /** PostgreSQL runs the statement, which includes its waits for PostgreSQL's locks. */
  POSTGRESQL,

  /** A step of a commit or rollback, with its flush and the standby's acknowledgement. */
  COMMIT,

  /** The reply waits until the writes that it reveals have committed and reached the caches. */
  PAGE_CACHE,

  /** The reply waits for the flush of an asynchronous commit. */
  WAL_FLUSH,

  /** The reply waits until the agent's disk is a witness of the commit. */
  COMMIT_RECORD,

  /** The reply waits until the primary's read lease is valid again. */
  READ_LEASE;

  /** Returns the name in metrics and error messages. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
