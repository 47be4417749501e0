package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.decodeBuckets;
import static io.kiloshard.protocol.ValueCodec.encodeBuckets;
import static io.kiloshard.protocol.ValueCodec.ifPresent;
import static io.kiloshard.protocol.ValueCodec.mapList;

import com.google.protobuf.UnsafeByteOperations;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangeBatch.Activation;
import io.kiloshard.core.shard.ChangeBatch.BucketChange;
import io.kiloshard.core.shard.ChangeBatch.Change;
import io.kiloshard.core.shard.ChangeBatch.Lease;
import io.kiloshard.core.shard.ChangeBatch.PartitionChange;
import io.kiloshard.core.shard.ChangeBatch.PendingWrite;
import io.kiloshard.core.shard.ChangeBatch.TableChange;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.protocol.wire.Changes;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.UUID;

/**
 * One end of a connection's subscription messages. It is stateful: every encoded message must be
 * decoded, in order.
 */
public final class ChangeCodec {
  /** Asks for the changes of a partition, whose table has {@code tableSlot} in the page cache. */
  public record Watch(long partitionHash, int tableSlot) {}

  /** Each direction has its own entries. */
  private final WireDictionary<RowFormat, Changes.FormatReference.RowFormat> formats =
      new WireDictionary<>(ChangeCodec::encodeFormat, ChangeCodec::decodeFormat);

  private final WireDictionary<Lease, Changes.LeaseReference.Lease> leases =
      new WireDictionary<>(ChangeCodec::encodeLease, ChangeCodec::decodeLease);

  public static void encodeWatch(ByteBuf output, Watch watch) {
    Payloads.writeMessage(
        output,
        Changes.Watch.newBuilder()
            .setPartitionHash(watch.partitionHash())
            .setTableSlot(watch.tableSlot())
            .build());
  }

  public static Watch decodeWatch(ByteBuf input) {
    Changes.Watch watch = Payloads.readMessage(input, Changes.Watch.parser());
    return new Watch(watch.getPartitionHash(), watch.getTableSlot());
  }

  public void encodePoll(ByteBuf output, ChangePoll poll) {
    Payloads.writeMessage(
        output,
        Changes.ChangePoll.newBuilder()
            .addAllUncachedPartitionHashes(poll.uncachedPartitionHashes())
            .addAllFormats(mapList(poll.formats(), this::createFormatReference))
            .setMinRevocationTimeoutNanos(poll.minRevocationTimeoutNanos())
            .setMinBatchIntervalNanos(poll.minBatchIntervalNanos())
            .build());
  }

  public ChangePoll decodePoll(ByteBuf input) {
    Changes.ChangePoll poll = Payloads.readMessage(input, Changes.ChangePoll.parser());
    return new ChangePoll(
        List.copyOf(poll.getUncachedPartitionHashesList()),
        mapList(poll.getFormatsList(), this::resolveFormat),
        poll.getMinRevocationTimeoutNanos(),
        poll.getMinBatchIntervalNanos());
  }

  public void encodeBatch(ByteBuf output, ChangeBatch batch) {
    Payloads.writeMessage(
        output,
        Changes.ChangeBatch.newBuilder()
            .addAllChanges(mapList(batch.changes(), this::encodeChange))
            .addAllLeases(mapList(batch.leases(), this::createLeaseReference))
            .addAllPendingWrites(mapList(batch.pendingWrites(), ChangeCodec::encodePendingWrite))
            .setTermId(batch.termId())
            .setFollowsRevocation(batch.followsRevocation())
            .setPollAgeNanos(batch.pollAgeNanos())
            .setWatchCount(batch.watchCount())
            .build());
  }

  public ChangeBatch decodeBatch(ByteBuf input) {
    Changes.ChangeBatch batch = Payloads.readMessage(input, Changes.ChangeBatch.parser());
    return new ChangeBatch(
        mapList(batch.getChangesList(), this::decodeChange),
        mapList(batch.getLeasesList(), this::resolveLease),
        mapList(batch.getPendingWritesList(), ChangeCodec::decodePendingWrite),
        batch.getTermId(),
        batch.getFollowsRevocation(),
        batch.getPollAgeNanos(),
        batch.getWatchCount());
  }

