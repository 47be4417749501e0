package io.kiloshard.core.error;

/**
 * A shard did not execute a statement because it was planned for an older catalog. The proxy has
 * loaded the newer catalog, so the statement can be planned again.
 */
public final class StaleCatalogException extends SqlException {
  private static final long serialVersionUID = 1L;

  public StaleCatalogException() {
    super(SqlState.SERIALIZATION_FAILURE, "the schema changed while the statement was running");
  }
}
