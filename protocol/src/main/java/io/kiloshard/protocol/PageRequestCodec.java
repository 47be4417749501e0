package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.ifPresent;
import static io.kiloshard.protocol.ValueCodec.mapList;
import static io.kiloshard.protocol.WireDictionary.internValue;

import com.google.protobuf.UnsafeByteOperations;
import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.core.shard.WireValues;
import io.kiloshard.protocol.wire.Requests;
import io.kiloshard.protocol.wire.Values;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The part of a {@link ShardRequestCodec} for {@link ReadPage}. */
final class PageRequestCodec {
  private final WireDictionary<PageQuery, Requests.PageQuery> queries =
      new WireDictionary<>(PageRequestCodec::encodeQuery, PageRequestCodec::decodeQuery);
  private final WireDictionary<ShardGroup, Requests.ShardGroup> groups =
      new WireDictionary<>(PageRequestCodec::encodeGroup, PageRequestCodec::decodeGroup);
  private final WireDictionary<SessionSettings, Values.SessionSettings> settings =
      new WireDictionary<>(ValueCodec::encodeSettings, ValueCodec::decodeSettings);

  static void writeAttachment(ByteBuf output, PageCall call) {
    call.parameters().writeTo(output);
    PageCall.Lookup lookup = call.lookup();
    if (lookup != null) {
      lookup.parameters().writeTo(output);
      WireValues.writeValues(output, lookup.cursor());
    }
  }

  Requests.ReadPage encodeRequest(ReadPage request) {
    var builder = Requests.ReadPage.newBuilder();
    ifPresent(request.call().lookup(), lookup -> builder.setLookup(encodeLookup(lookup)));
    ifPresent(
        request.call().indexLookup(),
        lookup ->
            builder
                .getIndexLookupBuilder()
                .setPartitionHash(lookup.partitionHash())
                .setOffset(lookup.offset()));
    for (long counter : request.commitCounters()) {
      builder.addCommitCounters(counter);
    }
    return builder
        .setGroupSlot(groups.encodeValue(request.group(), builder::setGroup))
        .setQuerySlot(queries.encodeValue(request.call().query(), builder::setQuery))
        .setSettingsSlot(settings.encodeValue(request.settings(), builder::setSettings))
        .setRowCount(request.rowCount())
        .setCatalogVersion(request.catalogVersion())
        .setQueryId(request.queryId())
        .setHoldBudgetMillis(request.holdBudgetMillis())
        .setEarliestStartTime(request.startTime().earliest())
        .setLatestStartTime(request.startTime().latest())
        .build();
  }

  ReadPage decodeRequest(Requests.ReadPage request, ByteBuf attachment) {
    long[] commitCounters = new long[request.getCommitCountersCount()];
    Arrays.setAll(commitCounters, request::getCommitCounters);
    return new ReadPage(
        groups.decodeValue(request.getGroupSlot(), request.hasGroup() ? request.getGroup() : null),
        new PageCall(
            queries.decodeValue(
                request.getQuerySlot(), request.hasQuery() ? request.getQuery() : null),
            Parameters.readFrom(attachment),
            request.hasLookup() ? decodeLookup(request.getLookup(), attachment) : null,
            request.hasIndexLookup()
                ? new PageCall.IndexLookup(
                    request.getIndexLookup().getPartitionHash(),
                    request.getIndexLookup().getOffset())
                : null),
        request.getRowCount(),
        settings.decodeValue(
            request.getSettingsSlot(), request.hasSettings() ? request.getSettings() : null),
        request.getCatalogVersion(),
        request.getQueryId(),
        request.getHoldBudgetMillis(),
        commitCounters,
        new TimeInterval(request.getEarliestStartTime(), request.getLatestStartTime()));
  }

