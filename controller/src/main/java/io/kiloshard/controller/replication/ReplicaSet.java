package io.kiloshard.controller.replication;

import io.kiloshard.core.replication.RestartRequest.Repair;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.metadata.Versioned;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The clock, the metadata and the nodes of one replicated shard. Methods block, and throw {@code
 * SqlException} with an unknown outcome.
 *
 * <p>A node has at most one controller session: opening one ends all others. A command runs on the
 * session of the node's latest probe, or fails.
 */
interface ReplicaSet {
  long getMonotonicMillis();

  /** Afterwards, no probe includes a node whose removal preceded the returned state. */
  Versioned<ReplicationState> readState();

  boolean replaceState(ReplicationState state, int expectedVersion);

  /** Returns the generation of the metadata in which the state was last written. */
  long readMetadataGeneration();

  /** As {@link #replaceState}, and atomically removes {@code node} from the routing table. */
  boolean removeNode(String node, ReplicationState state, int expectedVersion);

  /** Names the primary in the routing table, unless that has reached {@code term}. */
  void publishPrimary(String node, long term);

  /** Returns the term in the routing table. */
  long getPublishedTerm();

  /** Returns the shard's entry in the last routing table that this controller has seen. */
  ShardInfo getCachedShard();

  /** Returns the shard's nodes in the routing table. */
  Set<String> listNodeNames();

  /** Returns the configured nodes, if the routing table may have lost some of them. */
  Set<String> listConfiguredNodeNames();

  /** Returns the status of each node that answers. */
  Map<String, NodeStatus> probeNodes();

  /** Returns the last incarnation in the node's history of which it has a client's write, or 0. */
  long readLastWriter(String node);

  /** Returns whether the node's host reports that nothing listens on its port. */
  boolean isStopped(String node);

  boolean isAgentResponsive(String node);

  /** As {@link #isAgentResponsive}, but false until the agent has first answered this leader. */
  boolean isAgentKnownToRun(String node);

  /** As {@link #enableLease}, but false if the agent serves another node of the shard. */
  boolean confirmPrimary(String node);

  /** Returns true if the node's agent serves the shard under a read lease. */
  boolean enableLease(String node);

  /**
   * Returns once the node's agent has no running work and admits none for some seconds. See {@link
   * PrimaryChange#isRestart}.
   */
  void drainAgent(String node, boolean isRestart);

  /**
   * As {@link #drainAgent} for a switchover, without blocking. Completes with false if the agent
   * has not started the drain, because an old transaction would make it fail.
   */
  CompletableFuture<Boolean> tryDrainAgent(String node);

  /** Ends recovery on the node, after it has replayed all the WAL that it has acknowledged. */
  void promoteNode(String node);

  void requireStandbys(String primary, Set<String> applicationNames);

  /** Completes once every process of the server applies the latest {@link #requireStandbys}. */
  Future<?> confirmRequiredStandbys(String primary);

  /** Makes {@code primary} keep the WAL that each other node still needs. */
  void retainWal(String primary);

  /** Makes {@code primary} keep no WAL for removed nodes. Returns false if it must be repeated. */
  boolean tryReleaseWal(String primary);

  void followPrimary(String node, String applicationName, String primary);

  /** Disconnects a standby that holds the slot of {@code node} without {@code applicationName}. */
  void reclaimSlot(String node, String applicationName, String primary);

  /** Ends the node's incarnation. It returns as a standby of {@code primary}. */
  void restartNode(String node, Repair repair, String primary);
}
