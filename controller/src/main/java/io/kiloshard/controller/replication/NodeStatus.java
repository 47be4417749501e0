package io.kiloshard.controller.replication;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One probe of a PostgreSQL server.
 *
 * @param sessionId differs for each connection of this controller to the server
 * @param hasShardData whether the database carries the shard's identity
 * @param hasForeignData whether it carries the identity of another shard
 * @param stale whether an agent has refused the database for lacking acknowledged commits. It is
 *     current until the server has been activated
 * @param history the incarnations that an agent has activated in this database, oldest first. An
 *     activation is replicated before the primary acknowledges any write
 * @param lsn the end of the replayed WAL in recovery, otherwise the end of the flushed WAL
 * @param replayLsn the end of the replayed WAL, which stays constant after a promotion
 * @param replayedSinceMillis when this session first saw {@code replayLsn}, on the monotonic clock
 * @param probeMillis when the probe's result arrived
 * @param forked whether an offline recovery has appended WAL, which {@code lsn} omits in recovery
 * @param replayIdle whether recovery has applied all the WAL that the server has
 * @param upstream the node that the server is configured to stream from, or an empty string
 * @param applicationName the name under which it is configured to stream, or an empty string
 * @param requiredStandbys the application names that its commits wait for
 * @param standbyFlushLsns the position that each streaming standby has acknowledged, by application
 *     name
 */
record NodeStatus(
    long sessionId,
    long incarnation,
    long systemId,
    boolean hasShardData,
    boolean hasForeignData,
    boolean stale,
    List<Long> history,
    boolean inRecovery,
    long lsn,
    long replayLsn,
    long replayedSinceMillis,
    long probeMillis,
    boolean forked,
    boolean replayIdle,
    String upstream,
    String applicationName,
    Set<String> requiredStandbys,
    Map<String, Long> standbyFlushLsns,
    BackendCounts backends) {

  /**
   * The client backends, except the agent's heartbeat and those that are idle or wait for a lock. A
   * query that followed a slow standby's probe would always find that standby's waiters released.
   *
   * @param waitingCount those whose commit waits for a standby
   * @param workingCount those that compute or wait for the disk
   */
  record BackendCounts(int waitingCount, int workingCount) {}

  /** Returns the last incarnation of {@link #history}, or 0 if that is empty. */
  long getLastPrimary() {
    return history.isEmpty() ? 0 : history.getLast();
  }

  /** Returns whether {@link #history} has {@code primaryIncarnation}, or that is 0. */
  boolean descendsFrom(long primaryIncarnation) {
    return primaryIncarnation == 0 || history.contains(primaryIncarnation);
  }
}
