package io.kiloshard.proxy.engine.unique;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Detects rows of one UPDATE that take each other's keys in a cycle. PostgreSQL rejects that in any
 * scan order, because the first of them finds its new key in use.
 */
final class KeyCycles {
  private static final int BYTES_PER_CHAIN = 160;

  /** The ends of the chains of digests, in which each row links its old key to its new one. */
  private final Map<UUID, UUID> firstByLast = new HashMap<>();

  private final Map<UUID, UUID> lastByFirst = new HashMap<>();
  private final int maxChainCount;

  /** Beyond {@code maxBytes}, a row can only extend a known chain. */
  KeyCycles(int maxBytes) {
    maxChainCount = maxBytes / BYTES_PER_CHAIN;
  }

  /** Records one row's change of its key, and returns whether it closes a cycle. */
  boolean addChange(UUID oldDigest, UUID newDigest) {
    if (oldDigest.equals(newDigest)) {
      return false;
    }
    UUID first = Objects.requireNonNullElse(firstByLast.remove(oldDigest), oldDigest);
    UUID last = Objects.requireNonNullElse(lastByFirst.remove(newDigest), newDigest);
    if (first.equals(newDigest)) {
      return true;
    }
    if (lastByFirst.size() < maxChainCount || !first.equals(oldDigest) || !last.equals(newDigest)) {
      firstByLast.put(last, first);
      lastByFirst.put(first, last);
    }
    return false;
  }
}
