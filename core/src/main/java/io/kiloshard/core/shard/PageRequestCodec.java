package io.kiloshard.core.shard;

import com.github.benmanes.caffeine.cache.Interner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The part of a {@link ShardRequestCodec} for {@link ReadPage}. */
final class PageRequestCodec {
  private static final Interner<PageQuery> QUERY_INTERNER = Interner.newWeakInterner();
  private static final Interner<PageQuery.Prefix> PREFIX_INTERNER = Interner.newWeakInterner();
  private static final Interner<ShardGroup> GROUP_INTERNER = Interner.newWeakInterner();

  private final WireDictionary<PageQuery> queries =
      new WireDictionary<>(PageRequestCodec::writeQuery, PageRequestCodec::readQuery);
  private final WireDictionary<ShardGroup> groups =
      new WireDictionary<>(PageRequestCodec::writeGroup, PageRequestCodec::readGroup);
  private final WireDictionary<SessionSettings> settings;

  PageRequestCodec(WireDictionary<SessionSettings> settings) {
    this.settings = settings;
  }

  void encodeRequest(ByteBuf output, ReadPage request) {
    groups.writeValue(output, request.group());
    queries.writeValue(output, request.call().query());
    request.call().parameters().writeTo(output);
    WireValues.writeOptional(output, request.call().lookup(), PageRequestCodec::writeLookup);
    Arrays.stream(request.commitCounters()).forEach(output::writeLong);
    settings.writeValue(output.writeInt(request.rowCount()), request.settings());
    output
        .writeLong(request.catalogVersion())
        .writeLong(request.queryId())
        .writeInt(request.holdBudgetMillis());
  }

  ReadPage decodeRequest(ByteBuf input) {
    ShardGroup group = groups.readValue(input);
    var call =
        new PageCall(
            queries.readValue(input),
            WireValues.readParameters(input),
            WireValues.readOptional(input, PageRequestCodec::readLookup));
    long[] commitCounters = new long[group.getAssignments().size()];
    Arrays.setAll(commitCounters, _ -> input.readLong());
    return new ReadPage(
        group,
        call,
        input.readInt(),
        settings.readValue(input),
        input.readLong(),
        input.readLong(),
        input.readInt(),
        commitCounters);
  }

  private static void writeLookup(ByteBuf output, PageCall.Lookup lookup) {
    lookup.parameters().writeTo(output);
    WireValues.writeBytes(output.writeLong(lookup.partitionHash()), lookup.partitionValue());
    WireValues.writeValues(output, lookup.cursor());
    output.writeBoolean(lookup.includesCursor());
  }

  private static PageCall.Lookup readLookup(ByteBuf input) {
    return new PageCall.Lookup(
        WireValues.readParameters(input),
        input.readLong(),
        WireValues.readNullableBytes(input),
        WireValues.readValues(input),
        input.readBoolean());
  }

  private static void writeQuery(ByteBuf output, PageQuery query) {
    ShardRequestCodec.writeStatement(output, query.statement());
    WireValues.writeList(
        output,
        query.sortKeys(),
        (_, key) ->
            output
                .writeInt(key.columnIndex())
                .writeInt(key.typeOid())
                .writeBoolean(key.descending())
                .writeBoolean(key.nullsFirst()));
    WireValues.writeOptional(
        output,
        query.prefix(),
        (_, prefix) -> {
          ShardRequestCodec.writeStatement(output, prefix.statement());
          WireValues.writeTableName(output, prefix.table());
          WireValues.writeOptional(output, prefix.projection(), PageRequestCodec::writeProjection);
        });
  }

  private static PageQuery readQuery(ByteBuf input) {
    return QUERY_INTERNER.intern(
        new PageQuery(
            ShardRequestCodec.readStatement(input),
            WireValues.readList(
                input,
                _ ->
                    new SortKey(
                        input.readInt(),
                        input.readInt(),
                        input.readBoolean(),
                        input.readBoolean())),
            WireValues.readOptional(
                input,
                _ ->
                    PREFIX_INTERNER.intern(
                        new PageQuery.Prefix(
                            ShardRequestCodec.readStatement(input),
                            WireValues.readTableName(input),
                            WireValues.readOptional(input, PageRequestCodec::readProjection))))));
  }

  static void writeProjection(ByteBuf output, PageQuery.Projection projection) {
    WireValues.writeList(output, projection.columns(), WireValues::writeString);
    WireValues.writeList(output, projection.sortColumns(), WireValues::writeString);
    output.writeInt(projection.partitionIndex()).writeBoolean(projection.hasCanonicalLastKey());
  }

  static PageQuery.Projection readProjection(ByteBuf input) {
    return new PageQuery.Projection(
        WireValues.readList(input, WireValues::readString),
        WireValues.readList(input, WireValues::readString),
        input.readInt(),
        input.readBoolean());
  }

  private static void writeGroup(ByteBuf output, ShardGroup group) {
    WireValues.writeList(
        output,
        group.getAssignments(),
        (_, assignment) -> assignment.buckets().writeTo(output.writeInt(assignment.shardId())));
  }

  private static ShardGroup readGroup(ByteBuf input) {
    return GROUP_INTERNER.intern(
        new ShardGroup(
            WireValues.readList(
                input,
                _ -> new ShardGroup.Assignment(input.readInt(), BucketSet.readFrom(input)))));
  }
}
