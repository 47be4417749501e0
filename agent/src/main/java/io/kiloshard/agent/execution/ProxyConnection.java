package io.kiloshard.agent.execution;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.RpcHandler;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardReplyCodec;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequestCodec;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** Passes the requests of one proxy connection to the executors of their shards. */
public final class ProxyConnection implements RpcHandler {
  private final AgentContext agent;
  private final RpcPeer peer;
  private final ShardRequestCodec codec = new ShardRequestCodec();

  public ProxyConnection(AgentContext agent, RpcPeer peer) {
    this.agent = agent;
    this.peer = peer;
  }

  @Override
  public void handleRequest(byte type, int requestId, ByteBuf payload) {
    if (type != ShardRequest.FRAME_TYPE) {
      throw new SqlException(SqlState.INTERNAL_ERROR, "unexpected RPC type " + type);
    }
    ShardRequest request = codec.decodeRequest(payload);
    Consumer<ShardReply> replySink =
        reply -> peer.reply(requestId, output -> ShardReplyCodec.encodeReply(output, reply));
    ShardRuntime runtime = agent.findShard(request.shardId());
    if (runtime == null) {
      replySink.accept(new NotExecuted(Reason.UNAVAILABLE));
    } else {
      runtime.getService(ShardExecutor.class).handleRequest(this, request, replySink);
    }
  }

  @Override
  public void handleClose() {
    for (ShardRuntime runtime : agent.listShards()) {
      runtime.getService(ShardExecutor.class).abortRequests(this);
    }
  }
}
