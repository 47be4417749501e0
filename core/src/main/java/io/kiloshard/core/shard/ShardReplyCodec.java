package io.kiloshard.core.shard;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.ErrorCodec;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Described;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardReply.Topology;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Encodes and decodes replies. A decoded reply holds no reference to the input buffer. */
public final class ShardReplyCodec {
  private static final int COMPLETED = 0;
  private static final int DESCRIBED = 1;
  private static final int TOPOLOGY = 2;
  private static final int FAILED = 3;
  private static final int NOT_EXECUTED = 4;
  private static final int PAGE = 5;
  private static final int PAGE_DECLINED = 6;

  private ShardReplyCodec() {}

  public static void encodeReply(ByteBuf output, ShardReply reply) {
    switch (reply) {
      case Completed completed -> {
        writeRows(output.writeByte(COMPLETED), completed.rows());
        WireValues.writeString(output, completed.commandTag());
        output.writeInt(completed.portalId());
        WireValues.writeList(output, completed.notices(), ErrorCodec::writeError);
        output.writeLong(completed.commitCounter());
        output.writeLong(completed.timestamp()).writeLong(completed.quietNanos());
      }
      case Described(Description description) -> {
        WireValues.writeInts(output.writeByte(DESCRIBED), description.parameterTypes());
        List<Description.Field> fields = description.fields();
        output.writeBoolean(fields != null);
        if (fields != null) {
          WireValues.writeList(output, fields, ShardReplyCodec::writeField);
        }
      }
      case ShardReply.Page page -> {
        writeRows(output.writeByte(PAGE), page.rows());
        output.writeInt(page.fetchedRowCount()).writeLong(page.crossShardAgeNanos());
      }
      case ShardReply.PageDeclined(BucketSet buckets) ->
          buckets.writeTo(output.writeByte(PAGE_DECLINED));
      case Topology topology ->
          WireValues.writeBytes(output.writeByte(TOPOLOGY), Json.encode(topology));
      case Failed(SqlException error) -> ErrorCodec.writeError(output.writeByte(FAILED), error);
      case NotExecuted(Reason reason, List<BucketOwner> owners) -> {
        output.writeByte(NOT_EXECUTED).writeByte(reason.ordinal());
        WireValues.writeList(output, owners, ShardReplyCodec::writeOwner);
      }
    }
  }

  public static ShardReply decodeReply(ByteBuf input) {
    int kind = input.readByte();
    return switch (kind) {
      case COMPLETED ->
          new Completed(
              readRows(input),
              WireValues.readString(input),
              input.readInt(),
              WireValues.readList(input, ErrorCodec::readError),
              input.readLong(),
              input.readLong(),
              input.readLong());
      case DESCRIBED ->
          new Described(
              new Description(
                  WireValues.readInts(input),
                  input.readBoolean()
                      ? WireValues.readList(input, ShardReplyCodec::readField)
                      : null));
      case PAGE -> new ShardReply.Page(readRows(input), input.readInt(), input.readLong());
      case PAGE_DECLINED -> new ShardReply.PageDeclined(BucketSet.readFrom(input));
      case TOPOLOGY -> Json.decode(WireValues.readBytes(input), Topology.class);
      case FAILED -> new Failed(ErrorCodec.readError(input));
      case NOT_EXECUTED ->
          new NotExecuted(
              Reason.values()[input.readByte()],
              WireValues.readList(input, ShardReplyCodec::readOwner));
      default -> throw new IllegalArgumentException("unknown shard reply kind " + kind);
    };
  }

  private static void writeRows(ByteBuf output, RowBatch rows) {
    output.writeInt(rows.length()).writeBytes(rows.data(), rows.offset(), rows.length());
    output.writeInt(rows.rowCount());
  }

  private static RowBatch readRows(ByteBuf input) {
    byte[] data = WireValues.readBytes(input);
    return new RowBatch(data, 0, data.length, input.readInt());
  }

  private static void writeField(ByteBuf output, Description.Field field) {
    WireValues.writeString(output, field.name());
    output.writeInt(field.tableOid()).writeShort(field.columnNumber());
    output.writeInt(field.typeOid()).writeShort(field.typeLength()).writeInt(field.typeModifier());
  }

  private static Description.Field readField(ByteBuf input) {
    return new Description.Field(
        WireValues.readString(input),
        input.readInt(),
        input.readShort(),
        input.readInt(),
        input.readShort(),
        input.readInt());
  }

  private static void writeOwner(ByteBuf output, BucketOwner owner) {
    output.writeShort(owner.bucket()).writeInt(owner.shardId()).writeLong(owner.epoch());
  }

  private static BucketOwner readOwner(ByteBuf input) {
    return new BucketOwner(input.readShort(), input.readInt(), input.readLong());
  }
}
