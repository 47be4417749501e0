package io.kiloshard.agent.recovery;

import io.kiloshard.agent.recovery.Wait.Blocker;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.runtime.TransactionControl.AdvisoryWait;
import io.kiloshard.agent.runtime.TransactionControl.BackendUse;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.TransactionId;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ends deadlocks that span shards or include a wait for a pooled backend. Each shard samples its
 * own waits. An agent that has waits gathers all samples, and aborts the victims that wait on its
 * shards. A sample also cancels the autovacuums for which a statement waits.
 */
final class DeadlockDetector {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  /** Longer than the sample interval, so that consecutive rounds see different samples. */
  static final Duration ROUND_INTERVAL = Duration.ofMillis(230);

  private static final String LIST_WAITS_METHOD = "recovery.list_waits";
  private static final Duration GATHER_TIMEOUT = Duration.ofMillis(400);
  private static final long MIN_WAIT_MILLIS = 100;

  /**
   * More than a pool's backends. Those that hold another shard's come first, since a cycle needs
   * them. Later waiters are listed once earlier ones have ended.
   */
  private static final int MAX_BACKEND_WAIT_COUNT = 128;

  /** Every agent may gather every other's waits, as behind a lock on a busy table. */
  private static final Duration DELAY_PER_GATHERED_WAIT = Duration.ofNanos(100_000);

  private static final String QUERY_LOCK_WAITS =
      """
      SELECT pid, pg_blocking_pids(pid), pid IN (
        SELECT pid FROM pg_locks WHERE locktype = 'relation' AND NOT granted
           AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')), advisory.key
      FROM unnest(?) AS pid LEFT JOIN (
        SELECT pid, %s AS key FROM pg_locks WHERE locktype = 'advisory' AND NOT granted) AS advisory USING (pid)"""
          .formatted(AdvisoryLockCalls.LOCK_KEY_SQL);

  private static final String QUERY_ADVISORY_HOLDERS =
      "SELECT pid, %s FROM pg_locks WHERE locktype = 'advisory' AND granted"
          .formatted(AdvisoryLockCalls.LOCK_KEY_SQL);

  /** PostgreSQL does this after a second, and never for an anti-wraparound autovacuum. */
  private static final String CANCEL_BLOCKING_VACUUMS =
      """
      SELECT pg_cancel_backend(pid) FROM kiloshard.list_vacuums()
       WHERE is_cancellable AND EXISTS (SELECT FROM unnest(?) AS waiter WHERE pid = ANY (pg_blocking_pids(waiter)))""";

  record WaitList(List<Wait> waits) {}

  private final AgentContext agent;
  private final Map<Integer, List<Wait>> waitsByShard = new ConcurrentHashMap<>();
  private Set<TransactionId> previousVictims = Set.of();

  DeadlockDetector(AgentContext agent) {
    this.agent = agent;
    agent
        .getControlMethods()
        .registerMethod(LIST_WAITS_METHOD, Empty.class, _ -> new WaitList(listLocalWaits()));
  }

  void sampleWaits(ShardRuntime shard) throws SQLException {
    List<Wait> waits = new ArrayList<>();
    try {
      List<BackendUse> uses = shard.getService(TransactionControl.class).listBackends();
      Map<Integer, BackendUse> usesByPid = new HashMap<>();
      uses.stream().filter(use -> use.pid() != 0).forEach(use -> usesByPid.put(use.pid(), use));
      Map<TransactionId, BackendUse> usesById = new HashMap<>();
      uses.forEach(use -> usesById.put(use.transactionId(), use));
      List<Integer> slowPids = new ArrayList<>();
      List<BackendUse> backendWaiters = new ArrayList<>();
      for (BackendUse use : uses) {
        if (use.statementMillis() < MIN_WAIT_MILLIS || use.queueHeadId() != null) {
          continue;
        }
        if (use.waitingForBackend()) {
          backendWaiters.add(use);
        } else if (!use.blockerIds().isEmpty()) {
          waits.add(
              createWait(
                  shard.getShardId(),
                  use,
                  use.blockerIds().stream().map(usesById::get).filter(Objects::nonNull).toList(),
                  false));
        } else if (use.pid() != 0) {
          slowPids.add(use.pid());
        }
      }
      waits.addAll(listBackendWaits(shard.getShardId(), backendWaiters, usesByPid.values()));
      if (!slowPids.isEmpty() && uses.size() > 1) {
        waits.addAll(
            shard.withConnection(
                connection ->
                    queryLockWaits(connection, shard.getShardId(), slowPids, usesByPid, uses)));
      }
      if (!slowPids.isEmpty()) {
        int[] pids = slowPids.stream().mapToInt(Integer::intValue).toArray();
        shard.withConnection(
            connection ->
                Queries.queryColumn(connection, Boolean.class, CANCEL_BLOCKING_VACUUMS, pids));
      }
      waits.addAll(listQueuedWaits(uses, waits));
      if (!uses.isEmpty()) {
        waits.addAll(listAdvisoryWaits(shard, uses, usesByPid));
      }
    } finally {
      waitsByShard.put(shard.getShardId(), waits);
    }
  }

