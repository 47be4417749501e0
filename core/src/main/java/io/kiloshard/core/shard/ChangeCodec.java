package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch.Activation;
import io.kiloshard.core.shard.ChangeBatch.BucketChange;
import io.kiloshard.core.shard.ChangeBatch.Change;
import io.kiloshard.core.shard.ChangeBatch.Lease;
import io.kiloshard.core.shard.ChangeBatch.PartitionChange;
import io.kiloshard.core.shard.ChangeBatch.TableChange;
import io.netty.buffer.ByteBuf;
import java.util.UUID;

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
  private static final int BUCKET_CHANGE = 2;
  private static final int ACTIVATION = 3;

  private final WireDictionary<RowFormat> polledFormats =
      new WireDictionary<>(ChangeCodec::writeFormat, ChangeCodec::readFormat);
  private final WireDictionary<RowFormat> rowFormats =
      new WireDictionary<>(ChangeCodec::writeFormat, ChangeCodec::readFormat);
  private final WireDictionary<Lease> leases =
      new WireDictionary<>(ChangeCodec::writeLease, ChangeCodec::readLease);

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
    WireValues.writeList(output, batch.pendingWrites(), ChangeCodec::writePendingWrite);
  }

  public ChangeBatch decodeBatch(ByteBuf input) {
    return new ChangeBatch(
        WireValues.readList(input, this::readChange),
        WireValues.readList(input, leases::readValue),
        WireValues.readList(input, ChangeCodec::readPendingWrite));
  }

  private static void writePendingWrite(ByteBuf output, ChangeBatch.PendingWrite write) {
    write.buckets().writeTo(output.writeLong(write.id()));
    WireValues.writeOptional(
        output.writeInt(write.tableSlot()), write.partitionHash(), ByteBuf::writeLong);
    output.writeBoolean(write.spansShards());
  }

  private static ChangeBatch.PendingWrite readPendingWrite(ByteBuf input) {
    return new ChangeBatch.PendingWrite(
        input.readLong(),
        BucketSet.readFrom(input),
        input.readInt(),
        WireValues.readOptional(input, ByteBuf::readLong),
        input.readBoolean());
  }

  private void writeChange(ByteBuf output, Change change) {
    switch (change) {
      case PartitionChange(int shardId, BucketSet buckets, long partitionHash, var row) -> {
        buckets.writeTo(output.writeByte(PARTITION_CHANGE).writeInt(shardId));
        WireValues.writeOptional(output.writeLong(partitionHash), row, this::writeRow);
      }
      case TableChange(BucketSet buckets, TableName table) -> {
        buckets.writeTo(output.writeByte(TABLE_CHANGE));
        WireValues.writeTableName(output, table);
      }
      case BucketChange(BucketSet buckets) -> buckets.writeTo(output.writeByte(BUCKET_CHANGE));
      case Activation(MoveAttempt move) -> writeMove(output.writeByte(ACTIVATION), move);
    }
  }

  private Change readChange(ByteBuf input) {
    int kind = input.readByte();
    return switch (kind) {
      case PARTITION_CHANGE ->
          new PartitionChange(
              input.readInt(),
              BucketSet.readFrom(input),
              input.readLong(),
              WireValues.readOptional(input, this::readRow));
      case TABLE_CHANGE ->
          new TableChange(BucketSet.readFrom(input), WireValues.readTableName(input));
      case BUCKET_CHANGE -> new BucketChange(BucketSet.readFrom(input));
      case ACTIVATION -> new Activation(readMove(input));
      default -> throw new IllegalArgumentException("unknown change kind " + kind);
    };
  }

  private static void writeLease(ByteBuf output, Lease lease) {
    output.writeInt(lease.shardId()).writeLong(lease.epoch()).writeLong(lease.schemaVersion());
    lease.buckets().writeTo(output);
    WireValues.writeList(output, lease.exports(), ChangeCodec::writeMove);
    WireValues.writeList(output, lease.imports(), ChangeCodec::writeMove);
  }

  private static Lease readLease(ByteBuf input) {
    return new Lease(
        input.readInt(),
        input.readLong(),
        input.readLong(),
        BucketSet.readFrom(input),
        WireValues.readList(input, ChangeCodec::readMove),
        WireValues.readList(input, ChangeCodec::readMove));
  }

  private static void writeMove(ByteBuf output, MoveAttempt move) {
    output.writeLong(move.id().getMostSignificantBits());
    output.writeLong(move.id().getLeastSignificantBits());
    move.buckets().writeTo(output.writeInt(move.sourceShardId()).writeInt(move.targetShardId()));
  }

  private static MoveAttempt readMove(ByteBuf input) {
    return new MoveAttempt(
        new UUID(input.readLong(), input.readLong()),
        input.readInt(),
        input.readInt(),
        BucketSet.readFrom(input));
  }

  private void writeRow(ByteBuf output, WrittenRow row) {
    rowFormats.writeValue(output, row.format());

    WireValues.writeBytes(output, row.partitionValue());
    WireValues.writeBytes(output, row.data());
  }

  private WrittenRow readRow(ByteBuf input) {
    return new WrittenRow(
        rowFormats.readValue(input), WireValues.readBytes(input), WireValues.readBytes(input));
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
