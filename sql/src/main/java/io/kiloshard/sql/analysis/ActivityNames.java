package io.kiloshard.sql.analysis;

import static io.kiloshard.core.activity.ActivitySection.COUNTERS;
import static io.kiloshard.core.activity.ActivitySection.LOCKS;
import static io.kiloshard.core.activity.ActivitySection.RESET;
import static io.kiloshard.core.activity.ActivitySection.SESSIONS;
import static io.kiloshard.core.activity.ActivitySection.SIGNALS;
import static io.kiloshard.core.activity.ActivitySection.STATEMENTS;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.error.SqlException;
import java.util.Map;
import java.util.Set;

/** The views and functions that describe the whole cluster, and the sections that each needs. */
public final class ActivityNames {
  public static final Map<String, Set<ActivitySection>> RELATIONS =
      Map.of(
          "pg_stat_activity", Set.of(SESSIONS),
          "pg_locks", Set.of(SESSIONS, LOCKS),
          "pg_stat_statements", Set.of(STATEMENTS),
          "pg_stat_database", Set.of(COUNTERS),
          "pg_stat_database_conflicts", Set.of(COUNTERS),
          "pg_stat_bgwriter", Set.of(COUNTERS),
          "pg_stat_archiver", Set.of(COUNTERS),
          "pg_stat_wal", Set.of(COUNTERS),
          "pg_stat_replication", Set.of());

  public static final Map<String, Set<ActivitySection>> FUNCTIONS =
      Map.of(
          "pg_blocking_pids", Set.of(SESSIONS, LOCKS),
          "pg_cancel_backend", Set.of(SIGNALS),
          "pg_terminate_backend", Set.of(SIGNALS),
          "pg_stat_statements_reset", Set.of(RESET));

  private ActivityNames() {}

  /** Throws 0A000 for the body of a view or a function, which a shard would evaluate by itself. */
  public static void checkUnused(Analysis analysis) {
    if (analysis.hasFeature(Analysis.Feature.READS_ACTIVITY)) {
      throw SqlException.unsupported(
          "the views and functions of the cluster's activity, such as pg_locks, are not supported in a view or a function",
          "Run the query directly.");
    }
  }
}
