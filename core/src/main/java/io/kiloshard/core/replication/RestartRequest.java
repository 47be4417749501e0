package io.kiloshard.core.replication;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.Address;

/**
 * Tells a shard node's launcher to start it again as a standby of {@code primary}. The controller
 * leaves it in the node's data directory and stops the server.
 */
public record RestartRequest(int formatVersion, Repair repair, Address primary) {
  public static final int FORMAT_VERSION = 1;
  public static final String FILE_NAME = "kiloshard_restart.json";

  /** What happens to the data directory before the start. */
  public enum Repair {
    NONE,
    /** Runs pg_rewind, and rebuilds the node if that fails. */
    REWIND,
    /** Replaces the data directory with a base backup. */
    REBUILD
  }

  public RestartRequest {
    Json.checkFormatVersion(FILE_NAME, formatVersion, FORMAT_VERSION);
  }
}
