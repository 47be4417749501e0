package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.mapList;

import com.google.protobuf.UnsafeByteOperations;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.CommitHint;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Described;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Page;
import io.kiloshard.core.shard.ShardReply.PageDeclined;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardReply.Topology;
import io.kiloshard.protocol.wire.Replies;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/** Encodes and decodes replies. A decoded reply holds no reference to the input buffer. */
public final class ShardReplyCodec {
  private static final EnumMapping<Reason, Replies.NotExecuted.Reason> REASONS =
      new EnumMapping<>(Reason.class, Replies.NotExecuted.Reason.class);

  private static final EnumMapping<CommitHint, Replies.Completed.CommitHint> HINTS =
      new EnumMapping<>(CommitHint.class, Replies.Completed.CommitHint.class);

  private ShardReplyCodec() {}

  public static void encodeReply(ByteBuf output, ShardReply reply) {
    Payloads.writeMessage(output, buildReply(reply).build());
    RowBatch rows =
        switch (reply) {
          case Completed completed -> completed.rows();
          case Page page -> page.rows();
          default -> RowBatch.EMPTY;
        };
    output.writeBytes(rows.data(), rows.offset(), rows.length());
  }

  public static ShardReply decodeReply(ByteBuf input) {
    Replies.Reply reply = Payloads.readMessage(input, Replies.Reply.parser());
    return switch (reply.getKindCase()) {
      case COMPLETED -> decodeCompleted(reply.getCompleted(), input);
      case PAGE ->
          new Page(
              readRows(input, reply.getPage().getRowCount()),
              reply.getPage().getFetchedRowCount(),
              reply.getPage().getCrossShardAgeNanos(),
              reply.getPage().getQueriedShardIdsList(),
              reply.getPage().hasCommitAgeNanos()
                  ? reply.getPage().getCommitAgeNanos()
                  : ShardReply.NO_COMMIT,
              reply.getPage().getRelayCount());
      case PAGE_DECLINED ->
          new PageDeclined(
              ValueCodec.decodeBuckets(reply.getPageDeclined().getUnavailableBuckets()));
      case DESCRIBED -> new Described(decodeDescription(reply.getDescribed()));
      case TOPOLOGY_JSON -> Json.decode(reply.getTopologyJson().toByteArray(), Topology.class);
      case FAILED -> new Failed(decodeError(reply.getFailed()));
      case NOT_EXECUTED -> decodeRefusal(reply.getNotExecuted());
      case KIND_NOT_SET -> throw new IllegalArgumentException("unknown kind of shard reply");
    };
  }

  private static Replies.Reply.Builder buildReply(ShardReply reply) {
    var builder = Replies.Reply.newBuilder();
    return switch (reply) {
      case Completed completed -> builder.setCompleted(encodeCompleted(completed));
      case Page page ->
          builder.setPage(
              Replies.Page.newBuilder()
                  .setRowCount(page.rows().rowCount())
                  .setFetchedRowCount(page.fetchedRowCount())
                  .addAllQueriedShardIds(page.queriedShardIds())
                  .setCrossShardAgeNanos(page.crossShardAgeNanos())
                  .setCommitAgeNanos(page.commitAgeNanos())
                  .setRelayCount(page.relayCount()));
      case PageDeclined(BucketSet buckets) ->
          builder.setPageDeclined(
              Replies.PageDeclined.newBuilder()
                  .setUnavailableBuckets(ValueCodec.encodeBuckets(buckets)));
      case Described(Description description) ->
          builder.setDescribed(encodeDescription(description));
      case Topology topology ->
          builder.setTopologyJson(UnsafeByteOperations.unsafeWrap(Json.encode(topology)));
      case Failed(SqlException error) -> builder.setFailed(encodeError(error));
      case NotExecuted refusal -> builder.setNotExecuted(encodeRefusal(refusal));
    };
  }

