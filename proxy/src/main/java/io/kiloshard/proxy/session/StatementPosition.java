package io.kiloshard.proxy.session;

/** Where a statement stands among those that share an implicit transaction. */
public enum StatementPosition {
  /** The only statement of a Query message, or the last before Sync. */
  LAST,
  /** One of several statements of a Query message. */
  IN_QUERY,
  /** A message other than Sync follows the Execute. */
  IN_PIPELINE
}
