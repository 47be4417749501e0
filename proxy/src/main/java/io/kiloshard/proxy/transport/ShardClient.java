package io.kiloshard.proxy.transport;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One event loop's access to the agents: finds the agent that serves a shard and sends to it. */
public final class ShardClient implements ShardTransport {
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Failures further apart than this belong to different outages. */
  private static final long OUTAGE_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long SHARD_RESTART_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long AGENT_RESTART_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final ClusterView view;
  private final RpcSecurity security;
  private final Map<LoopAddress, AgentConnection> connections = new HashMap<>();
  private final IntObjectHashMap<Endpoint> endpoints = new IntObjectHashMap<>();
  private final Map<Integer, CompletableFuture<Void>> topologyRequests = new HashMap<>();
  private final DescribeCoalescer describeCoalescer = new DescribeCoalescer(this::scheduleDelay);
  private final DescribeBalancer describeBalancer = new DescribeBalancer(this::scheduleDelay);

  /** Its owner takes the Describes that this event loop diverts from the home shard. */
  private final int alternateBucket = Environment.getRandom().nextInt(Buckets.COUNT);

  private final Map<Class<?>, Object> services = new HashMap<>();
  private final LockHolderResender resender = new LockHolderResender();
  private final LoadShedder loadShedder;
  private final SlowShardLimit slowShardLimit;
  private final PageLimits pageLimits;
  private boolean isSilenceCheckScheduled;
  private long nextRefreshNanos = Environment.getNanos();

  public ShardClient(EventLoop loop, ClusterView view, RpcSecurity security) {
    this.loop = loop;
    this.view = view;
    this.security = security;
    slowShardLimit = new SlowShardLimit(view, connections.values());
    pageLimits = new PageLimits(loop, view);
    loadShedder =
        new LoadShedder(
            loop,
            view.outageWaitPercent,
            nowNanos ->
                List.copyOf(connections.values())
                    .forEach(agent -> agent.getLoad().probeIfSlow(nowNanos)));
  }

  /** Completes once some shard has supplied the catalog. It may be called from any thread. */
  public CompletableFuture<Void> loadCatalog() {
    if (view.getCatalog().version() > 0) {
      return CompletableFuture.completedFuture(null);
    }
    return scheduleDelay(0)
        .thenCompose(_ -> refreshTopology(chooseShard()))
        .thenCompose(_ -> scheduleDelay(view.getCatalog().version() > 0 ? 0 : 100))
        .thenCompose(_ -> loadCatalog());
  }