  void abortVictims() throws InterruptedException {
    List<Wait> localWaits = listLocalWaits();
    Set<TransactionId> suspects = previousVictims;
    List<Wait> allWaits = localWaits.isEmpty() ? List.of() : gatherWaits();
    previousVictims = WaitGraph.findVictims(allWaits);
    // The samples are not simultaneous, so a victim must be found in two consecutive rounds.
    for (Wait wait : localWaits) {
      if (!wait.waiter().equals(createPoolId(wait.shardId()))
          && suspects.contains(wait.waiter())
          && previousVictims.contains(wait.waiter())) {
        agent.getMeterRegistry().counter("kiloshard.deadlocks").increment();
        var error =
            new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected")
                .withField(
                    'D',
                    "The transaction is part of a wait cycle across shards or pooled connections.");
        agent
            .getShard(wait.shardId())
            .getService(TransactionControl.class)
            .abortWait(wait.waiter(), ROUND_INTERVAL, error);
      }
    }
    Thread.sleep(DELAY_PER_GATHERED_WAIT.multipliedBy(allWaits.size()));
  }

  /** One node stands for the pool, or each waiter would list every holder of a backend. */
  private static List<Wait> listBackendWaits(
      int shardId, List<BackendUse> waiters, Collection<BackendUse> holders) {
    if (waiters.isEmpty()) {
      return List.of();
    }
    var pool = new Blocker(createPoolId(shardId), Blocker.NO_SESSION);
    List<Wait> waits = new ArrayList<>();
    waits.add(
        new Wait(shardId, pool.id(), pool.sessionId(), false, true, convertToBlockers(holders)));
    waiters.stream()
        .sorted(
            Comparator.comparing(BackendUse::isAutocommit)
                .thenComparing(use -> !use.usesOtherShards())
                .thenComparingLong(use -> -use.statementMillis()))
        .limit(MAX_BACKEND_WAIT_COUNT)
        .forEach(
            use ->
                waits.add(
                    new Wait(
                        shardId,
                        use.transactionId(),
                        use.sessionId(),
                        !use.isCommitting(),
                        true,
                        Set.of(pool))));
    return waits;
  }

  private static TransactionId createPoolId(int shardId) {
    return new TransactionId(0, shardId);
  }

  /** An edge to the head would make the head a victim, although the cycle remains without it. */
  private static List<Wait> listQueuedWaits(List<BackendUse> uses, List<Wait> waits) {
    Map<TransactionId, Wait> waitsById = new HashMap<>();
    waits.forEach(wait -> waitsById.put(wait.waiter(), wait));
    List<Wait> queuedWaits = new ArrayList<>();
    for (BackendUse use : uses) {
      Wait head = waitsById.get(use.queueHeadId());
      if (head != null) {
        queuedWaits.add(
            new Wait(
                head.shardId(),
                use.transactionId(),
                use.sessionId(),
                true,
                head.forBackend(),
                head.blockers(),
                true,
                false,
                use.isValidatedWrite()));
      }
    }
    return queuedWaits;
  }

