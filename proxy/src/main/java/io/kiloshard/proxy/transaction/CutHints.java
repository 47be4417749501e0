package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one event loop has learned about which statements need a cut. It affects only cost. */
public final class CutHints {
  private static final int MAX_STATEMENT_COUNT = 512;

  /** After this many transactions on one shard, the next ones start without a cut. */
  private static final int MIN_LOCAL_TRANSACTION_COUNT = 64;

  private static final class Hint {
    int localTransactionCount;
    boolean hasCrossedShards;
  }

  /** Keyed by hash code, so that no large statement is retained. */
  private final LinkedHashMap<Integer, Hint> hints =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Integer, Hint> eldest) {
          return size() > MAX_STATEMENT_COUNT;
        }
      };

  public static CutHints of(ShardClient client) {
    return client.getService(CutHints.class, _ -> new CutHints());
  }

  /** Whether REPEATABLE READ transactions that start with {@code first} have all used one shard. */
  boolean isLocalTransaction(ShardStatement first) {
    Hint hint = getHint(first);
    return !hint.hasCrossedShards && hint.localTransactionCount >= MIN_LOCAL_TRANSACTION_COUNT;
  }

  void recordTransaction(ShardStatement first, boolean hasCrossedShards) {
    Hint hint = getHint(first);
    hint.hasCrossedShards |= hasCrossedShards;
    hint.localTransactionCount =
        Math.min(hint.localTransactionCount + 1, MIN_LOCAL_TRANSACTION_COUNT);
  }

  private Hint getHint(ShardStatement first) {
    return hints.computeIfAbsent(first.hashCode(), _ -> new Hint());
  }
}