  private Changes.Change encodeChange(Change change) {
    var builder = Changes.Change.newBuilder();
    switch (change) {
      case PartitionChange partition -> builder.setPartition(encodePartitionChange(partition));
      case TableChange(BucketSet buckets, TableName table) ->
          builder
              .getTableBuilder()
              .setBuckets(encodeBuckets(buckets))
              .setTable(ValueCodec.encodeTableName(table));
      case BucketChange(BucketSet buckets) -> builder.setBuckets(encodeBuckets(buckets));
      case Activation(MoveAttempt move) -> builder.setActivation(encodeMove(move));
      case ChangeBatch.IndexLag(int shardId, long partitionHash, boolean isLagging) ->
          builder
              .getIndexLagBuilder()
              .setShardId(shardId)
              .setPartitionHash(partitionHash)
              .setIsLagging(isLagging);
      case ChangeBatch.ShardLag() -> builder.setShardLag(true);
      case ChangeBatch.WatchConfirmation(long watchHash) ->
          builder.setConfirmedWatchHash(watchHash);
    }
    return builder.build();
  }

  private Change decodeChange(Changes.Change change) {
    return switch (change.getKindCase()) {
      case PARTITION -> decodePartitionChange(change.getPartition());
      case TABLE ->
          new TableChange(
              decodeBuckets(change.getTable().getBuckets()),
              ValueCodec.decodeTableName(change.getTable().getTable()));
      case BUCKETS -> new BucketChange(decodeBuckets(change.getBuckets()));
      case ACTIVATION -> new Activation(decodeMove(change.getActivation()));
      case INDEX_LAG ->
          new ChangeBatch.IndexLag(
              change.getIndexLag().getShardId(),
              change.getIndexLag().getPartitionHash(),
              change.getIndexLag().getIsLagging());
      case SHARD_LAG -> new ChangeBatch.ShardLag();
      case CONFIRMED_WATCH_HASH ->
          new ChangeBatch.WatchConfirmation(change.getConfirmedWatchHash());
      case KIND_NOT_SET -> throw new IllegalArgumentException("unknown kind of change");
    };
  }

  private Changes.Change.PartitionChange encodePartitionChange(PartitionChange change) {
    var builder =
        Changes.Change.PartitionChange.newBuilder()
            .setShardId(change.shardId())
            .setBuckets(encodeBuckets(change.buckets()))
            .setPartitionHash(change.partitionHash())
            .setCommitAgeNanos(change.commitAgeNanos());
    ifPresent(
        change.row(),
        row ->
            builder.setRow(
                Changes.WrittenRow.newBuilder()
                    .setFormat(createFormatReference(row.format()))
                    .setPartitionValue(UnsafeByteOperations.unsafeWrap(row.partitionValue()))
                    .setData(UnsafeByteOperations.unsafeWrap(row.data()))));
    return builder.build();
  }

  private PartitionChange decodePartitionChange(Changes.Change.PartitionChange change) {
    Changes.WrittenRow row = change.getRow();
    return new PartitionChange(
        change.getShardId(),
        decodeBuckets(change.getBuckets()),
        change.getPartitionHash(),
        change.hasRow()
            ? new WrittenRow(
                resolveFormat(row.getFormat()),
                row.getPartitionValue().toByteArray(),
                row.getData().toByteArray())
            : null,
        change.getCommitAgeNanos());
  }

  private Changes.FormatReference createFormatReference(RowFormat format) {
    var builder = Changes.FormatReference.newBuilder();
    return builder.setFormatSlot(formats.encodeValue(format, builder::setFormat)).build();
  }

