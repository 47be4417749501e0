package io.kiloshard.metadata;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;

/** ZooKeeper did not confirm an operation. A write may or may not have been applied. */
public final class MetadataException extends SqlException {
  private static final long serialVersionUID = 1L;

  public MetadataException(String reason) {
    super(SqlState.UNAVAILABLE, "the metadata service is unavailable: " + reason);
  }
}