  private static Requests.ReadPage.Lookup encodeLookup(PageCall.Lookup lookup) {
    var builder =
        Requests.ReadPage.Lookup.newBuilder()
            .setPartitionHash(lookup.partitionHash())
            .setIncludesCursor(lookup.includesCursor());
    ifPresent(
        lookup.partitionValue(),
        value -> builder.setPartitionValue(UnsafeByteOperations.unsafeWrap(value)));
    return builder.build();
  }

  private static PageCall.Lookup decodeLookup(Requests.ReadPage.Lookup lookup, ByteBuf attachment) {
    return new PageCall.Lookup(
        Parameters.readFrom(attachment),
        lookup.getPartitionHash(),
        lookup.hasPartitionValue() ? lookup.getPartitionValue().toByteArray() : null,
        WireValues.readValues(attachment),
        lookup.getIncludesCursor());
  }

  private static Requests.PageQuery encodeQuery(PageQuery query) {
    var builder =
        Requests.PageQuery.newBuilder()
            .setStatement(StatementCodec.encodeStatement(query.statement()));
    for (SortKey key : query.sortKeys()) {
      builder
          .addSortKeysBuilder()
          .setColumnIndex(key.columnIndex())
          .setTypeOid(key.typeOid())
          .setDescending(key.descending())
          .setNullsFirst(key.nullsFirst());
    }
    ifPresent(query.prefix(), prefix -> builder.setPrefix(encodePrefix(prefix)));
    ifPresent(
        query.index(),
        index ->
            builder
                .getIndexBuilder()
                .setStatement(StatementCodec.encodeStatement(index.statement()))
                .setCoverage(Requests.PageQuery.Index.Coverage.valueOf(index.coverage().name())));
    return builder.build();
  }

  private static PageQuery decodeQuery(Requests.PageQuery query) {
    return new PageQuery(
        internValue(StatementCodec.decodeStatement(query.getStatement())),
        mapList(
            query.getSortKeysList(),
            key ->
                new SortKey(
                    key.getColumnIndex(),
                    key.getTypeOid(),
                    key.getDescending(),
                    key.getNullsFirst())),
        query.hasPrefix() ? internValue(decodePrefix(query.getPrefix())) : null,
        query.hasIndex()
            ? new PageQuery.Index(
                internValue(StatementCodec.decodeStatement(query.getIndex().getStatement())),
                PageQuery.Coverage.valueOf(query.getIndex().getCoverage().name()))
            : null);
  }

  private static Requests.PageQuery.Prefix encodePrefix(PageQuery.Prefix prefix) {
    var builder =
        Requests.PageQuery.Prefix.newBuilder()
            .setStatement(StatementCodec.encodeStatement(prefix.statement()))
            .setTable(ValueCodec.encodeTableName(prefix.table()));
    ifPresent(
        prefix.projection(), value -> builder.setProjection(ValueCodec.encodeProjection(value)));
    return builder.build();
  }

  private static PageQuery.Prefix decodePrefix(Requests.PageQuery.Prefix prefix) {
    return new PageQuery.Prefix(
        internValue(StatementCodec.decodeStatement(prefix.getStatement())),
        ValueCodec.decodeTableName(prefix.getTable()),
        prefix.hasProjection() ? ValueCodec.decodeProjection(prefix.getProjection()) : null);
  }

  private static Requests.ShardGroup encodeGroup(ShardGroup group) {
    var builder = Requests.ShardGroup.newBuilder();
    for (ShardGroup.Assignment assignment : group.getAssignments()) {
      builder
          .addAssignmentsBuilder()
          .setShardId(assignment.shardId())
          .setBuckets(ValueCodec.encodeBuckets(assignment.buckets()));
    }
    return builder.build();
  }

  private static ShardGroup decodeGroup(Requests.ShardGroup group) {
    return new ShardGroup(
        mapList(
            group.getAssignmentsList(),
            assignment ->
                new ShardGroup.Assignment(
                    assignment.getShardId(), ValueCodec.decodeBuckets(assignment.getBuckets()))));
  }
}