  private static Replies.Completed encodeCompleted(Completed completed) {
    var builder = Replies.Completed.newBuilder();
    completed.notices().forEach(notice -> builder.addNotices(encodeError(notice)));
    completed.hints().forEach(hint -> builder.addHints(HINTS.encodeValue(hint)));
    if (completed.commitAgeNanos() != ShardReply.NO_COMMIT) {
      builder.setCommitAgeNanos(completed.commitAgeNanos());
    }
    return builder
        .setRowCount(completed.rows().rowCount())
        .setCommandTag(completed.commandTag())
        .setPortalId(completed.portalId())
        .setCommitCounter(completed.commitCounter())
        .setTimestamp(completed.timestamp())
        .setQuietNanos(completed.quietNanos())
        .build();
  }

  private static Completed decodeCompleted(Replies.Completed completed, ByteBuf attachment) {
    return new Completed(
        readRows(attachment, completed.getRowCount()),
        completed.getCommandTag(),
        completed.getPortalId(),
        mapList(completed.getNoticesList(), ShardReplyCodec::decodeError),
        completed.getCommitCounter(),
        completed.getTimestamp(),
        completed.getQuietNanos(),
        completed.hasCommitAgeNanos() ? completed.getCommitAgeNanos() : ShardReply.NO_COMMIT,
        completed.getHintsCount() == 0
            ? Set.of()
            : Set.copyOf(mapList(completed.getHintsList(), HINTS::decodeValue)));
  }

  private static RowBatch readRows(ByteBuf attachment, int rowCount) {
    byte[] data = Payloads.readBytes(attachment, attachment.readableBytes());
    return new RowBatch(data, 0, data.length, rowCount);
  }

  private static Replies.Described encodeDescription(Description description) {
    List<Description.Field> fields = description.fields();
    var builder =
        Replies.Described.newBuilder()
            .addAllParameterTypes(ValueCodec.boxInts(description.parameterTypes()))
            .setReturnsRows(fields != null);
    for (Description.Field field : fields == null ? List.<Description.Field>of() : fields) {
      builder
          .addFieldsBuilder()
          .setName(field.name())
          .setTableOid(field.tableOid())
          .setColumnNumber(field.columnNumber())
          .setTypeOid(field.typeOid())
          .setTypeLength(field.typeLength())
          .setTypeModifier(field.typeModifier());
    }
    return builder.build();
  }

  private static Description decodeDescription(Replies.Described described) {
    return new Description(
        ValueCodec.unboxInts(described.getParameterTypesList()),
        described.getReturnsRows()
            ? mapList(described.getFieldsList(), ShardReplyCodec::decodeField)
            : null);
  }

  private static Description.Field decodeField(Replies.Described.Field field) {
    return new Description.Field(
        field.getName(),
        field.getTableOid(),
        (short) field.getColumnNumber(),
        field.getTypeOid(),
        (short) field.getTypeLength(),
        field.getTypeModifier());
  }

  private static Replies.Error encodeError(SqlException error) {
    var builder = Replies.Error.newBuilder();
    error
        .getFields()
        .forEach((type, value) -> builder.addFieldsBuilder().setType(type).setValue(value));
    return builder.build();
  }

  private static SqlException decodeError(Replies.Error error) {
    var fields = new LinkedHashMap<Character, String>();
    error.getFieldsList().forEach(field -> fields.put((char) field.getType(), field.getValue()));
    return new SqlException(fields);
  }

  private static Replies.NotExecuted encodeRefusal(NotExecuted refusal) {
    var builder =
        Replies.NotExecuted.newBuilder()
            .setReason(REASONS.encodeValue(refusal.reason()))
            .setEntryGeneration(refusal.entryGeneration());
    for (BucketOwner owner : refusal.owners()) {
      builder
          .addOwnersBuilder()
          .setBucket(owner.bucket())
          .setShardId(owner.shardId())
          .setEpoch(owner.epoch());
    }
    return builder.build();
  }

  private static NotExecuted decodeRefusal(Replies.NotExecuted refusal) {
    return new NotExecuted(
        REASONS.decodeValue(refusal.getReason()),
        mapList(
            refusal.getOwnersList(),
            owner -> new BucketOwner(owner.getBucket(), owner.getShardId(), owner.getEpoch())),
        refusal.getEntryGeneration());
  }
}