  @Override
  public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    Endpoint endpoint = findEndpoint(request.shardId());
    return endpoint == null
        ? CompletableFuture.completedFuture(AgentConnection.UNREACHABLE)
        : endpoint.sendRequest(request);
  }

  @Override
  public CompletableFuture<Void> scheduleDelay(long delayMillis) {
    var elapsed = new CompletableFuture<Void>();
    loop.schedule(() -> elapsed.complete(null), delayMillis, TimeUnit.MILLISECONDS);
    return elapsed;
  }

  @Override
  public long getNanos() {
    return Environment.getNanos();
  }

  @Override
  public boolean expectsShortOutage(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return view.isRestarting(shardId) || (endpoint != null && endpoint.agents.size() > 1);
  }

  @Override
  public boolean mayBeRestarting(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    if (endpoint != null && endpoint.getOutageNanos() >= endpoint.getExpectedOutageNanos()) {
      view.stoppedShardIds.add(shardId);
    }
    return endpoint != null && !view.stoppedShardIds.contains(shardId);
  }

  public ClusterView getView() {
    return view;
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  public DescribeCoalescer getDescribeCoalescer() {
    return describeCoalescer;
  }

  public CompletableFuture<Optional<Description>> balanceDescribe(
      long schemaVersion, DescribeBalancer.Sender sender) {
    RoutingIndex routing = view.getRouting();
    return describeBalancer.tryDescribe(
        new DescribeBalancer.Route(
            schemaVersion,
            routing.getOwner(Buckets.HOME_BUCKET),
            routing.getOwner(alternateBucket)),
        sender);
  }

  public PageLimits getPageLimits() {
    return pageLimits;
  }

  public LoadShedder getLoadShedder() {
    return loadShedder;
  }

  /** Returns false if the agent of the shard is too busy for another statement. */
  public boolean admitsStatement(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint == null || loadShedder.admitsRequest(endpoint.getLoad());
  }

  /** Returns false if the shard is slow, and has its share of the pool of {@code session}. */
  public boolean admitsPoolRequest(ClientPools.Member session, int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint == null
        || slowShardLimit.admitsStatement(session, endpoint.getAgentName(), endpoint.getLoad());
  }

  public void recordPoolRequest(ClientPools.Member session, int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    session.recordRequest(
        endpoint != null && slowShardLimit.isSlow(endpoint.getAgentName(), endpoint.getLoad()));
  }

  /**
   * Whether a machine of a replicated shard has stopped answering, and no other serves the shard.
   */
  public boolean hasLostAgent(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint != null && endpoint.hasLostAgent(SilenceDetector.SILENT_MILLIS);
  }

  public boolean permitsWaiting(LoadShedder.WaitPermit permit, int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint == null
        || view.isRestarting(shardId)
        || ((!endpoint.hasLostAgent(view.lostAgentMillis)
                || loadShedder.permitsFailoverWait(permit))
            && loadShedder.permitsWaiting(
                permit, endpoint.getOutageNanos(), endpoint.getExpectedOutageNanos()));
  }

  /** Returns the event loop's one instance of {@code type}, which a higher layer defines. */
  public <T> T getService(Class<T> type, Function<ShardClient, T> factory) {
    return type.cast(services.computeIfAbsent(type, _ -> factory.apply(this)));
  }

  public List<Integer> listOwnerShardIds() {
    return view.getRouting().assignBuckets(BucketSet.ALL).stream()
        .map(Assignment::shardId)
        .toList();
  }

  public long getCommitCounter(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint == null ? 0 : endpoint.commitCounter.get();
  }

  /** Returns for how long every request to the shard has found it unavailable, or -1. */
  public long getOutageNanos(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint == null ? 0 : endpoint.getOutageNanos();
  }

  public boolean isResponsive(int shardId) {
    Endpoint endpoint = findEndpoint(shardId);
    return endpoint != null
        && endpoint.getOutageNanos() < 0
        && !endpoint.agents.get(endpoint.agentIndex).isSilent();
  }

  /** Chooses a random owner of buckets, and prefers one that is neither unavailable nor slow. */
  public int chooseShard() {
    List<Assignment> owners = view.getRouting().assignBuckets(BucketSet.ALL);
    int startIndex = Environment.getRandom().nextInt(owners.size());
    int fallbackShardId = owners.get(startIndex).shardId();
    for (int offset = 0; offset < owners.size(); offset++) {
      int shardId = owners.get((startIndex + offset) % owners.size()).shardId();
      if (isResponsive(shardId)) {
        if (!view.hasSlowPrimary(shardId)) {
          return shardId;
        }
        fallbackShardId = shardId;
      }
    }
    return fallbackShardId;
  }

  /** Loads the routing table and the catalog from a shard's agent, so ZooKeeper is not needed. */
  public CompletableFuture<Void> refreshTopology(int shardId) {
    CompletableFuture<Void> request = topologyRequests.get(shardId);
    if (request == null || request.isDone()) {
      Catalog known = view.getCatalog();
      request =
          sendRequest(new ShardRequest.GetTopology(shardId, known.version()))
              .thenAccept(reply -> applyTopology(reply, known));
      topologyRequests.put(shardId, request);
    }
    return request;
  }

  /** Asks another shard whether an unreachable one was removed or has a new primary. */
  public void refreshTopologyInBackground() {
    long now = Environment.getNanos();
    if (now - nextRefreshNanos >= 0) {
      nextRefreshNanos = now + REFRESH_INTERVAL_NANOS;
      refreshTopology(chooseShard());
    }
  }

  private void scheduleSilenceCheck() {
    if (!isSilenceCheckScheduled) {
      isSilenceCheckScheduled = true;
      loop.schedule(this::checkSilence, SilenceDetector.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** The requests in flight to a replaced agent would otherwise wait for the heartbeat timeout. */
  private void checkSilence() {
    isSilenceCheckScheduled = false;
    for (AgentConnection agent : List.copyOf(connections.values())) {
      if (agent.checkSilence()) {
        scheduleSilenceCheck();
      }
      // After a shorter pause, a drained agent still replies that it has not executed them.
      if (agent.isOpen() && agent.isLost(view.lostAgentMillis) && !mayServePrimary(agent)) {
        agent.close();
      }
    }
  }

  private boolean mayServePrimary(AgentConnection agent) {
    return view.getRoutingTable().shards().stream()
        .map(shard -> findEndpoint(shard.id()))
        .anyMatch(endpoint -> endpoint != null && endpoint.mayBeServedBy(agent));
  }

  private void applyTopology(ShardReply reply, Catalog known) {
    if (reply instanceof ShardReply.Topology(RoutingTable routingTable, CatalogDelta delta)) {
      view.updateRouting(routingTable);
      if (delta.changes().version() > view.getCatalog().version()) {
        view.updateCatalog(delta.applyTo(known));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The identity check keeps equals off the request path.
  private @Nullable Endpoint findEndpoint(int shardId) {
    ShardInfo shard = view.getRouting().findShard(shardId);
    if (shard == null) {
      return null;
    }
    Endpoint endpoint = endpoints.get(shardId);
    if (endpoint == null || endpoint.shard != shard && !endpoint.shard.equals(shard)) {
      endpoint = new Endpoint(shard);
      endpoints.put(shardId, endpoint);
    }
    endpoint.shard = shard;
    return endpoint;
  }

  /** The agents of one shard's nodes. While the shard is unavailable they are tried in turn. */
  private final class Endpoint {
    private final List<AgentConnection> agents;
    private final AgentConnection primaryAgent;
    private final AtomicLong commitCounter;
    private ShardInfo shard;
    private int agentIndex;

    /** The agent that last completed a request. It has the shard's open transactions. */
    private int servingAgentIndex;

    /** The standbys' agents that have been tried since the primary's last completed a request. */
    private final BitSet triedStandbyIndexes = new BitSet();

    private boolean unavailable;
    private long outageStartNanos;
    private long lastFailureNanos;
    private long lastCompletionNanos = Environment.getNanos();
    private boolean agentWasSilent;
    private boolean agentHasExited;

    Endpoint(ShardInfo shard) {
      this.shard = shard;
      agents =
          LoopAddress.listOwners(shard, view.getAgentLoopCount()).stream()
              .map(ShardClient.this::getConnection)
              .toList();
      agentIndex = shard.nodes().indexOf(shard.getPrimaryNode());
      servingAgentIndex = agentIndex;
      primaryAgent = agents.get(agentIndex);
      commitCounter = view.getCommitCounter(shard.id());
    }

    CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
      if (agents.size() > 1) {
        scheduleSilenceCheck();
        skipSilentAgents();
      }
      int usedIndex =
          RequestKinds.continuesOpenTransaction(request) ? servingAgentIndex : agentIndex;
      CompletableFuture<ShardReply> reply = sendToAgent(usedIndex, request);
      if (usedIndex == servingAgentIndex || !RequestKinds.mayHoldLocks(request)) {
        return reply;
      }
      return resender.resendOnRefusal(
          request,
          reply,
          () -> isSkipped(servingAgentIndex) ? reply : sendToAgent(servingAgentIndex, request));
    }

    private CompletableFuture<ShardReply> sendToAgent(int usedIndex, ShardRequest request) {
      if (!agents.get(usedIndex).equals(primaryAgent)) {
        triedStandbyIndexes.set(usedIndex);
      }
      if (agents.size() > 1 && RequestKinds.abortsWork(request)) {
        // These are never retried, and the work to abort may be in flight to any of the agents.
        resender.recordAbort(request);
        AgentConnection usedAgent = agents.get(usedIndex);
        agents.stream()
            .filter(agent -> !agent.equals(usedAgent))
            .forEach(agent -> agent.sendRequest(request));
      }
      CompletableFuture<ShardReply> reply = agents.get(usedIndex).sendRequest(request);
      // An agent answers these two even while its shard is down.
      return switch (request) {
        case ShardRequest.Cancel _ -> reply;
        case ShardRequest.GetTopology _ ->
            reply.thenApply(received -> skipRefusingAgent(usedIndex, received));
        default -> {
          CompletableFuture<ShardReply> recorded =
              reply.thenApply(received -> recordReply(usedIndex, received));
          if (!RequestKinds.needsOnlyCatalogs(request)) {
            yield recorded;
          }
          scheduleSilenceCheck();
          yield agents.get(usedIndex).abandonOnSilence(recorded);
        }
      };
    }

    /** A starting proxy sends only topology requests, and these must reach the primary's agent. */
    private ShardReply skipRefusingAgent(int usedIndex, ShardReply reply) {
      if (reply instanceof ShardReply.NotExecuted) {
        agentIndex = (usedIndex + 1) % agents.size();
      }
      return reply;
    }

    String getAgentName() {
      return shard.nodes().get(agentIndex).agentName();
    }

    AgentLoad getLoad() {
      return agents.get(agentIndex).getLoad();
    }

    /** A promoted standby serves requests before the routing table names it. */
    boolean mayBeServedBy(AgentConnection agent) {
      return primaryAgent.equals(agent)
          || triedStandbyIndexes.stream().anyMatch(index -> agents.get(index).equals(agent));
    }

    /** A request that a silent agent holds cannot be taken back, whereas a standby's refuses it. */
    private void skipSilentAgents() {
      for (int count = 0; count < agents.size() && isSkipped(agentIndex); count++) {
        agentIndex = (agentIndex + 1) % agents.size();
      }
    }

    /** A slow standby's agent may turn silent, and the outcome of a write would then be unknown. */
    private boolean isSkipped(int index) {
      return agents.get(index).isSilent()
          || !agents.get(index).equals(primaryAgent)
              && view.getSlowMachines()
                  .reasonsByAgent()
                  .containsKey(shard.nodes().get(index).agentName());
    }

    /**
     * In a switchover, the old primary's agent keeps replying. After a failover, the shard
     * completes requests although one agent stays lost.
     */
    boolean hasLostAgent(long silenceMillis) {
      return agents.size() > 1
          && Environment.getNanos() - lastCompletionNanos
              >= TimeUnit.MILLISECONDS.toNanos(silenceMillis)
          && agents.stream().anyMatch(agent -> agent.isLost(silenceMillis));
    }

    long getOutageNanos() {
      return unavailable && Environment.getNanos() - lastFailureNanos < OUTAGE_GAP_NANOS
          ? lastFailureNanos - outageStartNanos
          : -1;
    }

    /** Returns how long the failover or restart that can end this outage takes. */
    long getExpectedOutageNanos() {
      if (agents.size() > 1) {
        return RetryState.TIMEOUT_NANOS;
      }
      return agentHasExited ? AGENT_RESTART_NANOS : SHARD_RESTART_NANOS;
    }

    private void recordFailure(AgentConnection agent) {
      long now = Environment.getNanos();
      if (getOutageNanos() < 0) {
        outageStartNanos = now - agent.getSilenceNanos();
        agentWasSilent = outageStartNanos != now;
        agentHasExited = false;
      }
      if (view.isRestarting(shard.id())) {
        outageStartNanos = now;
      }
      agentHasExited |= !agentWasSilent && !agent.isOpen();
      lastFailureNanos = now;
      unavailable = true;
    }

    private ShardReply recordReply(int usedIndex, ShardReply reply) {
      if (reply instanceof ShardReply.Completed completed) {
        unavailable = false;
        if (!view.stoppedShardIds.isEmpty()) {
          view.stoppedShardIds.remove(shard.id());
        }
        lastCompletionNanos = agents.size() > 1 ? Environment.getNanos() : 0;
        servingAgentIndex = usedIndex;
        if (agents.get(usedIndex).equals(primaryAgent)) {
          triedStandbyIndexes.clear();
        }
        if (completed.commitCounter() != 0) {
          commitCounter.accumulateAndGet(completed.commitCounter(), Math::max);
        }
      } else if (reply.isUnavailable()) {
        recordFailure(agents.get(usedIndex));
        agentIndex = (usedIndex + 1) % agents.size();
      }
      return reply;
    }
  }

  private AgentConnection getConnection(LoopAddress address) {
    return connections.computeIfAbsent(
        address, _ -> new AgentConnection(loop, address, security, view.clock));
  }
}
