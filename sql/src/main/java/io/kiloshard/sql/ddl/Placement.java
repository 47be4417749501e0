package io.kiloshard.sql.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Kiloshard's table options. With neither a shard key nor {@code reference}, a table is unsharded.
 *
 * @param parent a table name as SQL
 * @param replacesExisting true for ALTER TABLE; false for CREATE TABLE, which with IF NOT EXISTS
 *     leaves an existing table alone
 */
public record Placement(
    @Nullable String shardKey,
    @Nullable String parent,
    boolean reference,
    boolean replacesExisting) {
  public Placement {
    if (reference && shardKey != null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "options reference and shard_key exclude each other");
    }
    if (parent != null && shardKey == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "option parent requires option shard_key");
    }
  }
}
