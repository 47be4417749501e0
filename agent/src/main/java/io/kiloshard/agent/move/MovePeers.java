package io.kiloshard.agent.move;

import io.kiloshard.agent.backend.BackendProfile;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.ownership.Ownership.Release;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.shard.MoveAttempt;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls between the two agents of a move. */
final class MovePeers {
  static final String BEGIN_IMPORT = "move.begin_import";
  static final String CHECK_IMPORT = "move.check_import";
  static final String GET_STREAM_COUNT = "move.get_stream_count";
  static final String WARM_TARGET = "move.warm_target";
  static final String ACTIVATE = "move.activate";
  static final String IS_ABANDONED = "move.is_abandoned";

  private static final Logger LOG = LoggerFactory.getLogger(MovePeers.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** For calls that are made while requests are held, or that are repeated anyway. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

  record BeginImport(MoveAttempt attempt, long baseVersion, RoutingTable routingTable) {}

  /**
   * @param baselineLateShare the share of the source's statements that were late before its moves
   * @param isRelief whether the move takes load from an overloaded host
   */
  record GetStreamCount(double baselineLateShare, boolean isRelief) {}

  record CheckImport(MoveAttempt attempt, long batchCount) {}

  /** {@code timestamp} is above those of all commits on the buckets. */
  record Activate(Release release, long timestamp) {}

  record WarmTarget(int shardId, List<BackendProfile> profiles) {}

  private final ShardRuntime runtime;
  private final AgentContext agent;

  MovePeers(ShardRuntime runtime) {
    this.runtime = runtime;
    agent = runtime.getAgent();
  }

  ShardDatabase getDatabase(int shardId) {
    return new ShardDatabase(agent.getConfig(), getPrimaryNode(shardId));
  }

  /** Returns false while the target is not ready for rows. */
  boolean beginImport(MoveAttempt attempt, long baseVersion) {
    return callAgent(
        attempt.targetShardId(),
        BEGIN_IMPORT,
        new BeginImport(attempt, baseVersion, agent.getRoutingTable()),
        TIMEOUT);
  }

  /** Returns the copy streams that the target's host allows each import. */
  double fetchStreamCount(MoveAttempt attempt, double baselineLateShare, boolean isRelief) {
    return callAgent(
        attempt.targetShardId(),
        GET_STREAM_COUNT,
        new GetStreamCount(baselineLateShare, isRelief),
        Double.class,
        TIMEOUT);
  }

  boolean isOnThisHost(int shardId) {
    return getPrimaryNode(shardId)
        .agentAddress()
        .host()
        .equals(getPrimaryNode(runtime.getShardId()).agentAddress().host());
  }

  /** A failure leaves the target cold, and the next step detects a lost one. */
  void warmTarget(MoveAttempt attempt, List<BackendProfile> profiles) {
    int shardId = attempt.targetShardId();
    try {
      callAgent(shardId, WARM_TARGET, new WarmTarget(shardId, profiles), TIMEOUT);
    } catch (SqlException e) {
      LOG.warn("Cannot warm the backends of shard {}: {}", shardId, e.getMessage());
    }
  }

  void checkImport(MoveAttempt attempt, long batchCount) {
    callAgent(attempt.targetShardId(), CHECK_IMPORT, new CheckImport(attempt, batchCount), TIMEOUT);
  }

  /** Returns whether the target has confirmed that it activated the buckets. */
  boolean tryActivate(Release release) {
    ShardClock clock = runtime.getService(ShardIsolation.class).getClock();
    var request = new Activate(release, runtime.callOnLoop(clock::issueTimestamp));
    return tryCallAgent(release.attempt().targetShardId(), ACTIVATE, request);
  }

  /** Returns whether the source has confirmed that the attempt can never release. */
  boolean isAbandoned(MoveAttempt attempt) {
    return tryCallAgent(attempt.sourceShardId(), IS_ABANDONED, attempt);
  }

  private boolean tryCallAgent(int shardId, String method, Object request) {
    try {
      return callAgent(shardId, method, request, SHORT_TIMEOUT);
    } catch (SqlException e) {
      return false;
    }
  }

  private boolean callAgent(int shardId, String method, Object request, Duration timeout) {
    return callAgent(shardId, method, request, Boolean.class, timeout);
  }

  private <T> T callAgent(
      int shardId, String method, Object request, Class<T> replyType, Duration timeout) {
    return agent
        .getControlClient()
        .call(
            getPrimaryNode(shardId).agentAddress().toSocketAddress(),
            method,
            request,
            replyType,
            timeout);
  }

  private ShardNode getPrimaryNode(int shardId) {
    return agent
        .getRoutingTable()
        .findShard(shardId)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNAVAILABLE, "shard " + shardId + " is not in the routing table"))
        .getPrimaryNode();
  }
}
