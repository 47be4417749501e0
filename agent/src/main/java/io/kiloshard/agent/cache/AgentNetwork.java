package io.kiloshard.agent.cache;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Connects one event loop's shared page cache to the other agents. Confined to the event loop. */
public final class AgentNetwork implements ChangeSubscriber.Network {
  private final AgentContext agent;
  private final EventLoop loop;
  private final RpcSecurity security;

  public AgentNetwork(AgentContext agent, EventLoop loop) {
    this.agent = agent;
    this.loop = loop;
    security = RpcSecurity.from(agent.getConfig());
  }

  @Override
  public List<LoopAddress> listAgents(int shardId) {
    return agent.getRoutingTable().findShard(shardId).map(this::listOwners).orElse(List.of());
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
        .anyMatch(bucket -> agent.findShard(routing.owners()[bucket]) != null);
  }

  @Override
  public CompletableFuture<PublisherConnection> connect(LoopAddress address) {
    return RpcConnection.connect(loop, address, security).thenApply(RpcPublisherConnection::new);
  }

  private List<LoopAddress> listOwners(ShardInfo shard) {
    return LoopAddress.listOwners(shard, agent.getEventLoops().size());
  }
}
