package io.kiloshard.proxy.routing;

/** Why the {@link StatementExecutor} repeats an attempt. */
enum RetryReason {
  /** A shard has a newer catalog than the one for which the attempt was planned. */
  STALE_CATALOG,
  /** The replies may not show one state of all shards. */
  READ_CONFLICT,
  /** A read at a timestamp was refused, or has reached a call that cannot read at one. */
  TIMESTAMP_REFUSED,
  /** The attempt has reached a table that its cut lacks. */
  TABLE_OUTSIDE_CUT,
  /** The order in which the attempt locked on several shards may have caused a deadlock. */
  DEADLOCK
}
