package io.kiloshard.protocol;

import io.kiloshard.core.shard.ExchangeCall;
import io.kiloshard.core.shard.ExchangeCall.Input;
import io.kiloshard.core.shard.ExchangeCall.Partitions;
import io.kiloshard.core.shard.ExchangeCall.Read;
import io.kiloshard.core.shard.ExchangeCall.Release;
import io.kiloshard.core.shard.ExchangeCall.Task;
import io.kiloshard.protocol.wire.Exchanges;
import io.netty.buffer.ByteBuf;

/** Converts an {@link ExchangeCall} to and from its message. */
public final class ExchangeCodec {
  private ExchangeCodec() {}

  /** The payload of {@link FrameTypes#READ_EXCHANGE} is the shard's ID and then this. */
  public static void encodeRead(ByteBuf output, Read read) {
    Payloads.writeMessage(output, encodeCall(read));
  }

  public static Read decodeRead(ByteBuf input) {
    return (Read) decodeCall(Payloads.readMessage(input, Exchanges.ExchangeCall.parser()));
  }

  static Exchanges.ExchangeCall encodeCall(ExchangeCall call) {
    var builder = Exchanges.ExchangeCall.newBuilder();
    switch (call) {
      case Task task ->
          builder.setTask(
              Exchanges.ExchangeCall.Task.newBuilder()
                  .addAllInputs(task.inputs().stream().map(ExchangeCodec::encodeInput).toList())
                  .setOutputId(task.outputId())
                  .setOutputPartition(task.outputPartition()));
      case Read read ->
          builder.setRead(
              Exchanges.ExchangeCall.Read.newBuilder()
                  .setPartitions(encodePartitions(read.partitions()))
                  .setPosition(read.position())
                  .setMaxBytes(read.maxBytes()));
      case Release release -> builder.setReleasedExchangeId(release.exchangeId());
    }
    return builder.build();
  }

  static ExchangeCall decodeCall(Exchanges.ExchangeCall call) {
    return switch (call.getKindCase()) {
      case TASK ->
          new Task(
              call.getTask().getInputsList().stream().map(ExchangeCodec::decodeInput).toList(),
              call.getTask().getOutputId(),
              call.getTask().getOutputPartition());
      case READ ->
          new Read(
              decodePartitions(call.getRead().getPartitions()),
              call.getRead().getPosition(),
              call.getRead().getMaxBytes());
      case RELEASED_EXCHANGE_ID -> new Release(call.getReleasedExchangeId());
      case KIND_NOT_SET -> throw new IllegalArgumentException("unknown kind of exchange call");
    };
  }

  private static Exchanges.ExchangeCall.Input encodeInput(Input input) {
    return Exchanges.ExchangeCall.Input.newBuilder()
        .setPartitions(encodePartitions(input.partitions()))
        .addAllShardIds(input.shardIds())
        .setByteCount(input.byteCount())
        .setBatchBytes(input.batchBytes())
        .setFirstParameterIndex(input.firstParameterIndex())
        .addAllElementTypes(input.elementTypes())
        .setSliceIndex(input.slice().index())
        .setSliceCount(input.slice().count())
        .build();
  }

  private static Input decodeInput(Exchanges.ExchangeCall.Input input) {
    return new Input(
        decodePartitions(input.getPartitions()),
        input.getShardIdsList(),
        input.getByteCount(),
        input.getBatchBytes(),
        input.getFirstParameterIndex(),
        input.getElementTypesList(),
        new ExchangeCall.Slice(input.getSliceIndex(), input.getSliceCount()));
  }

  private static Exchanges.ExchangeCall.Partitions encodePartitions(Partitions partitions) {
    return Exchanges.ExchangeCall.Partitions.newBuilder()
        .setExchangeId(partitions.exchangeId())
        .setStart(partitions.start())
        .setEnd(partitions.end())
        .build();
  }

  private static Partitions decodePartitions(Exchanges.ExchangeCall.Partitions partitions) {
    return new Partitions(partitions.getExchangeId(), partitions.getStart(), partitions.getEnd());
  }
}
