package io.kiloshard.controller.replication;

import org.jspecify.annotations.Nullable;

/**
 * Asks the leading controller to replace a shard's primary. It does nothing unless the shard is
 * still in {@code term}, so it may be sent again.
 *
 * @param target the new primary, or null for any promotable standby
 * @param force promotes {@code target} even if it may lack acknowledged writes
 * @param isRestart whether {@code restart} asks, which also closes the sessions that hold advisory
 *     locks
 */
public record PrimaryChange(
    int shardId, long term, @Nullable String target, boolean force, boolean isRestart) {
  public static final String METHOD = "replication.change_primary";
}
