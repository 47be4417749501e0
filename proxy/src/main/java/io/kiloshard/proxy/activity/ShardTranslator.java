package io.kiloshard.proxy.activity;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.core.activity.ShardActivity;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.json.Json;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the backends in one shard's report by the PIDs that clients know. A process that serves
 * no single session, such as an autovacuum worker, gets a negative PID.
 */
final class ShardTranslator {
  /** Linux has no larger process ID. */
  private static final int SERVER_PID_BITS = 22;

  /** The agent's wait reasons that PostgreSQL would report as a lock, with that lock's type. */
  private static final Map<String, String> LOCK_TYPES =
      Map.of(
          "row", "tuple",
          "escrow", "tuple",
          "fence", "tuple",
          "table_lock", "relation",
          "advisory_lock", "advisory");

  private static final Set<String> SCHEMA_LOCK_MODES =
      Set.of("ShareLock", "ShareRowExclusiveLock", "ExclusiveLock", "AccessExclusiveLock");

  private final int shardId;
  private final String shardName;
  private final ShardActivity shard;
  private final Map<Long, Integer> processIdsBySession;
  private final Map<Integer, ProcessState> processes;
  private final Map<Integer, Integer> leaderPids = new HashMap<>();

  /** The server's processes that block another, or have a long transaction. */
  private final Set<Integer> notablePids = new HashSet<>();

  /** The locks for which a request can wait in the agent. */
  private final List<ShardActivity.Lock> agentBlockers;

  ShardTranslator(
      int shardId,
      String shardName,
      ShardActivity shard,
      Map<Long, Integer> processIdsBySession,
      Map<Integer, ProcessState> processes) {
    this.shardId = shardId;
    this.shardName = shardName;
    this.shard = shard;
    this.processIdsBySession = processIdsBySession;
    this.processes = processes;
    agentBlockers =
        shard.locks().stream()
            .filter(
                lock ->
                    lock.advisoryKey() != null
                        || lock.columns().has("relation_name")
                            && SCHEMA_LOCK_MODES.contains(lock.columns().path("mode").asText()))
            .toList();
    for (ShardActivity.Backend backend : shard.backends()) {
      leaderPids.put(backend.pid(), backend.leaderPid());
      notablePids.addAll(backend.blockerPids());
      if (backend.isOld()) {
        notablePids.add(backend.leaderPid());
      }
    }
  }

  /** Adds this shard's waits and blockers to the states of the processes. */
  void recordWaits() {
    for (ShardActivity.Backend backend : shard.backends()) {
      int processId = translatePid(backend.pid());
      ProcessState process = getProcess(processId);
      for (int blockerPid : backend.blockerPids()) {
        process.blockerIds.addAll(translateHolder(blockerPid, backend.advisoryKey()));
      }
      if (backend.columns().path("state").asText().equals(SessionActivity.ACTIVE)) {
        process.recordWait(
            shardId,
            backend.columns().path("wait_event_type").textValue(),
            backend.columns().path("wait_event").textValue());
      }
    }
    for (ShardActivity.Wait wait : shard.waits()) {
      Integer processId = processIdsBySession.get(wait.sessionId());
      if (processId != null) {
        recordAgentWait(getProcess(processId), wait);
      }
    }
  }

  private void recordAgentWait(ProcessState process, ShardActivity.Wait wait) {
    String lockType = LOCK_TYPES.get(wait.reason());
    if (lockType != null) {
      process.recordWait(shardId, ProcessState.LOCK_WAIT_TYPE, lockType);
    } else if (wait.reason().equals("postgresql")) {
      process.recordWait(shardId, null, null);
    } else {
      process.recordWait(shardId, ProcessState.AGENT_WAIT_TYPE, wait.reason());
    }
    process.blockerIds.addAll(translateSessions(wait.blockerSessionIds()));
    for (ShardActivity.Lock lock : agentBlockers) {
      if (blocksRequest(lock, wait)) {
        process.blockerIds.addAll(translateHolder(lock.pid(), lock.advisoryKey()));
      }
    }
    process.blockerIds.remove(processIdsBySession.getOrDefault(wait.sessionId(), 0));
  }

