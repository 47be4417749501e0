package io.kiloshard.core.shard;

import java.util.Map;

/** An agent's reply to {@link #METHOD}: why the self-test of a shard's snapshots has failed. */
public record SnapshotErrors(Map<String, String> errorsByShardName) {
  public static final String METHOD = "snapshot.list_errors";
}
