package io.kiloshard.controller.replication;

import io.kiloshard.controller.replication.NodeStatus.BackendCounts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides for which standbys on slow machines the commits of one primary wait. Does no I/O, and is
 * not thread-safe. See journal/slow-primary.md.
 */
final class SlowStandbyPolicy {
  /** The backlog of one pause ends within this time. */
  private static final long BACKLOG_MILLIS = 2000;

  private static final long LIGHT_LOAD_MILLIS = 30_000;

  private record BacklogSample(long millis, BackendCounts counts) {}

  private final Deque<BacklogSample> backlogSamples = new ArrayDeque<>();

  /** Whether the last standby was released, and the load has not fallen since. */
  private boolean isLoadTooHigh;

  private double releaseStatementsPerSecond;
  private long highLoadMillis;

  /**
   * Returns the standbys for which commits must stop waiting.
   *
   * @param promotable the promotable standbys that answer
   * @param joining the other standbys for which commits wait
   */
  Set<String> findReleased(
      long nowMillis,
      ShardHealth health,
      Set<String> promotable,
      Set<String> joining,
      BackendCounts backends) {
    updateLoad(nowMillis, health);
    TreeSet<String> slow = new TreeSet<>(promotable);
    slow.addAll(joining);
    slow.retainAll(health.slowNodes());
    if (slow.isEmpty() || !slow.containsAll(promotable)) {
      backlogSamples.clear();
      return slow;
    }
    if (isCauseOfBacklog(nowMillis, health, backends)) {
      isLoadTooHigh = true;
      releaseStatementsPerSecond = health.statementsPerSecond();
      highLoadMillis = nowMillis;
      backlogSamples.clear();
    } else {
      slow.remove(slow.stream().filter(promotable::contains).findFirst().orElse(slow.first()));
    }
    return slow;
  }

  /** Returns whether commits may begin to wait for {@code standby}. */
  boolean mayJoin(String standby, ShardHealth health, boolean hasOtherStandby) {
    return !health.slowNodes().contains(standby) || !(hasOtherStandby || isLoadTooHigh);
  }

  private void updateLoad(long nowMillis, ShardHealth health) {
    if (health.statementsPerSecond() >= releaseStatementsPerSecond / 2) {
      highLoadMillis = nowMillis;
    }
    if (health.slowNodes().isEmpty() || nowMillis - highLoadMillis >= LIGHT_LOAD_MILLIS) {
      isLoadTooHigh = false;
    }
  }

  private boolean isCauseOfBacklog(long nowMillis, ShardHealth health, BackendCounts backends) {
    if (!health.isBacklogged()) {
      backlogSamples.clear();
      return false;
    }
    backlogSamples.add(new BacklogSample(nowMillis, backends));
    if (nowMillis - backlogSamples.getFirst().millis() < BACKLOG_MILLIS) {
      return false;
    }
    backlogSamples.removeFirst();
    long waitingSampleCount =
        backlogSamples.stream()
            .map(BacklogSample::counts)
            .filter(counts -> counts.waitingCount() > counts.workingCount())
            .count();
    return 2 * waitingSampleCount > backlogSamples.size();
  }
}
