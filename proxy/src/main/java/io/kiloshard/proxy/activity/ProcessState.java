package io.kiloshard.proxy.activity;

import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the shards have reported about one PID. */
final class ProcessState {
  static final String LOCK_WAIT_TYPE = "Lock";
  static final String AGENT_WAIT_TYPE = "Kiloshard";

  /** {@code type} and {@code event} are null while the shard computes. */
  record Wait(int shardId, @Nullable String type, @Nullable String event) {
    int getPriority() {
      return type == null ? 0 : type.equals(LOCK_WAIT_TYPE) ? 2 : 1;
    }
  }

  final SortedSet<Integer> shardIds = new TreeSet<>();
  final SortedSet<Integer> blockerIds = new TreeSet<>();

  /** Of the waits on several shards, that for a lock is shown first. */
  @Nullable Wait wait;

  void recordWait(int shardId, @Nullable String type, @Nullable String event) {
    var added = new Wait(shardId, type, event);
    if (wait == null || added.getPriority() > wait.getPriority()) {
      wait = added;
    }
  }
}
