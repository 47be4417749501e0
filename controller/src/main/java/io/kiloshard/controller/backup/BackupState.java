package io.kiloshard.controller.backup;

import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.json.Json;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operator's request to archive, and the leader's last result. Stored in ZooKeeper.
 *
 * @param directory the archive, or null while the cluster is not archived
 * @param requestMillis the time of the last {@code backup create}, which names its base backups
 * @param completedRequestMillis the last request that has a restore point
 * @param lastPointMillis the time of the last restore point, or 0
 * @param error why the last attempt at a restore point failed
 */
public record BackupState(
    int formatVersion,
    @Nullable String directory,
    long requestMillis,
    long completedRequestMillis,
    long lastPointMillis,
    @Nullable String error) {
  private static final int FORMAT_VERSION = 1;

  public static final BackupState NONE = new BackupState(FORMAT_VERSION, null, 0, 0, 0, null);

  public BackupState {
    Json.checkFormatVersion("the backup state", formatVersion, FORMAT_VERSION);
  }

  BackupState withRequest(@Nullable String newDirectory) {
    return new BackupState(
        formatVersion,
        newDirectory,
        // The request must follow each scheduled base backup, also after a clock was ahead.
        Math.max(System.currentTimeMillis(), Math.max(requestMillis, lastPointMillis) + 1),
        completedRequestMillis,
        Objects.equals(directory, newDirectory) ? lastPointMillis : 0,
        null);
  }

  BackupState withoutResults() {
    return new BackupState(formatVersion, directory, requestMillis, 0, 0, null);
  }

  BackupState withPoint(RestorePoint point) {
    long oldestBaseMillis =
        point.shards().values().stream().mapToLong(WalPosition::baseMillis).min().orElseThrow();
    return new BackupState(
        formatVersion, directory, requestMillis, oldestBaseMillis, point.timeMillis(), null);
  }

  BackupState withError(@Nullable String newError) {
    return new BackupState(
        formatVersion, directory, requestMillis, completedRequestMillis, lastPointMillis, newError);
  }
}