  private RowFormat resolveFormat(Changes.FormatReference reference) {
    return formats.decodeValue(
        reference.getFormatSlot(), reference.hasFormat() ? reference.getFormat() : null);
  }

  private Changes.LeaseReference createLeaseReference(Lease lease) {
    var builder = Changes.LeaseReference.newBuilder();
    return builder.setLeaseSlot(leases.encodeValue(lease, builder::setLease)).build();
  }

  private Lease resolveLease(Changes.LeaseReference reference) {
    return leases.decodeValue(
        reference.getLeaseSlot(), reference.hasLease() ? reference.getLease() : null);
  }

  private static Changes.PendingWrite encodePendingWrite(PendingWrite write) {
    var builder =
        Changes.PendingWrite.newBuilder()
            .setId(write.id())
            .setBuckets(encodeBuckets(write.buckets()))
            .setTableSlot(write.tableSlot())
            .setSpansShards(write.spansShards());
    ifPresent(write.partitionHash(), builder::setPartitionHash);
    return builder.build();
  }

  private static PendingWrite decodePendingWrite(Changes.PendingWrite write) {
    return new PendingWrite(
        write.getId(),
        decodeBuckets(write.getBuckets()),
        write.getTableSlot(),
        write.hasPartitionHash() ? write.getPartitionHash() : null,
        write.getSpansShards());
  }

  private static Changes.LeaseReference.Lease encodeLease(Lease lease) {
    return Changes.LeaseReference.Lease.newBuilder()
        .setShardId(lease.shardId())
        .setEpoch(lease.epoch())
        .setSchemaVersion(lease.schemaVersion())
        .setBuckets(encodeBuckets(lease.buckets()))
        .addAllExports(mapList(lease.exports(), ChangeCodec::encodeMove))
        .setHasIndexLag(lease.hasIndexLag())
        .addAllImports(mapList(lease.imports(), ChangeCodec::encodeMove))
        .build();
  }

  private static Lease decodeLease(Changes.LeaseReference.Lease lease) {
    return new Lease(
        lease.getShardId(),
        lease.getEpoch(),
        lease.getSchemaVersion(),
        decodeBuckets(lease.getBuckets()),
        mapList(lease.getExportsList(), ChangeCodec::decodeMove),
        mapList(lease.getImportsList(), ChangeCodec::decodeMove),
        lease.getHasIndexLag());
  }

  private static Changes.MoveAttempt encodeMove(MoveAttempt move) {
    return Changes.MoveAttempt.newBuilder()
        .setIdHigh(move.id().getMostSignificantBits())
        .setIdLow(move.id().getLeastSignificantBits())
        .setSourceShardId(move.sourceShardId())
        .setTargetShardId(move.targetShardId())
        .setBuckets(encodeBuckets(move.buckets()))
        .build();
  }

  private static MoveAttempt decodeMove(Changes.MoveAttempt move) {
    return new MoveAttempt(
        new UUID(move.getIdHigh(), move.getIdLow()),
        move.getSourceShardId(),
        move.getTargetShardId(),
        decodeBuckets(move.getBuckets()));
  }

  private static Changes.FormatReference.RowFormat encodeFormat(RowFormat format) {
    return Changes.FormatReference.RowFormat.newBuilder()
        .setTable(ValueCodec.encodeTableName(format.table()))
        .setProjection(ValueCodec.encodeProjection(format.projection()))
        .addAllResultFormats(mapList(format.resultFormats(), Short::intValue))
        .setSettings(ValueCodec.encodeSettings(format.settings()))
        .setCatalogVersion(format.catalogVersion())
        .build();
  }

  private static RowFormat decodeFormat(Changes.FormatReference.RowFormat format) {
    return new RowFormat(
        ValueCodec.decodeTableName(format.getTable()),
        ValueCodec.decodeProjection(format.getProjection()),
        mapList(format.getResultFormatsList(), Integer::shortValue),
        ValueCodec.decodeSettings(format.getSettings()),
        format.getCatalogVersion());
  }
}
