package io.kiloshard.sql.ddl;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Kiloshard's table options. With neither a shard key nor {@code reference}, a table is unsharded.
 *
 * @param parent a table name as SQL
 * @param keepsIds whether an ID column accepts any value, and therefore does not route
 * @param replacesExisting true for ALTER TABLE; false for CREATE TABLE, which with IF NOT EXISTS
 *     leaves an existing table alone
 */
public record Placement(
    @Nullable String shardKey,
    @Nullable String parent,
    boolean reference,
    boolean keepsIds,
    boolean replacesExisting) {
  public Placement {
    if (reference && shardKey != null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "options reference and shard_key exclude each other");
    }
    if ((parent != null || keepsIds) && shardKey == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "options parent and keep_ids require option shard_key");
    }
  }

  /** Returns the placement of a new table that is sharded by the hash of {@code shardKey}. */
  public static Placement ofShardKey(String shardKey) {
    return new Placement(shardKey, null, false, false, false);
  }
}
