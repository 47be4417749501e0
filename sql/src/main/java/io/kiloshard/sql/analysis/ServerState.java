package io.kiloshard.sql.analysis;

import io.kiloshard.core.error.SqlException;
import java.util.regex.Pattern;

/**
 * Refuses the system relations and functions that describe one server's data, backends or files.
 */
public final class ServerState {
  /** The statistics views whose counters the proxy sums over all shards. */
  public static final Pattern SUMMED_VIEWS =
      Pattern.compile("pg_stat(io)?_(user|all)_(tables|indexes)");

  private static final Pattern RELATIONS =
      Pattern.compile(
          "pg_(stat(io)?_\\w+|stats(_ext\\w*)?|statistic(_ext_data)?|locks|prepared_(statements|xacts)"
              + "|replication_origin_status|backend_memory_contexts|shmem_allocations\\w*|aios)");

  private static final Pattern FUNCTIONS =
      Pattern.compile(
          "pg_(stat_get_\\w+|lock_status|\\w*blocking_pids|show_all_settings|cursor|prepared_(statement|xact)"
              + "|get_replication_slots|logical_slot_\\w+|\\w+_(physical|logical)_replication_slot|control_(checkpoint|recovery)|last_committed_xact|xact_commit_timestamp\\w*"
              + "|relation_filepath|current_xact_id_if_assigned)|txid_current_if_assigned|inet_server_(addr|port)");

  private ServerState() {}

  static void checkRelation(String name) {
    if (RELATIONS.matcher(name).matches() && !SUMMED_VIEWS.matcher(name).matches()) {
      throw createError("relation " + name);
    }
  }

  static void checkFunction(String name) {
    if (FUNCTIONS.matcher(name).matches()) {
      throw createError("function " + name);
    }
  }

  public static SqlException createError(String subject) {
    return SqlException.unsupported(
        subject + " is not supported, because it would describe only one shard",
        "Use pg_stat_activity, pg_locks, pg_stat_statements, the metrics or the command kiloshard status.");
  }
}
