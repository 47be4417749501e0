package io.kiloshard.agent.recovery;

import io.kiloshard.agent.recovery.Wait.Blocker;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds deadlocks in the waits of all shards. Every agent picks the same victims from them. */
final class WaitGraph {
  private static final int NO_SHARD = -1;

  private final NavigableMap<TransactionId, List<Wait>> blocked = new TreeMap<>();

  private WaitGraph(Collection<Wait> waits) {
    waits.forEach(this::addWait);
    addSessionWaits(waits);
  }

  private void addWait(Wait wait) {
    blocked.computeIfAbsent(wait.waiter(), _ -> new ArrayList<>()).add(wait);
  }

  /**
   * A session ends none of its transactions while one of its requests waits. That request may be a
   * batched read or an advisory lock, which run under other transaction IDs.
   */
  private void addSessionWaits(Collection<Wait> waits) {
    Map<Long, List<Wait>> waitsBySession =
        waits.stream().collect(Collectors.groupingBy(Wait::sessionId));
    waits.stream()
        .flatMap(wait -> wait.blockers().stream())
        .distinct()
        .filter(blocker -> blocker.sessionId() != Blocker.NO_SESSION)
        .forEach(
            blocker -> {
              for (Wait request : waitsBySession.getOrDefault(blocker.sessionId(), List.of())) {
                if (!request.waiter().equals(blocker.id())) {
                  var waiter = new Blocker(request.waiter(), Blocker.NO_SESSION);
                  addWait(
                      new Wait(
                          NO_SHARD,
                          blocker.id(),
                          blocker.sessionId(),
                          false,
                          false,
                          Set.of(waiter)));
                }
              }
            });
  }

  private boolean canAbort(TransactionId id) {
    return blocked.getOrDefault(id, List.of()).stream().anyMatch(Wait::canAbort);
  }

  private boolean locksTable(TransactionId id) {
    return blocked.getOrDefault(id, List.of()).stream().anyMatch(Wait::locksTable);
  }

  private boolean isValidatedWrite(TransactionId id) {
    return blocked.getOrDefault(id, List.of()).stream().anyMatch(Wait::isValidatedWrite);
  }

  /**
   * Returns a victim of each deadlock that no single PostgreSQL can detect: a statement that locks
   * a table, or else a validated write, or else the youngest transaction.
   */
  static Set<TransactionId> findVictims(Collection<Wait> waits) {
    var graph = new WaitGraph(waits);
    Set<TransactionId> victims = new HashSet<>();
    while (graph.removeRunnableTransactions()) {
      Set<TransactionId> deadlock = graph.findSinkComponent();
      TransactionId victim =
          Collections.max(
              deadlock,
              Comparator.comparing(graph::canAbort)
                  .thenComparing(graph::locksTable)
                  .thenComparing(graph::isValidatedWrite)
                  .thenComparing(Comparator.naturalOrder()));
      if (!graph.isVisibleToOneShard(deadlock)) {
        victims.add(victim);
      }
      graph.blocked.remove(victim);
    }
    return victims;
  }

  /** Removes the transactions whose waits can end, and returns whether any other remains. */
  private boolean removeRunnableTransactions() {
    boolean changed = true;
    while (changed) {
      changed = blocked.values().removeIf(waits -> waits.stream().allMatch(this::canEnd));
    }
    return !blocked.isEmpty();
  }

  private boolean canEnd(Wait wait) {
    long blockedCount = wait.listBlockerIds().stream().filter(blocked::containsKey).count();
    return blockedCount == 0 || (wait.forBackend() && blockedCount < wait.blockers().size());
  }

  /** Returns a strongly connected component that waits for no other blocked transaction. */
  private Set<TransactionId> findSinkComponent() {
    Map<TransactionId, List<TransactionId>> forward = new HashMap<>();
    Map<TransactionId, List<TransactionId>> backward = new HashMap<>();
    for (Wait wait : blocked.values().stream().flatMap(List::stream).toList()) {
      for (TransactionId blocker : wait.listBlockerIds()) {
        if (blocked.containsKey(blocker)) {
          forward.computeIfAbsent(wait.waiter(), _ -> new ArrayList<>()).add(blocker);
          backward.computeIfAbsent(blocker, _ -> new ArrayList<>()).add(wait.waiter());
        }
      }
    }
    TransactionId start = blocked.firstKey();
    while (true) {
      Set<TransactionId> reachable = findReachable(start, forward);
      Set<TransactionId> downstream = new HashSet<>(reachable);
      downstream.removeAll(findReachable(start, backward));
      if (downstream.isEmpty()) {
        return reachable;
      }
      start = Collections.min(downstream);
    }
  }

  private boolean isVisibleToOneShard(Set<TransactionId> deadlock) {
    List<Wait> waits =
        deadlock.stream()
            .flatMap(id -> blocked.getOrDefault(id, List.of()).stream())
            .filter(wait -> !Collections.disjoint(wait.listBlockerIds(), deadlock))
            .toList();
    return waits.stream()
        .allMatch(wait -> !wait.isInAgent() && wait.shardId() == waits.getFirst().shardId());
  }

  private static Set<TransactionId> findReachable(
      TransactionId start, Map<TransactionId, List<TransactionId>> edges) {
    Set<TransactionId> visited = new HashSet<>(Set.of(start));
    var pending = new ArrayDeque<>(visited);
    while (!pending.isEmpty()) {
      for (TransactionId next : edges.getOrDefault(pending.remove(), List.of())) {
        if (visited.add(next)) {
          pending.add(next);
        }
      }
    }
    return visited;
  }
}
