package io.kiloshard.agent.cache;

import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.WitnessTerm;
import io.kiloshard.protocol.ChangeCodec;
import io.kiloshard.protocol.FrameTypes;
import io.kiloshard.protocol.ShardReplyCodec;
import io.kiloshard.protocol.ShardRequestCodec;
import io.kiloshard.protocol.WitnessCodec;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** A {@link PublisherConnection} over the network. Confined to the event loop. */
final class RpcPublisherConnection implements PublisherConnection {
  private final RpcConnection connection;
  private final LongConsumer timestampListener;
  private final ChangeCodec changeCodec = new ChangeCodec();
  private final ShardRequestCodec requestCodec = new ShardRequestCodec();

  /**
   * {@code timestampListener} gets the newest commit that a reply reveals, before its caller does.
   */
  RpcPublisherConnection(RpcConnection connection, LongConsumer timestampListener) {
    this.timestampListener = timestampListener;
    this.connection = connection;
  }

  @Override
  public void watchPartition(long partitionHash, int tableSlot) {
    connection.sendFrame(
        FrameTypes.WATCH,
        output -> ChangeCodec.encodeWatch(output, new ChangeCodec.Watch(partitionHash, tableSlot)));
  }

  @Override
  public CompletableFuture<ChangeBatch> pollChanges(ChangePoll poll) {
    return connection.call(
        FrameTypes.POLL,
        output -> changeCodec.encodePoll(output, poll),
        input -> changeCodec.decodeBatch(readTimestamp(input)));
  }

  @Override
  public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    return connection
        .call(
            FrameTypes.REQUEST,
            output -> requestCodec.encodeRequest(output, request),
            input -> ShardReplyCodec.decodeReply(readTimestamp(input)))
        .exceptionally(
            _ -> {
              // A request that was encoded but not decoded leaves the two dictionaries different.
              connection.close();
              return new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE);
            });
  }

  @Override
  public void beginTerm(WitnessTerm term) {
    connection.sendFrame(FrameTypes.BEGIN_TERM, output -> WitnessCodec.encodeTerm(output, term));
  }

  @Override
  public CompletableFuture<WitnessTerm.Confirmation> confirmTerm(long termId) {
    return connection.call(
        FrameTypes.CONFIRM_TERM,
        output -> WitnessCodec.encodeConfirmationRequest(output, termId),
        WitnessCodec::decodeConfirmation);
  }

  @Override
  public CompletableFuture<Boolean> revokeLeases(WitnessTerm.Revocation revocation) {
    return connection.call(
        FrameTypes.REVOKE_LEASES,
        output -> WitnessCodec.encodeRevocation(output, revocation),
        WitnessCodec::decodeRevocationReply);
  }

  boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public void unsubscribe() {
    connection.sendFrame(FrameTypes.UNSUBSCRIBE, _ -> {});
    connection.close();
  }

  private ByteBuf readTimestamp(ByteBuf input) {
    timestampListener.accept(input.readLong());
    return input;
  }
}
