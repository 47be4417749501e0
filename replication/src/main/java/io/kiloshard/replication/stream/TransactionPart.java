package io.kiloshard.replication.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The next changes that one shard has made in the transaction that is being merged. */
final class TransactionPart {
  private final Deque<LoggedChange> changes = new ArrayDeque<>();

  /** For each global primary key in {@link #changes}, whether each of its changes removes it. */
  private final Map<Integer, Deque<Boolean>> removalsByKeyHash = new HashMap<>();

  private long heapBytes;
  private int deleteCount;

  boolean isEmpty() {
    return changes.isEmpty();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  void addChange(LoggedChange change) {
    changes.add(change);
    heapBytes += change.estimateHeapBytes();
    deleteCount += change.operation() == LoggedChange.DELETE ? 1 : 0;
    addKey(change.removedKeyHash(), true);
    addKey(change.addedKeyHash(), false);
  }

  LoggedChange removeChange() {
    LoggedChange change = changes.removeFirst();
    heapBytes -= change.estimateHeapBytes();
    deleteCount -= change.operation() == LoggedChange.DELETE ? 1 : 0;
    removeKey(change.removedKeyHash());
    removeKey(change.addedKeyHash());
    return change;
  }

  boolean isAtTruncate() {
    return !isEmpty() && changes.getFirst().operation() == LoggedChange.TRUNCATE;
  }

  /**
   * Ranks the next change; the lowest goes first. What can free a unique value precedes what can
   * take one, and a reference row exists while other rows refer to it.
   */
  int rankNextChange() {
    LoggedChange next = changes.getFirst();
    if (next.isReferenceRow()) {
      return next.operation() == LoggedChange.DELETE ? 6 : 0;
    }
    return switch (next.operation()) {
      case LoggedChange.DELETE -> 1;
      case LoggedChange.UPDATE -> deleteCount > 0 ? 2 : 3;
      case LoggedChange.INSERT -> deleteCount > 0 ? 4 : 5;
      default -> 8;
    };
  }

  boolean addsKeyNext() {
    return changes.getFirst().addedKeyHash() != 0;
  }

  /**
   * Tests whether the next change adds a key that {@code other} must have removed before. One row
   * at a time has the key: first one that existed, and last one that stays.
   */
  boolean mustFollow(TransactionPart other) {
    int keyHash = changes.getFirst().addedKeyHash();
    Deque<Boolean> otherRemovals = other.removalsByKeyHash.get(keyHash);
    return otherRemovals != null
        && (otherRemovals.getFirst()
            || Objects.requireNonNull(removalsByKeyHash.get(keyHash)).size() == 1);
  }

  private void addKey(int keyHash, boolean isRemoval) {
    if (keyHash != 0) {
      removalsByKeyHash.computeIfAbsent(keyHash, _ -> new ArrayDeque<>(2)).add(isRemoval);
    }
  }

  private void removeKey(int keyHash) {
    if (keyHash != 0) {
      removalsByKeyHash.computeIfPresent(
          keyHash,
          (_, removals) -> {
            removals.removeFirst();
            return removals.isEmpty() ? null : removals;
          });
    }
  }
}
