package io.kiloshard.agent.activity;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl.BackendUse;
import io.kiloshard.agent.transaction.TransactionTable;
import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.activity.ShardActivity;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Describes an agent's shards for the cluster-wide statistics views. */
public final class ActivityReporter {
  /** Below the proxy's timeout, so that a shard that does not answer hides no other. */
  private static final long TIMEOUT_MILLIS = 2000;

  private static final String BACKEND_QUERY =
      """
      SELECT json_build_object(
               'pid', pid, 'leader_pid', coalesce(leader_pid, pid), 'advisory_key', advisory.key,
               'blocker_pids', CASE WHEN wait_event_type = 'Lock' THEN pg_blocking_pids(pid) ELSE '{}' END,
               'is_old', xact_start < now() - interval '1 second' AND (state = 'active' OR application_name <> '%s'),
               'columns', json_build_object(
                 'usename', usename, 'application_name', application_name,
                 'backend_start', (extract(epoch FROM backend_start) * 1e6)::int8,
                 'xact_start', (extract(epoch FROM xact_start) * 1e6)::int8,
                 'query_start', (extract(epoch FROM query_start) * 1e6)::int8,
                 'state_change', (extract(epoch FROM state_change) * 1e6)::int8,
                 'wait_event_type', wait_event_type, 'wait_event', wait_event, 'state', state, 'query', query,
                 'backend_type', replace(backend_type, 'client backend', 'shard backend')))::text
        FROM pg_stat_activity LEFT JOIN (
               SELECT pid, %s AS key FROM pg_locks WHERE locktype = 'advisory' AND NOT granted) advisory USING (pid)
       WHERE datname = current_database() AND xact_start IS NOT NULL AND pid <> pg_backend_pid()"""
          .formatted(ShardDatabase.APPLICATION_NAME, AdvisoryLockCalls.LOCK_KEY_SQL);

  private static final String LOCK_QUERY =
      """
      SELECT json_build_object(
               'pid', coalesce(pid, 0), 'advisory_key', CASE WHEN locktype = 'advisory' THEN %s END,
               'columns', jsonb_strip_nulls(to_jsonb(l) - '{pid,relation}'::text[] || jsonb_build_object(
                 'schema_name', nspname, 'relation_name', relname)))::text
        FROM pg_locks l LEFT JOIN pg_class c ON c.oid = relation LEFT JOIN pg_namespace n ON n.oid = relnamespace
       WHERE pid IS DISTINCT FROM pg_backend_pid()
         AND (coalesce(database, 0) = 0 OR database = (SELECT oid FROM pg_database WHERE datname = current_database()))"""
          .formatted(AdvisoryLockCalls.LOCK_KEY_SQL);

  private static final String COUNTER_QUERY =
      List.of("database", "database_conflicts", "bgwriter", "archiver", "wal").stream()
          .map(
              name ->
                  "SELECT (to_jsonb(s) || '{\"view\": \"pg_stat_%1$s\"}')::text FROM pg_stat_%1$s s"
                      .formatted(name))
          .collect(Collectors.joining(" UNION ALL "));

  private ActivityReporter() {}

  public static void install(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(
            ShardActivity.METHOD,
            ShardActivity.Request.class,
            request -> describeShards(agent.listShards(), request.sections()));
  }

  private static ShardActivity.Report describeShards(
      List<ShardRuntime> shards, Set<ActivitySection> sections) throws InterruptedException {
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    List<Future<ShardActivity>> results =
        executor.invokeAll(
            shards.stream()
                .<Callable<ShardActivity>>map(shard -> () -> describeShard(shard, sections))
                .toList(),
            TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS);
    executor.shutdown();
    Map<Integer, ShardActivity> shardsById = new HashMap<>();
    for (int index = 0; index < shards.size(); index++) {
      if (results.get(index).state() == Future.State.SUCCESS) {
        shardsById.put(shards.get(index).getShardId(), results.get(index).resultNow());
      }
    }
    return new ShardActivity.Report(shardsById);
  }

  private static ShardActivity describeShard(ShardRuntime shard, Set<ActivitySection> sections)
      throws SQLException {
    List<ObjectNode> counters =
        sections.contains(ActivitySection.COUNTERS)
            ? queryRows(shard, COUNTER_QUERY, ObjectNode.class)
            : List.of();
    if (!sections.contains(ActivitySection.SESSIONS)) {
      return new ShardActivity(Map.of(), Map.of(), List.of(), List.of(), List.of(), counters);
    }
    TransactionTable transactions = shard.getService(TransactionTable.class);
    Map<Integer, BackendUse> earlierUsesByPid = new HashMap<>();
    transactions.listAllBackends().forEach(use -> earlierUsesByPid.put(use.pid(), use));
    var backends = queryRows(shard, BACKEND_QUERY, ShardActivity.Backend.class);
    List<ShardActivity.Lock> locks =
        sections.contains(ActivitySection.LOCKS)
            ? queryRows(shard, LOCK_QUERY, ShardActivity.Lock.class)
            : List.of();
    List<BackendUse> uses = transactions.listAllBackends();

    Map<Integer, Long> sessionIdsByPid = new HashMap<>();
    Map<String, List<Long>> sessionIdsByAdvisoryKey = new HashMap<>();
    for (BackendUse use : uses) {
      BackendUse earlier = earlierUsesByPid.get(use.pid());
      // The queries may have seen another transaction on a backend that has changed its owner.
      if (use.pid() != 0
          && earlier != null
          && earlier.transactionId().equals(use.transactionId())) {
        sessionIdsByPid.put(use.pid(), use.sessionId());
      }
      if (use.advisoryKey() != null) {
        sessionIdsByAdvisoryKey
            .computeIfAbsent(use.advisoryKey(), _ -> new ArrayList<>())
            .add(use.sessionId());
      }
    }
    return new ShardActivity(
        sessionIdsByPid,
        sessionIdsByAdvisoryKey,
        RequestWaits.listWaits(shard, uses),
        backends,
        locks,
        counters);
  }

  private static <T> List<T> queryRows(ShardRuntime shard, String sql, Class<T> type)
      throws SQLException {
    return shard
        .withConnection(connection -> Queries.queryColumn(connection, String.class, sql))
        .stream()
        .map(json -> Json.decode(json.getBytes(StandardCharsets.UTF_8), type))
        .toList();
  }
}
