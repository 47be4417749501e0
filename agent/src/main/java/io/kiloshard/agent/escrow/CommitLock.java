package io.kiloshard.agent.escrow;

import io.kiloshard.core.shard.TransactionId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The right to lock an escrow row in PostgreSQL. The members of group commits share it. A
 * transaction that uses its own backend has it alone, so that no group waits for a client.
 */
final class CommitLock {
  private final Set<TransactionId> owners = new HashSet<>();

  /** Whether each waiter asks for sharing, in arrival order. */
  private final LinkedHashMap<TransactionId, Boolean> waiters = new LinkedHashMap<>();

  private boolean isShared;

  /** Returns whether {@code id} has the lock. If not, it is queued until {@link #releaseLock}. */
  boolean acquireLock(TransactionId id, boolean shares) {
    if (owners.contains(id)) {
      return true;
    }
    if (waiters.isEmpty() && (owners.isEmpty() || (shares && isShared))) {
      isShared = shares;
      return owners.add(id);
    }
    waiters.putIfAbsent(id, shares);
    return false;
  }

  /** Ends the ownership or the wait of {@code id}, if any. */
  void releaseLock(TransactionId id) {
    owners.remove(id);
    waiters.remove(id);
    Map.Entry<TransactionId, Boolean> first = waiters.firstEntry();
    if (first == null || !(owners.isEmpty() || (first.getValue() && isShared))) {
      return;
    }
    isShared = first.getValue();
    if (isShared) {
      // All of them fit into one commit, so they pass the exclusive waiters between them.
      waiters.entrySet().removeIf(waiter -> waiter.getValue() && owners.add(waiter.getKey()));
    } else {
      owners.add(waiters.pollFirstEntry().getKey());
    }
  }

  Set<TransactionId> getOwners() {
    return owners;
  }
}
