package io.kiloshard.agent.backend;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one group of transactions from occupying all backends of a quota, as those do that wait for
 * one row on another shard. A group is the transactions with the same first statement, and null is
 * no group. See journal/hot-rows.md. Confined to the event loop.
 */
final class LeaseShares {
  private final Map<Backend, Object> groupsByBackend = new HashMap<>();
  private final Map<Object, Integer> leaseCounts = new HashMap<>();

  void addLease(Backend backend, @Nullable Object group) {
    if (group != null) {
      groupsByBackend.put(backend, group);
      leaseCounts.merge(group, 1, Integer::sum);
    }
  }

  void removeLease(Backend backend) {
    Object group = groupsByBackend.remove(backend);
    if (group != null) {
      leaseCounts.computeIfPresent(group, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /**
   * Returns the first of {@code waiters} whose group has at most half of the leases, or else the
   * first of all.
   */
  <T> T selectWaiter(Collection<T> waiters, Function<T, @Nullable Object> groupGetter) {
    T first = waiters.iterator().next();
    Object group = groupGetter.apply(first);
    if (group != null && 2 * leaseCounts.getOrDefault(group, 0) > groupsByBackend.size()) {
      for (T waiter : waiters) {
        if (!group.equals(groupGetter.apply(waiter))) {
          return waiter;
        }
      }
    }
    return first;
  }
}
