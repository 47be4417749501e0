package io.kiloshard.core.error;

/**
 * The shards' replies to one statement may show only part of a transaction. No row has reached the
 * client, so the session runs the statement again.
 */
public final class ReadConflictException extends SqlException {
  private static final long serialVersionUID = 1L;

  public ReadConflictException() {
    super(SqlState.SERIALIZATION_FAILURE, "the statement could not read one state of all shards");
  }
}
