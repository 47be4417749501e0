package io.kiloshard.agent.exchange;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.rpc.ReconnectingConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.ExchangeCall.Read;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.protocol.ExchangeCodec;
import io.kiloshard.protocol.FrameTypes;
import io.kiloshard.protocol.ShardReplyCodec;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads exchanges from other agents, over connections of its own so that no other request queues
 * behind the rows. Thread-safe.
 */
final class ExchangePeers {
  private final AgentContext agent;
  private final RpcSecurity security;
  private final EventLoop loop;

  /** Confined to {@link #loop}. */
  private final Map<InetSocketAddress, ReconnectingConnection> connections = new HashMap<>();

  ExchangePeers(AgentContext agent, EventLoop loop) {
    this.agent = agent;
    this.loop = loop;
    security = RpcSecurity.from(agent.getConfig());
  }

  CompletableFuture<Result> readRows(int shardId, Read read) {
    return CompletableFuture.completedFuture(read)
        .thenComposeAsync(_ -> sendRead(shardId, read), loop)
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                throw ExchangeLimits.createLostRowsError("cannot read them from shard " + shardId)
                    .withField('D', String.valueOf(SqlException.from(failure).getMessage()));
              }
              return new Result(reply.rows(), reply.commandTag(), null);
            });
  }

  private CompletableFuture<ShardReply.Completed> sendRead(int shardId, Read read) {
    return connections
        .computeIfAbsent(
            agent.getAgentAddress(shardId),
            address -> new ReconnectingConnection(loop, address, security))
        .call(
            FrameTypes.READ_EXCHANGE,
            output -> ExchangeCodec.encodeRead(output.writeInt(shardId), read),
            input -> (ShardReply.Completed) ShardReplyCodec.decodeReply(input));
  }
}
