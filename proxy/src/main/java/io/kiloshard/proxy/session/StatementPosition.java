package io.kiloshard.proxy.session;

/** Where a statement stands among those that share an implicit transaction. */
public enum StatementPosition {
  /** The end of the Query message, or Sync, comes next. */
  LAST,
  /** Another statement of the same Query message follows. */
  IN_QUERY,
  /** A message other than Sync follows the Execute. */
  IN_PIPELINE
}
