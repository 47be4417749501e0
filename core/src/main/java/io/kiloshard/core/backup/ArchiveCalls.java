package io.kiloshard.core.backup;

import org.jspecify.annotations.Nullable;

/** The control methods with which the leading controller has the agents archive their shards. */
public final class ArchiveCalls {
  /** The metadata record with the operator's request. */
  public static final String RECORD_PATH = "backup";

  /** Takes an {@link Update}, and returns whether the shard's archived WAL has a base backup. */
  public static final String UPDATE_METHOD = "backup.update_archive";

  /** Takes a {@link Point} that follows an update, and returns its {@link WalPosition}. */
  public static final String POINT_METHOD = "backup.archive_point";

  /** The physical replication slot that retains a shard's WAL until it is archived. */
  public static final String SLOT_NAME = "kiloshard_backup";

  /** Selects a number that differs for each start of a server. */
  public static final String SELECT_INCARNATION =
      "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint";

  /** Drops {@link #SLOT_NAME}, if it exists. */
  public static final String DROP_SLOT =
      "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%s'"
          .formatted(SLOT_NAME);

  /**
   * The operator's part of {@link #RECORD_PATH}.
   *
   * @param directory the archive, or null to end archiving
   */
  public record Request(@Nullable String directory, long requestMillis) {}

  /**
   * Copies the new WAL.
   *
   * @param baseMillis names the base backup to take, unless the shard has this or a later one
   */
  public record Update(int shardId, Request request, long baseMillis) {}

  /**
   * Copies the WAL up to a restore point.
   *
   * @param incarnation the result of {@link #SELECT_INCARNATION} in the session that created it
   */
  public record Point(int shardId, long incarnation, long endLsn) {}

  private ArchiveCalls() {}
}
