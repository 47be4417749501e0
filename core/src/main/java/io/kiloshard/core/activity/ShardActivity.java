package io.kiloshard.core.activity;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard. A session ID is that of {@link io.kiloshard.core.shard.QueryIds}.
 *
 * @param sessionIdsByPid the sessions that have a backend to themselves
 * @param sessionIdsByAdvisoryKey the holders of the advisory locks that share one backend
 * @param counters the rows of each statistics view, with the view's name in the field {@code view}
 */
public record ShardActivity(
    Map<Integer, Long> sessionIdsByPid,
    Map<String, List<Long>> sessionIdsByAdvisoryKey,
    List<Wait> waits,
    List<Backend> backends,
    List<Lock> locks,
    List<ObjectNode> counters) {
  /** The agent's control method that takes a {@link Request} and returns a {@link Report}. */
  public static final String METHOD = "activity.describe_shards";

  /** Selects what the report contains. */
  public record Request(Set<ActivitySection> sections) {}

  /** Lacks the shards that have not answered in time. */
  public record Report(Map<Integer, ShardActivity> shardsById) {}

  /**
   * A request that has no reply yet.
   *
   * @param reason the label of its wait reason
   * @param blockerSessionIds the sessions for which it waits in the agent. 0 is a prepared
   *     transaction
   * @param advisoryKey the lock for which it waits in the agent
   * @param schemaName with {@code tableName}, the statement's table if it has only one
   */
  public record Wait(
      long sessionId,
      String reason,
      List<Long> blockerSessionIds,
      @Nullable String advisoryKey,
      @Nullable String schemaName,
      @Nullable String tableName,
      long startMicros) {}

  /**
   * A server process that has a transaction.
   *
   * @param leaderPid that of a parallel worker's leader, and otherwise {@code pid}
   * @param blockerPids as {@code pg_blocking_pids} returns them
   * @param advisoryKey the lock for which it waits
   * @param isOld whether its transaction has lasted a second. That excludes the agent's idle ones,
   *     which hold snapshots
   * @param columns its row of {@code pg_stat_activity}, with times in microseconds since the Unix
   *     epoch
   */
  public record Backend(
      int pid,
      int leaderPid,
      List<Integer> blockerPids,
      @Nullable String advisoryKey,
      boolean isOld,
      ObjectNode columns) {}

  /**
   * A row of {@code pg_locks}.
   *
   * @param pid 0 for a prepared transaction
   * @param columns names the relation in {@code schema_name} and {@code relation_name}, because its
   *     OID differs between shards
   */
  public record Lock(int pid, @Nullable String advisoryKey, ObjectNode columns) {}
}
