package io.kiloshard.controller.backup;

import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.json.Json;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When an archive gets new base backups, and how long it keeps restore points. It is stored in the
 * archive.
 *
 * @param baseIntervalMillis 0 for no base backups except those of {@code backup create}
 * @param retentionMillis 0 to keep all points
 */
public record BackupSchedule(int formatVersion, long baseIntervalMillis, long retentionMillis) {
  private static final int FORMAT_VERSION = 1;
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887498949;

  static final BackupSchedule DEFAULT =
      new BackupSchedule(
          FORMAT_VERSION, Duration.ofDays(1).toMillis(), Duration.ofDays(7).toMillis());

  /** That of an archive which commit 32eb72d9 or an earlier one created. */
  static final BackupSchedule MANUAL = new BackupSchedule(FORMAT_VERSION, 0, 0);

  public BackupSchedule {
    Json.checkFormatVersion("the backup schedule", formatVersion, FORMAT_VERSION);
  }

  /** A null argument keeps its value. */
  BackupSchedule withValues(@Nullable Long newIntervalMillis, @Nullable Long newRetentionMillis) {
    return new BackupSchedule(
        formatVersion,
        Objects.requireNonNullElse(newIntervalMillis, baseIntervalMillis),
        Objects.requireNonNullElse(newRetentionMillis, retentionMillis));
  }

  /**
   * Returns when the shard's latest base backup was due. The shards' times are spread evenly over
   * the interval, whatever their number, so that few copy at once.
   */
  long computeBaseMillis(int shardId, long requestMillis, long nowMillis) {
    long firstMillis =
        requestMillis + (long) (baseIntervalMillis * (1 - shardId * GOLDEN_RATIO_FRACTION % 1));
    return baseIntervalMillis == 0 || nowMillis < firstMillis
        ? requestMillis
        : nowMillis - (nowMillis - firstMillis) % baseIntervalMillis;
  }

  /**
   * Returns the oldest of {@code points} to keep, if an older one can be deleted. It keeps at least
   * as many points as fit into the retention time, so neither a clock that jumps ahead nor an
   * outage deletes the history.
   */
  Optional<Long> findOldestRetainedPoint(NavigableSet<Long> points, long pointIntervalMillis) {
    if (retentionMillis == 0 || points.isEmpty()) {
      return Optional.empty();
    }
    long maxMillis = points.last() - retentionMillis;
    return points.descendingSet().stream()
        .skip(retentionMillis / pointIntervalMillis)
        .filter(pointMillis -> pointMillis <= maxMillis)
        .findFirst()
        .filter(pointMillis -> pointMillis > points.first());
  }

  public String formatSummary() {
    return "Scheduled base backups: %s; restore points are kept %s"
        .formatted(
            baseIntervalMillis == 0
                ? "none"
                : "every " + DurationSyntax.formatMillis(baseIntervalMillis),
            retentionMillis == 0
                ? "until 'backup prune'"
                : "for " + DurationSyntax.formatMillis(retentionMillis));
  }
}
