package io.kiloshard.replication.stream;

import static io.kiloshard.pgwire.client.ResponseBodies.readString;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.replication.ChangeDecoder;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.stream.LoggedRelation.Attribute;
import io.kiloshard.replication.stream.StreamSchema.PublishedTable;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Records the published changes among a shard's {@code pgoutput} messages. It follows the
 * publications and the shard's buckets through the same messages.
 */
final class ChangeRecorder {
  private static final TableName OWNERSHIP_TABLE = new TableName("kiloshard", "ownership");

  /** A Relation message, and what follows from it under the current schema. */
  private static final class SourceRelation {
    final int oid;
    final TableName name;
    final char identity;
    final List<Attribute> attributes = new ArrayList<>();
    @Nullable RowRecorder recorder;
    int relationsId;

    SourceRelation(int oid, TableName name, char identity) {
      this.oid = oid;
      this.name = name;
      this.identity = identity;
    }
  }

  /** The values of {@link LoggedChange#relations} by the IDs in the records. */
  final List<List<LoggedRelation>> relationsById = new ArrayList<>();

  private final Map<List<LoggedRelation>, Integer> idsByRelations = new HashMap<>();
  private final Map<Integer, SourceRelation> relationsByOid = new HashMap<>();
  private final Map<Integer, TableName> typeNamesByOid = new HashMap<>();
  private final Map<Integer, PublishedTable> tablesByOid = new HashMap<>();
  private final ChangeDecoder ownershipDecoder = new ChangeDecoder();
  private final Function<String, BucketSet> ownershipParser;
  private BucketSet ownedBuckets;

  ChangeRecorder(BucketSet ownedBuckets, Function<String, BucketSet> ownershipParser) {
    this.ownedBuckets = ownedBuckets;
    this.ownershipParser = ownershipParser;
  }

  BucketSet getOwnedBuckets() {
    return ownedBuckets;
  }

  void setSchema(StreamSchema schema) {
    tablesByOid.clear();
    schema.tables().forEach(table -> tablesByOid.put(table.oid(), table));
    relationsByOid.values().forEach(this::bindRelation);
  }

  /** Handles a message of {@code type} other than Begin, Commit and Message. */
  void addMessage(char type, ByteBuf message, RecordBuffer buffer) {
    int typeIndex = message.readerIndex() - 1;
    switch (type) {
      case LoggedChange.INSERT, LoggedChange.UPDATE, LoggedChange.DELETE -> {
        SourceRelation relation = resolveRelation(message);
        if (relation.recorder != null) {
          relation.recorder.recordChange(type, message, relation.relationsId, ownedBuckets, buffer);
        } else if (relation.name.equals(OWNERSHIP_TABLE)) {
          readOwnership(message.readerIndex(typeIndex));
        }
      }
      case LoggedChange.TRUNCATE -> recordTruncate(message, buffer);
      case 'R' -> {
        if (readRelation(message).name.equals(OWNERSHIP_TABLE)) {
          readOwnership(message.readerIndex(typeIndex));
        }
      }
      case 'Y' -> typeNamesByOid.put(message.readInt(), readName(message));
      default -> {}
    }
  }

  private void readOwnership(ByteBuf message) {
    if (ownershipDecoder.decodeMessage(message) instanceof ChangeEvent.RowChange change) {
      String document = change.newRow().get("document");
      ownedBuckets = document == null ? ownedBuckets : ownershipParser.apply(document);
    }
  }

  private SourceRelation resolveRelation(ByteBuf message) {
    return Objects.requireNonNull(relationsByOid.get(message.readInt()));
  }

  private static TableName readName(ByteBuf message) {
    return new TableName(readString(message), readString(message));
  }

  private SourceRelation readRelation(ByteBuf message) {
    int oid = message.readInt();
    var relation = new SourceRelation(oid, readName(message), (char) message.readByte());
    for (int remaining = message.readShort(); remaining > 0; remaining--) {
      boolean isIdentity = (message.readByte() & 1) != 0;
      String name = readString(message);
      int typeOid = message.readInt();
      boolean isUserDefined = TypeOids.isUserDefined(typeOid);
      relation.attributes.add(
          new Attribute(
              name,
              isIdentity,
              isUserDefined ? 0 : typeOid,
              isUserDefined ? typeNamesByOid.get(typeOid) : null,
              message.readInt()));
    }
    relationsByOid.put(oid, relation);
    bindRelation(relation);
    return relation;
  }

  private void bindRelation(SourceRelation relation) {
    PublishedTable table = tablesByOid.get(relation.oid);
    relation.recorder = null;
    if (table != null) {
      var recorder = new RowRecorder(table, relation.identity, relation.attributes);
      relation.recorder = recorder;
      relation.relationsId = internRelations(List.of(recorder.relation));
    }
  }

  private int internRelations(List<LoggedRelation> relations) {
    return idsByRelations.computeIfAbsent(
        relations,
        _ -> {
          relationsById.add(relations);
          return relationsById.size() - 1;
        });
  }

  private void recordTruncate(ByteBuf message, RecordBuffer buffer) {
    int relationCount = message.readInt();
    byte options = message.readByte();
    var relations = new ArrayList<LoggedRelation>();
    for (int index = 0; index < relationCount; index++) {
      RowRecorder recorder = resolveRelation(message).recorder;
      if (recorder != null) {
        relations.add(recorder.relation);
      }
    }
    if (!relations.isEmpty()) {
      ByteBuf output = buffer.getOutput();
      int recordIndex =
          ChunkCodec.beginRecord(
              output, LoggedChange.TRUNCATE, internRelations(relations), Buckets.HOME_BUCKET, 0, 0);
      ChunkCodec.endRecord(output.writeByte(options), recordIndex);
    }
  }
}
