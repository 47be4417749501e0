package io.kiloshard.protocol;

import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.protocol.wire.Requests;
import io.netty.buffer.ByteBuf;

/** Asks a proxy to roll back an open transaction on a shard, unless it still knows it. */
public record IdleTransaction(int shardId, TransactionId transactionId) {
  public static IdleTransaction readFrom(ByteBuf input) {
    var message = Payloads.readMessage(input, Requests.IdleTransaction.parser());
    return new IdleTransaction(
        message.getShardId(), ValueCodec.decodeTransactionId(message.getTransactionId()));
  }

  public void writeTo(ByteBuf output) {
    Payloads.writeMessage(
        output,
        Requests.IdleTransaction.newBuilder()
            .setShardId(shardId)
            .setTransactionId(ValueCodec.encodeTransactionId(transactionId))
            .build());
  }
}
