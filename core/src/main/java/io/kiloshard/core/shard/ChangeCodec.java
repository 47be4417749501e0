package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch.Change;
import io.kiloshard.core.shard.ChangeBatch.Lease;
import io.kiloshard.core.shard.ChangeBatch.PartitionChange;
import io.kiloshard.core.shard.ChangeBatch.ShardChange;
import io.kiloshard.core.shard.ChangeBatch.TableChange;
import io.netty.buffer.ByteBuf;

/**
 * One end of a connection's subscription messages. It is stateful: every encoded message must be
 * decoded, in order.
 */
public final class ChangeCodec {
  public static final byte POLL_FRAME_TYPE = 33;

  /** A one-way message with a partition's hash and its table's slot in the page cache. */
  public static final byte WATCH_FRAME_TYPE = 34;

  /** An empty one-way message with which the subscriber returns its leases. */
  public static final byte UNSUBSCRIBE_FRAME_TYPE = 35;

  private static final int PARTITION_CHANGE = 0;
  private static final int TABLE_CHANGE = 1;
  private static final int SHARD_CHANGE = 2;

  private final WireDictionary<RowFormat> polledFormats =
      new WireDictionary<>(ChangeCodec::writeFormat, ChangeCodec::readFormat);
  private final WireDictionary<RowFormat> rowFormats =
      new WireDictionary<>(ChangeCodec::writeFormat, ChangeCodec::readFormat);
  private final WireDictionary<Lease> leases =
      new WireDictionary<>(
          (output, lease) ->
              lease.buckets().writeTo(output.writeInt(lease.shardId()).writeLong(lease.epoch())),
          input -> new Lease(input.readInt(), input.readLong(), BucketSet.readFrom(input)));

  public void encodePoll(ByteBuf output, ChangePoll poll) {
    WireValues.writeList(output, poll.uncachedPartitionHashes(), ByteBuf::writeLong);
    WireValues.writeList(output, poll.formats(), polledFormats::writeValue);
  }

  public ChangePoll decodePoll(ByteBuf input) {
    return new ChangePoll(
        WireValues.readList(input, ByteBuf::readLong),
        WireValues.readList(input, polledFormats::readValue));
  }

  public void encodeBatch(ByteBuf output, ChangeBatch batch) {
    WireValues.writeList(output, batch.changes(), this::writeChange);
    WireValues.writeList(output, batch.leases(), leases::writeValue);
  }

  public ChangeBatch decodeBatch(ByteBuf input) {
    return new ChangeBatch(
        WireValues.readList(input, this::readChange),
        WireValues.readList(input, leases::readValue));
  }

  private void writeChange(ByteBuf output, Change change) {
    switch (change) {
      case PartitionChange(int shardId, long partitionHash, var row) -> {
        output.writeByte(PARTITION_CHANGE).writeInt(shardId).writeLong(partitionHash);
        WireValues.writeOptional(output, row, this::writeRow);
      }
      case TableChange(int shardId, TableName table) ->
          WireValues.writeTableName(output.writeByte(TABLE_CHANGE).writeInt(shardId), table);
      case ShardChange(int shardId) -> output.writeByte(SHARD_CHANGE).writeInt(shardId);
    }
  }

  private Change readChange(ByteBuf input) {
    int kind = input.readByte();
    int shardId = input.readInt();
    return switch (kind) {
      case PARTITION_CHANGE ->
          new PartitionChange(
              shardId, input.readLong(), WireValues.readOptional(input, this::readRow));
      case TABLE_CHANGE -> new TableChange(shardId, WireValues.readTableName(input));
      case SHARD_CHANGE -> new ShardChange(shardId);
      default -> throw new IllegalArgumentException("unknown change kind " + kind);
    };
  }

  private void writeRow(ByteBuf output, WrittenRow row) {
    rowFormats.writeValue(output, row.format());
    row.buckets().writeTo(output);
    WireValues.writeBytes(output, row.partitionValue());
    WireValues.writeBytes(output, row.data());
  }

  private WrittenRow readRow(ByteBuf input) {
    return new WrittenRow(
        rowFormats.readValue(input),
        BucketSet.readFrom(input),
        WireValues.readBytes(input),
        WireValues.readBytes(input));
  }

  private static void writeFormat(ByteBuf output, RowFormat format) {
    WireValues.writeTableName(output, format.table());
    PageRequestCodec.writeProjection(output, format.projection());
    WireValues.writeList(output, format.resultFormats(), (_, code) -> output.writeShort(code));
    ShardRequestCodec.writeSettings(output, format.settings());
    output.writeLong(format.catalogVersion());
  }

  private static RowFormat readFormat(ByteBuf input) {
    return new RowFormat(
        WireValues.readTableName(input),
        PageRequestCodec.readProjection(input),
        WireValues.readList(input, ByteBuf::readShort),
        ShardRequestCodec.readSettings(input),
        input.readLong());
  }
}
