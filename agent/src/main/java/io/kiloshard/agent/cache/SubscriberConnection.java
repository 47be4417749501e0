package io.kiloshard.agent.cache;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.rpc.RpcHandler;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.protocol.ChangeCodec;
import io.kiloshard.protocol.FrameTypes;
import io.netty.buffer.ByteBuf;

/** Serves the subscription messages of one connection from another agent. */
public final class SubscriberConnection implements RpcHandler {
  private final ChangePublisher publisher;
  private final RpcPeer peer;
  private final Subscription subscription;
  private final ChangeCodec codec = new ChangeCodec();

  public SubscriberConnection(ChangePublisher publisher, RpcPeer peer) {
    this.publisher = publisher;
    this.peer = peer;
    subscription = publisher.addSubscription(peer::close);
  }

  @Override
  public void handleRequest(byte type, int requestId, ByteBuf payload) {
    switch (type) {
      case FrameTypes.POLL ->
          publisher.handlePoll(
              subscription,
              codec.decodePoll(payload),
              batch -> peer.sendReply(requestId, output -> codec.encodeBatch(output, batch)));
      case FrameTypes.WATCH -> {
        ChangeCodec.Watch watch = ChangeCodec.decodeWatch(payload);
        publisher.watchPartition(subscription, watch.partitionHash(), watch.tableSlot());
      }
      case FrameTypes.UNSUBSCRIBE -> subscription.unsubscribe();
      default -> throw new SqlException(SqlState.INTERNAL_ERROR, "unexpected RPC type " + type);
    }
  }

  @Override
  public void handleClose() {
    subscription.close();
  }
}
