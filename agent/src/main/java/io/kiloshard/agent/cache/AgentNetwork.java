package io.kiloshard.agent.cache;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.health.ListingPlacement;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connects one event loop's shared page cache to the other agents. Confined to the event loop. */
final class AgentNetwork implements SubscriberNetwork {
  private final AgentContext agent;
  private final EventLoop loop;
  private final RpcSecurity security;

  /** A subscription and the revocations through the same agent share one connection. */
  private final Map<LoopAddress, CompletableFuture<RpcPublisherConnection>> connections =
      new HashMap<>();

  private long revealedTimestamp;

  AgentNetwork(AgentContext agent, EventLoop loop) {
    this.agent = agent;
    this.loop = loop;
    security = RpcSecurity.from(agent.getConfig());
  }

  /** Returns the timestamp of the newest commit that a reply of another agent can have shown. */
  long getRevealedTimestamp() {
    return revealedTimestamp;
  }

  @Override
  public List<LoopAddress> listAgents(int shardId) {
    return agent.getRoutingTable().findShard(shardId).map(this::listOwners).orElse(List.of());
  }

  @Override
  public @Nullable LoopAddress findPrimaryAgent(int shardId) {
    return agent
        .getRoutingTable()
        .findShard(shardId)
        .map(shard -> LoopAddress.of(shard.getPrimaryNode(), shardId, agent.getEventLoops().size()))
        .orElse(null);
  }

  @Override
  public Set<LoopAddress> listAllAgents() {
    return agent.getRoutingTable().shards().stream()
        .flatMap(shard -> listOwners(shard).stream())
        .collect(Collectors.toSet());
  }

  @Override
  public void recordLoad(long partitionHash) {
    agent.getCacheRequestCounts().incrementAndGet(Buckets.hashInteger(partitionHash));
  }

  @Override
  public boolean receivesPages(long partitionHash) {
    RoutingTable routing = agent.getRoutingTable();
    return IntStream.of(
            Buckets.hashInteger(partitionHash), PartitionHashes.getEntryBucket(partitionHash))
        .map(bucket -> ListingPlacement.findCachingBucket(routing, agent.getSlowMachines(), bucket))
        .anyMatch(bucket -> agent.findShard(routing.owners()[bucket]) != null);
  }

  @Override
  public boolean isHandingOver() {
    return ListingPlacement.isHandingOver(agent.getSlowMachines(), agent.getName());
  }

  @Override
  public CompletableFuture<PublisherConnection> connect(LoopAddress address) {
    CompletableFuture<RpcPublisherConnection> connection = connections.get(address);
    if (connection == null
        || connection.isCompletedExceptionally()
        || connection.isDone() && !connection.join().isOpen()) {
      connection =
          RpcConnection.connect(loop, address, security)
              .thenApply(
                  open ->
                      new RpcPublisherConnection(
                          open,
                          timestamp -> revealedTimestamp = Math.max(revealedTimestamp, timestamp)));
      connections.put(address, connection);
    }
    return connection.thenApply(open -> open);
  }

  /** The agents that follow this one come first, which spreads the work. So do other hosts. */
  @Override
  public List<LoopAddress> listWitnessCandidates() {
    NodeConfig self = agent.getConfig().getNode(agent.getName());
    return agent.getRoutingTable().shards().stream()
        .flatMap(
            shard ->
                shard.nodes().stream()
                    .filter(node -> !node.agentName().equals(self.name()))
                    .map(
                        node ->
                            Map.entry(
                                node.agentName(),
                                LoopAddress.of(node, shard.id(), agent.getEventLoops().size()))))
        .sorted(
            Comparator.comparing(
                    (Map.Entry<String, LoopAddress> entry) ->
                        entry.getValue().agent().host().equals(self.host()))
                .thenComparing(entry -> entry.getKey().compareTo(self.name()) < 0)
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getValue)
        .distinct()
        .toList();
  }

  private List<LoopAddress> listOwners(ShardInfo shard) {
    return LoopAddress.listOwners(shard, agent.getEventLoops().size());
  }
}
