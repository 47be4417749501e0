package io.kiloshard.replication.stream;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.replication.stream.LoggedRelation.Attribute;
import io.kiloshard.replication.stream.StreamSchema.PublishedTable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.stream.IntStream;

/** Turns the row messages of one published table into {@link ChunkCodec} records. */
final class RowRecorder {
  private static final int ABSENT = -1;

  final LoggedRelation relation;
  private final PublishedTable table;
  private final int keyIndex;
  private final int[] globalKeyIndexes;
  private final int[] publishedIndexes;

  /** The start of each value of a tuple in the current message, and then the tuple's end. */
  private final int[] oldOffsets;

  private final int[] newOffsets;

  RowRecorder(PublishedTable table, char identity, List<Attribute> attributes) {
    this.table = table;
    List<String> columns = attributes.stream().map(Attribute::name).toList();
    keyIndex = table.keyColumn() == null ? ABSENT : columns.indexOf(table.keyColumn());
    globalKeyIndexes =
        table.globalKeyColumns().stream()
            .mapToInt(columns::indexOf)
            .filter(index -> index != ABSENT)
            .toArray();
    publishedIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> !table.generatedColumns().contains(columns.get(index)))
            .toArray();
    oldOffsets = new int[columns.size() + 1];
    newOffsets = new int[columns.size() + 1];
    relation =
        new LoggedRelation(
            table.name(),
            table.kind() == Table.Kind.REFERENCE,
            identity,
            IntStream.of(publishedIndexes).mapToObj(attributes::get).toList(),
            table.publications());
  }

  /**
   * Appends the change in {@code tuples}, unless its row is a copy that a move has made or left: a
   * foreign key's action and a schema change also write those.
   */
  void recordChange(
      char operation,
      ByteBuf tuples,
      int relationsId,
      BucketSet ownedBuckets,
      RecordBuffer buffer) {
    int startIndex = tuples.readerIndex();
    boolean hasOld = tuples.getByte(startIndex) != 'N';
    boolean hasNew = operation != LoggedChange.DELETE;
    int newIndex = hasOld ? findValues(tuples, startIndex, oldOffsets) : startIndex;
    if (hasNew) {
      findValues(tuples, newIndex, newOffsets);
    }
    int bucket = findBucket(tuples, hasOld, hasNew);
    // Only a schema change deletes copies by a replica identity that lacks the logged key column.
    boolean isCopy =
        bucket == ShardKeys.UNKNOWN
            ? operation == LoggedChange.DELETE
            : !relation.isReference() && !ownedBuckets.contains(bucket);
    if (isCopy) {
      return;
    }
    int oldHash = hasOld ? hashGlobalKey(tuples, oldOffsets) : 0;
    int newHash = hasNew ? hashGlobalKey(tuples, newOffsets) : 0;
    ByteBuf output = buffer.getOutput();
    int recordIndex =
        ChunkCodec.beginRecord(
            output,
            operation,
            relationsId,
            bucket == ShardKeys.UNKNOWN ? Buckets.HOME_BUCKET : bucket,
            oldHash == newHash ? 0 : oldHash,
            oldHash == newHash ? 0 : newHash);
    if (publishedIndexes.length == newOffsets.length - 1) {
      output.writeBytes(tuples);
    } else {
      if (hasOld) {
        copyTuple(tuples, startIndex, oldOffsets, output);
      }
      if (hasNew) {
        copyTuple(tuples, newIndex, newOffsets, output);
      }
    }
    ChunkCodec.endRecord(output, recordIndex);
  }

  /** Fills {@code offsets} for the tuple whose type byte is at {@code index}. Returns its end. */
  private static int findValues(ByteBuf message, int index, int[] offsets) {
    int offset = index + 1 + Short.BYTES;
    for (int column = 0; column < offsets.length - 1; column++) {
      offsets[column] = offset;
      offset += message.getByte(offset) == 't' ? 1 + Integer.BYTES + message.getInt(offset + 1) : 1;
    }
    offsets[offsets.length - 1] = offset;
    return offset;
  }

  private int findBucket(ByteBuf message, boolean hasOld, boolean hasNew) {
    if (keyIndex == ABSENT) {
      return table.keyColumn() == null ? Buckets.HOME_BUCKET : ShardKeys.UNKNOWN;
    }
    int offset =
        hasNew && (!hasOld || message.getByte(newOffsets[keyIndex]) == 't')
            ? newOffsets[keyIndex]
            : oldOffsets[keyIndex];
    if (message.getByte(offset) != 't') {
      return ShardKeys.UNKNOWN;
    }
    byte[] key =
        ByteBufUtil.getBytes(message, offset + 1 + Integer.BYTES, message.getInt(offset + 1));
    return table.keyTypeOid() == 0
        ? ShardKeys.getIdBucket(TypeOids.INT8, false, key)
        : ShardKeys.getBucket(table.keyTypeOid(), table.keyTypeOid(), false, key);
  }

  /** Returns 0 only for a table without a global primary key. */
  private int hashGlobalKey(ByteBuf message, int[] offsets) {
    int hash = 0;
    for (int index : globalKeyIndexes) {
      byte[] value =
          ByteBufUtil.getBytes(message, offsets[index], offsets[index + 1] - offsets[index]);
      hash = (31 * hash + (int) Buckets.hashBytesExtended(value)) | 1;
    }
    return hash;
  }

  private void copyTuple(ByteBuf message, int tupleIndex, int[] offsets, ByteBuf output) {
    output.writeByte(message.getByte(tupleIndex)).writeShort(publishedIndexes.length);
    for (int index : publishedIndexes) {
      output.writeBytes(message, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }
}
