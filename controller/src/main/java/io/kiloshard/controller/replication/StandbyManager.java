package io.kiloshard.controller.replication;

import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.RestartRequest.Repair;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Manages the standbys of one primary during one term. The standbys that commits wait for always
 * include the promotable ones: a standby is required before it is recorded as promotable, and
 * recorded as not promotable before it is released.
 */
final class StandbyManager {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyManager.class);

  /** The old primary's last lease, plus 10% for clocks that run at different rates. */
  private static final long FENCE_MILLIS = Replication.MAX_LEASE_CHAIN.toMillis() * 11 / 10;

  /** A failing primary may lose its WAL senders first. Its standbys must then stay promotable. */
  private static final long DISCONNECT_MILLIS = 400;

  /** The standby's probe has failed too, usually after the whole timeout. */
  private static final long UNREACHABLE_MILLIS = 150;

  /** A standby that answers may only have a slow disk, and releasing it leaves a single copy. */
  private static final int SLOW_TIMEOUT_FACTOR = 2;

  /** A standby that finds no WAL to replay for this long has diverged or lost its WAL. */
  private static final long REPAIR_DELAY_MILLIS = 5000;

  private final ReplicaSet replicas;
  private final ClaimedState claim;
  private final String primaryName;
  private final long timeoutMillis;
  private final long fenceStartMillis;
  private final Map<String, Progress> flushProgress = new HashMap<>();
  private final Map<String, Progress> replayProgress = new HashMap<>();
  private final Map<String, Join> joins = new TreeMap<>();
  private final Set<String> rewoundNames = new HashSet<>();
  private final Set<Long> refusedIncarnations = new HashSet<>();
  private final SlowStandbyPolicy slowStandbyPolicy = new SlowStandbyPolicy();
  private long replayedLsn;
  private boolean hasReleasedWal;
  private boolean isFenced;

  /** When a standby first reported {@code lsn}, and the primary's position at that time. */
  private record Progress(long lsn, long primaryLsn, long sinceMillis) {}

  /** A standby that commits are about to wait for, but that is not promotable yet. */
  private static final class Join {
    final long incarnation;
    @Nullable Future<?> confirmation;
    boolean confirmed;
    long targetLsn = Long.MAX_VALUE;
    long replayLsn;

    Join(long incarnation) {
      this.incarnation = incarnation;
    }
  }

  /** Must be created after the primary has left recovery. */
  StandbyManager(
      ReplicaSet replicas, ClaimedState claim, long timeoutMillis, long fenceStartMillis) {
    this.replicas = replicas;
    this.claim = claim;
    this.primaryName = claim.getState().primary();
    this.timeoutMillis = timeoutMillis;
    this.fenceStartMillis = fenceStartMillis;
  }

  boolean isFenced() {
    return isFenced;
  }

  void runRound(NodeStatus primary, Map<String, NodeStatus> statuses, ShardHealth health) {
    isFenced =
        primary.requiredStandbys().contains(Replication.FENCE_STANDBY)
            && replicas.getMonotonicMillis() - fenceStartMillis < FENCE_MILLIS;
    if (isFenced) {
      return;
    }
    updatePromotable(primary, statuses, health);
    Map<String, String> required = new TreeMap<>();
    claim
        .getState()
        .promotable()
        .forEach(
            (name, incarnation) ->
                required.put(name, Replication.getApplicationName(name, incarnation)));
    joins.forEach(
        (name, join) -> required.put(name, Replication.getApplicationName(name, join.incarnation)));
    Set<String> applicationNames = new TreeSet<>(required.values());
    if (!applicationNames.equals(primary.requiredStandbys())) {
      replicas.requireStandbys(primaryName, applicationNames);
    }
    // In the stored state of commit 593509b0, a promotable standby uses the node's name.
    required.forEach(
        (name, applicationName) -> {
          NodeStatus standby = statuses.get(name);
          if (standby != null && !standby.applicationName().equals(applicationName)) {
            replicas.followPrimary(name, applicationName, primaryName);
          }
        });
    hasReleasedWal = hasReleasedWal || replicas.tryReleaseWal(primaryName);
    for (Join join : joins.values()) {
      if (join.confirmation == null || join.confirmation.state() == Future.State.FAILED) {
        join.confirmation = replicas.confirmRequiredStandbys(primaryName);
      }
      // The running activation gets its lease here, and each later one from the server's setting.
      join.confirmed =
          join.confirmed
              || (join.confirmation.state() == Future.State.SUCCESS
                  && replicas.enableLease(primaryName));
    }
    Map<String, NodeStatus> lagging = new TreeMap<>(statuses);
    lagging.keySet().removeIf(name -> name.equals(primaryName) || required.containsKey(name));
    ReplicationState state = claim.getState();
    boolean isUnrecorded =
        state.servedIncarnation() == primary.incarnation()
            ? state.hasUnknownRoles()
            : replicas.listNodeNames().size() > 1;
    // A primary that its agent refuses to serve may have an old disk, and must overwrite no node.
    if ((lagging.isEmpty() && !isUnrecorded)
        || !primary.descendsFrom(primary.incarnation())
        || !replicas.enableLease(primaryName)) {
      replayProgress.clear();
      return;
    }
    if (isUnrecorded) {
      claim.writeState(claim.getState().withServedPrimary(primary.incarnation()));
    }
    replayProgress.keySet().retainAll(lagging.keySet());
    replicas.retainWal(primaryName);
    lagging.forEach((name, standby) -> attachStandby(name, standby, primary, health));
  }

  private void updatePromotable(
      NodeStatus primary, Map<String, NodeStatus> statuses, ShardHealth health) {
    Map<String, Long> promotable = new TreeMap<>(claim.getState().promotable());
    promotable
        .entrySet()
        .removeIf(node -> hasFailed(node.getKey(), node.getValue(), primary, statuses));
    joins
        .entrySet()
        .removeIf(node -> hasFailed(node.getKey(), node.getValue().incarnation, primary, statuses));
    releaseSlowStandbys(primary, promotable, statuses.keySet(), health);
    statuses.forEach(
        (name, standby) -> {
          Join join = joins.get(name);
          if (join != null && join.confirmed) {
            // This probe began after the confirmation, so it covers every commit that did not wait.
            join.targetLsn = Math.min(join.targetLsn, primary.lsn());
            if (standby.lsn() >= join.targetLsn && standby.descendsFrom(primary.incarnation())) {
              promotable.put(name, join.incarnation);
            } else if (standby.replayIdle() && standby.lsn() == join.replayLsn) {
              // PostgreSQL also acknowledges WAL that does not continue the standby's history.
              joins.remove(name);
            }
            join.replayLsn = standby.lsn();
          }
          if (promotable.containsKey(name)) {
            replayedLsn = Math.max(replayedLsn, standby.lsn());
          }
        });
    if (!promotable.equals(claim.getState().promotable())) {
      claim.writeState(
          claim.getState().withPromotable(primary.incarnation(), promotable, replayedLsn));
      joins.keySet().removeAll(promotable.keySet());
      LOG.info("The promotable standbys of {} are {}", primaryName, promotable.keySet());
    }
  }

  private void releaseSlowStandbys(
      NodeStatus primary,
      Map<String, Long> promotable,
      Set<String> answeringNames,
      ShardHealth health) {
    Set<String> answeringPromotable = new TreeSet<>(promotable.keySet());
    answeringPromotable.retainAll(answeringNames);
    answeringPromotable.removeIf(name -> lacksAgent(name, health));
    for (String name :
        slowStandbyPolicy.findReleased(
            replicas.getMonotonicMillis(),
            health,
            answeringPromotable,
            joins.keySet(),
            primary.backends())) {
      LOG.warn("The commits of {} stop waiting for {}, whose machine is slow", primaryName, name);
      promotable.remove(name);
      joins.remove(name);
      flushProgress.remove(name);
    }
  }

  /** A standby whose agent is down cannot take over, so it does not replace a slow one. */
  private boolean lacksAgent(String name, ShardHealth health) {
    return !health.slowNodes().contains(name) && !replicas.isAgentResponsive(name);
  }

  /** Returns whether a required standby has restarted, disconnected or stopped acknowledging. */
  private boolean hasFailed(
      String name, long incarnation, NodeStatus primary, Map<String, NodeStatus> statuses) {
    NodeStatus standby = statuses.get(name);
    Progress progress = flushProgress.remove(name);
    if (standby != null && standby.incarnation() != incarnation) {
      return true;
    }
    long flushLsn =
        primary
            .standbyFlushLsns()
            .getOrDefault(Replication.getApplicationName(name, incarnation), 0L);
    long nowMillis = replicas.getMonotonicMillis();
    if (progress == null || flushLsn != progress.lsn() || flushLsn >= primary.lsn()) {
      progress = new Progress(flushLsn, primary.lsn(), nowMillis);
    } else if (flushLsn >= progress.primaryLsn()) {
      // A single probe can catch a healthy standby between a commit and its acknowledgement.
      progress = new Progress(flushLsn, primary.lsn(), progress.sinceMillis());
    } else if (nowMillis - progress.sinceMillis() >= getMaxStallMillis(flushLsn, standby)) {
      return true;
    }
    flushProgress.put(name, progress);
    return false;
  }

  private long getMaxStallMillis(long flushLsn, @Nullable NodeStatus standby) {
    if (standby == null) {
      return UNREACHABLE_MILLIS;
    }
    return flushLsn == 0 ? DISCONNECT_MILLIS : timeoutMillis * SLOW_TIMEOUT_FACTOR;
  }

  private void attachStandby(
      String name, NodeStatus standby, NodeStatus primary, ShardHealth health) {
    Progress previous = replayProgress.remove(name);
    long nowMillis = replicas.getMonotonicMillis();
    String applicationName = Replication.getApplicationName(name, standby.incarnation());
    if (standby.hasForeignData()) {
      reportRefusal(name, standby, "the disk of another shard");
    } else if (!primary.descendsFrom(standby.getLastPrimary())) {
      rebuildUnlessOnlyCopy(name, standby, primary);
    } else if (standby.systemId() != primary.systemId() || standby.forked()) {
      // pg_rewind cannot distinguish two timelines with the same ID and fork position.
      repairStandby(name, Repair.REBUILD);
    } else if (!standby.inRecovery()) {
      repairStandby(name, Repair.REWIND);
    } else if (!standby.upstream().equals(primaryName)
        || !standby.applicationName().equals(applicationName)) {
      replicas.followPrimary(name, applicationName, primaryName);
    } else if (previous == null || standby.lsn() != previous.lsn() || !standby.replayIdle()) {
      replayProgress.put(name, new Progress(standby.lsn(), primary.lsn(), nowMillis));
      if (previous != null && standby.lsn() > previous.lsn()) {
        Long flushLsn = primary.standbyFlushLsns().get(applicationName);
        if (flushLsn == null) {
          // A WAL receiver that is between two timelines keeps its name across a reload.
          replicas.reclaimSlot(name, applicationName, primaryName);
        } else if (flushLsn >= previous.primaryLsn()) {
          boolean hasOtherStandby =
              !joins.isEmpty()
                  || !claim.getState().promotable().keySet().stream()
                      .allMatch(other -> lacksAgent(other, health));
          if (slowStandbyPolicy.mayJoin(name, health, hasOtherStandby)) {
            joins.put(name, new Join(standby.incarnation()));
          }
          rewoundNames.remove(name);
        }
      }
    } else if (nowMillis - previous.sinceMillis() >= REPAIR_DELAY_MILLIS
        && primary.lsn() > previous.primaryLsn()) {
      repairStandby(name, rewoundNames.add(name) ? Repair.REWIND : Repair.REBUILD);
    } else {
      replayProgress.put(name, previous);
      replicas.reclaimSlot(name, applicationName, primaryName);
    }
  }

  /**
   * Handles a standby with a term that the primary lacks. A term has no write if its primary had an
   * old disk, which the agent refused or had yet to check.
   */
  private void rebuildUnlessOnlyCopy(String name, NodeStatus standby, NodeStatus primary) {
    if (refusedIncarnations.contains(standby.incarnation())) {
      return;
    }
    if (!primary.descendsFrom(replicas.readLastWriter(name))) {
      reportRefusal(name, standby, "writes of a term that " + primaryName + " lacks");
    } else if (standby.replayIdle() || !standby.inRecovery()) {
      // The lost term and the current one can have the same timeline ID.
      repairStandby(name, Repair.REBUILD);
    }
  }

  /** Such a disk can be the only copy of acknowledged writes, so no repair overwrites it. */
  private void reportRefusal(String name, NodeStatus standby, String content) {
    if (refusedIncarnations.add(standby.incarnation())) {
      LOG.error(
          "{} has {}, and is left unchanged; delete its directory to rebuild it from {}",
          name,
          content,
          primaryName);
    }
  }

  private void repairStandby(String name, Repair repair) {
    LOG.info("Restarting {} with repair {} from {}", name, repair, primaryName);
    replicas.restartNode(name, repair, primaryName);
  }
}