  /** A shared request behind an exclusive one waits for the shared holders too. */
  private static List<Wait> listAdvisoryWaits(
      ShardRuntime shard, List<BackendUse> uses, Map<Integer, BackendUse> usesByPid)
      throws SQLException {
    List<AdvisoryWait> requests = shard.getService(TransactionControl.class).listAdvisoryWaits();
    if (requests.isEmpty()) {
      return List.of();
    }
    Map<String, List<BackendUse>> holdersByKey =
        shard.withConnection(connection -> queryAdvisoryHolders(connection, usesByPid));
    for (BackendUse use : uses) {
      if (use.advisoryKey() != null) {
        holdersByKey.computeIfAbsent(use.advisoryKey(), _ -> new ArrayList<>()).add(use);
      }
    }
    return requests.stream()
        .map(
            request ->
                new Wait(
                    shard.getShardId(),
                    request.transactionId(),
                    request.sessionId(),
                    /* canAbort= */ true,
                    /* forBackend= */ false,
                    convertToBlockers(holdersByKey.getOrDefault(request.key(), List.of())),
                    /* isInAgent= */ true,
                    /* locksTable= */ false,
                    /* isValidatedWrite= */ false))
        .toList();
  }

  private static Map<String, List<BackendUse>> queryAdvisoryHolders(
      Connection connection, Map<Integer, BackendUse> usesByPid) throws SQLException {
    Map<String, List<BackendUse>> holdersByKey = new HashMap<>();
    try (var query = connection.prepareStatement(QUERY_ADVISORY_HOLDERS);
        var rows = query.executeQuery()) {
      while (rows.next()) {
        BackendUse holder = usesByPid.get(rows.getInt(1));
        if (holder != null) {
          holdersByKey.computeIfAbsent(rows.getString(2), _ -> new ArrayList<>()).add(holder);
        }
      }
    }
    return holdersByKey;
  }

  List<TransactionId> fetchLockWaiterIds() {
    return gatherWaits().stream().filter(wait -> !wait.forBackend()).map(Wait::waiter).toList();
  }

  private List<Wait> gatherWaits() {
    return Agents.collectReplies(agent, LIST_WAITS_METHOD, WaitList.class, GATHER_TIMEOUT).stream()
        .flatMap(reply -> reply.waits().stream())
        .toList();
  }

  private List<Wait> listLocalWaits() {
    return agent.listShards().stream()
        .flatMap(shard -> waitsByShard.getOrDefault(shard.getShardId(), List.of()).stream())
        .toList();
  }

  /** Omits blockers that end by themselves: shared commits and prepared transactions. */
  private static List<Wait> queryLockWaits(
      Connection connection,
      int shardId,
      List<Integer> pids,
      Map<Integer, BackendUse> usesByPid,
      List<BackendUse> uses)
      throws SQLException {
    List<Wait> waits = new ArrayList<>();
    try (var query = connection.prepareStatement(QUERY_LOCK_WAITS)) {
      query.setArray(1, connection.createArrayOf("int4", pids.toArray()));
      try (var rows = query.executeQuery()) {
        while (rows.next()) {
          String advisoryKey = rows.getString(4);
          List<BackendUse> blockers =
              Stream.concat(
                      Arrays.stream((Integer[]) rows.getArray(2).getArray())
                          .map(usesByPid::get)
                          .filter(Objects::nonNull),
                      advisoryKey == null
                          ? Stream.empty()
                          : uses.stream().filter(use -> advisoryKey.equals(use.advisoryKey())))
                  .toList();
          if (!blockers.isEmpty()) {
            waits.add(
                createWait(
                    shardId,
                    Objects.requireNonNull(usesByPid.get(rows.getInt(1))),
                    blockers,
                    rows.getBoolean(3)));
          }
        }
      }
    }
    return waits;
  }

  private static Wait createWait(
      int shardId, BackendUse waiter, Collection<BackendUse> blockers, boolean locksTable) {
    return new Wait(
        shardId,
        waiter.transactionId(),
        waiter.sessionId(),
        !waiter.isCommitting(),
        waiter.waitingForBackend(),
        convertToBlockers(blockers),
        waiter.waitingForBackend() || !waiter.blockerIds().isEmpty(),
        locksTable,
        waiter.isValidatedWrite());
  }

  private static Set<Blocker> convertToBlockers(Collection<BackendUse> uses) {
    return uses.stream()
        .map(
            use ->
                new Blocker(
                    use.transactionId(), use.isAutocommit() ? Blocker.NO_SESSION : use.sessionId()))
        .collect(Collectors.toSet());
  }
}
