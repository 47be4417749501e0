package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.LinkedHashMap;

/** What one event loop has learned about the groups of each statement. It affects only cost. */
final class GroupHints {
  private static final int MAX_STATEMENT_COUNT = 512;
  private static final int MAX_FAILURE_LEVEL = 8;

  /** A timeout wastes about as much time as 2 to this power other failures. */
  private static final int TIMEOUT_LEVEL_COUNT = 4;

  private static final int MAX_MEMBER_COUNT = 64;

  static final class Hint {
    private int failureLevel;
    private int remainingSkipCount;
    private int memberLimit = MAX_MEMBER_COUNT;

    /** Returns false for a number of executions that doubles with each failure. */
    boolean admitAttempt() {
      remainingSkipCount = Math.max(remainingSkipCount - 1, -1);
      return remainingSkipCount < 0;
    }

    void recordSuccess() {
      failureLevel = Math.max(failureLevel - 1, 0);
    }

    void recordFailure(boolean hasTimedOut) {
      failureLevel =
          Math.min(failureLevel + (hasTimedOut ? TIMEOUT_LEVEL_COUNT : 1), MAX_FAILURE_LEVEL);
      remainingSkipCount = (1 << (failureLevel - 1)) - 1;
    }

    /** Returns how many clients may share a transaction. */
    int getMemberLimit() {
      return memberLimit;
    }

    void recordSharedCommit(int memberCount) {
      recordSuccess();
      if (2 * memberCount >= memberLimit) {
        memberLimit = Math.min(memberLimit + 1, MAX_MEMBER_COUNT);
      }
    }

    void recordSharedRollback(int memberCount) {
      memberLimit = Math.min(memberLimit, Math.ceilDiv(memberCount, 2));
    }
  }

  /** Keyed by hash code, so that no large statement is retained. */
  private final LinkedHashMap<Integer, Hint> hints =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  static Hint getHint(ShardClient client, ShardStatement statement) {
    var hints = client.getService(GroupHints.class, _ -> new GroupHints()).hints;
    Hint hint = hints.computeIfAbsent(statement.hashCode(), _ -> new Hint());
    if (hints.size() > MAX_STATEMENT_COUNT) {
      hints.pollFirstEntry();
    }
    return hint;
  }
}