  private static boolean blocksRequest(ShardActivity.Lock lock, ShardActivity.Wait wait) {
    ObjectNode columns = lock.columns();
    if (wait.advisoryKey() != null) {
      return wait.advisoryKey().equals(lock.advisoryKey()) && columns.path("granted").asBoolean();
    }
    return wait.reason().equals("table_lock")
        && columns.path("relation_name").asText().equals(wait.tableName())
        && columns.path("schema_name").asText().equals(wait.schemaName());
  }

  /** Returns the rows of {@code pg_stat_activity} for the notable processes without a session. */
  List<ObjectNode> listShardProcesses() {
    List<ObjectNode> rows = new ArrayList<>();
    for (ShardActivity.Backend backend : shard.backends()) {
      int processId = translatePid(backend.pid());
      if (processId < 0
          && backend.pid() == backend.leaderPid()
          && notablePids.contains(backend.pid())) {
        rows.add(
            backend
                .columns()
                .put("pid", processId)
                .put("shards", SqlText.formatArray(Stream.of(shardName))));
      }
    }
    return rows;
  }

  /** Returns the rows of {@code pg_locks}, with one for each request that waits in the agent. */
  List<ObjectNode> listLocks() {
    List<ObjectNode> rows = new ArrayList<>();
    for (ShardActivity.Lock lock : shard.locks()) {
      for (int processId : translateHolder(lock.pid(), lock.advisoryKey())) {
        if (processId >= 0 || notablePids.contains(lock.pid())) {
          rows.add(
              lock.columns()
                  .deepCopy()
                  .put("pid", processId == 0 ? null : Integer.valueOf(processId))
                  .put("shard", shardName));
        }
      }
    }
    for (ShardActivity.Wait wait : shard.waits()) {
      Integer processId = processIdsBySession.get(wait.sessionId());
      if (processId != null && LOCK_TYPES.containsKey(wait.reason())) {
        rows.add(describeAgentWait(wait).put("pid", processId));
      }
    }
    return rows;
  }

  private ObjectNode describeAgentWait(ShardActivity.Wait wait) {
    ObjectNode row =
        Json.MAPPER
            .createObjectNode()
            .put("locktype", LOCK_TYPES.get(wait.reason()))
            // Any value but 0 stands for the cluster's database.
            .put("database", 1)
            .put("mode", wait.reason().equals("table_lock") ? "AccessShareLock" : "ExclusiveLock")
            .put("granted", false)
            .put("fastpath", false)
            .put("waitstart", Instant.EPOCH.plus(wait.startMicros(), ChronoUnit.MICROS).toString())
            .put("shard", shardName);
    String key = wait.advisoryKey();
    if (key == null) {
      return row.put("schema_name", wait.schemaName()).put("relation_name", wait.tableName());
    }
    String[] parts = key.split(",", -1);
    long first = Long.parseLong(parts[0]);
    return row.put(
            "classid", Integer.toUnsignedLong((int) (parts.length == 1 ? first >> 32 : first)))
        .put("objid", Integer.toUnsignedLong((int) Long.parseLong(parts[parts.length - 1])))
        .put("objsubid", parts.length);
  }

  private ProcessState getProcess(int processId) {
    ProcessState process = processes.computeIfAbsent(processId, _ -> new ProcessState());
    process.shardIds.add(shardId);
    return process;
  }

  /** One backend holds the session-level advisory locks of many sessions. */
  private List<Integer> translateHolder(int pid, @Nullable String advisoryKey) {
    int processId = translatePid(pid);
    List<Long> sharers =
        advisoryKey == null ? null : shard.sessionIdsByAdvisoryKey().get(advisoryKey);
    return processId < 0 && sharers != null ? translateSessions(sharers) : List.of(processId);
  }

  private List<Integer> translateSessions(List<Long> sessionIds) {
    return sessionIds.stream()
        .map(sessionId -> sessionId == 0 ? Integer.valueOf(0) : processIdsBySession.get(sessionId))
        .filter(Objects::nonNull)
        .toList();
  }

  /** As in PostgreSQL, 0 is a prepared transaction. */
  private int translatePid(int pid) {
    if (pid == 0) {
      return 0;
    }
    int leaderPid = leaderPids.getOrDefault(pid, pid);
    Long sessionId = shard.sessionIdsByPid().get(leaderPid);
    Integer processId = sessionId == null ? null : processIdsBySession.get(sessionId);
    return processId != null
        ? processId
        : -((shardId << SERVER_PID_BITS | leaderPid) & Integer.MAX_VALUE);
  }
}
