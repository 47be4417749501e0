package io.kiloshard.controller.backup;

import io.kiloshard.core.json.Json;
import java.util.Map;

/**
 * Leads from an archive, or from a copy of it, to the archives that hold the current {@link
 * IdNumberClaims}.
 *
 * @param directoriesByClusterId for the archive's cluster and each one that it was restored from
 * @param inode that of the archive's point directory, which differs in a copy, or {@link
 *     #SUPERSEDED} once the cluster archives elsewhere
 */
record ArchiveLocations(int formatVersion, Map<String, String> directoriesByClusterId, long inode) {
  static final long SUPERSEDED = -1;

  private static final int FORMAT_VERSION = 1;

  ArchiveLocations {
    Json.checkFormatVersion("the archive locations", formatVersion, FORMAT_VERSION);
  }

  ArchiveLocations(Map<String, String> directoriesByClusterId, long inode) {
    this(FORMAT_VERSION, directoriesByClusterId, inode);
  }
}
