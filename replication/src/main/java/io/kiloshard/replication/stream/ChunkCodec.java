package io.kiloshard.replication.stream;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.core.stream.ChangeLogCalls.Cursor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The stored form of a change log. A block is its length, a JSON header with its length, and then
 * records. A record is its length, its type, and either a transaction's times or a change of that
 * transaction. A block is one chunk, except that a large row has its own block of several chunks.
 */
public final class ChunkCodec {
  private static final int FORMAT_VERSION = 1;
  private static final char TRANSACTION = 'B';
  private static final int RELATIONS_OFFSET = Integer.BYTES + 1;

  /** The records refer to {@code relations} by its keys. */
  private record Header(int formatVersion, Map<Integer, List<LoggedRelation>> relations) {
    Header {
      Json.checkFormatVersion("a change log", formatVersion, FORMAT_VERSION);
    }
  }

  private ChunkCodec() {}

  /** Appends the record of a change, without its {@code data}. Returns the record's index. */
  static int beginRecord(
      ByteBuf output,
      char operation,
      int relationsId,
      int bucket,
      int removedKeyHash,
      int addedKeyHash) {
    int index = output.writerIndex();
    output.writeInt(0).writeByte(operation).writeInt(relationsId).writeShort(bucket);
    output.writeInt(removedKeyHash).writeInt(addedKeyHash);
    return index;
  }

  static void endRecord(ByteBuf output, int recordIndex) {
    output.setInt(recordIndex, output.writerIndex() - recordIndex);
  }

  /** Decodes the chunks of one log, in their order. */
  public static final class Reader {
    private final List<byte[]> pieces = new ArrayList<>();
    private int missingBytes;

    /** Returns no change until a large row's last chunk. */
    public List<LoggedChange> decodeChunk(byte[] chunk) {
      missingBytes =
          (pieces.isEmpty() ? Unpooled.wrappedBuffer(chunk).readInt() : missingBytes)
              - chunk.length;
      pieces.add(chunk);
      if (missingBytes > 0) {
        return List.of();
      }
      ByteBuf block = Unpooled.wrappedBuffer(pieces.toArray(byte[][]::new));
      pieces.clear();
      return decodeBlock(block.skipBytes(Integer.BYTES));
    }
  }

  private static List<LoggedChange> decodeBlock(ByteBuf input) {
    Header header =
        Json.decode(ByteBufUtil.getBytes(input.readSlice(input.readInt())), Header.class);
    var changes = new ArrayList<LoggedChange>();
    long timestamp = 0;
    long commitMicros = 0;
    while (input.isReadable()) {
      int endIndex = input.readerIndex() + input.readInt();
      char type = (char) input.readByte();
      if (type == TRANSACTION) {
        timestamp = input.readLong();
        commitMicros = input.readLong();
      } else {
        changes.add(
            new LoggedChange(
                timestamp,
                commitMicros,
                type,
                Objects.requireNonNull(header.relations.get(input.readInt())),
                input.readShort(),
                input.readInt(),
                input.readInt(),
                ByteBufUtil.getBytes(input, input.readerIndex(), endIndex - input.readerIndex())));
        input.readerIndex(endIndex);
      }
    }
    return changes;
  }

  /** Packs the records of transactions, in the order of their timestamps, into chunks. */
  static final class Writer {
    private final List<List<LoggedRelation>> relationsById;
    private final int chunkBytes;
    private final Consumer<Chunk> sink;
    private final ByteBuf records = Unpooled.buffer();
    private final Map<Integer, List<LoggedRelation>> usedRelations = new HashMap<>();
    private long lastTimestamp;
    private int chunkCount;

    Writer(List<List<LoggedRelation>> relationsById, int chunkBytes, Consumer<Chunk> sink) {
      this.relationsById = relationsById;
      this.chunkBytes = chunkBytes;
      this.sink = sink;
    }

    void addRecord(long timestamp, long commitMicros, ByteBuf record) {
      boolean isLarge = record.readableBytes() > chunkBytes;
      if (isLarge) {
        flush();
      }
      if (timestamp != lastTimestamp || !records.isReadable()) {
        int index = records.writerIndex();
        records.writeInt(0).writeByte(TRANSACTION).writeLong(timestamp).writeLong(commitMicros);
        endRecord(records, index);
        lastTimestamp = timestamp;
      }
      usedRelations.computeIfAbsent(
          record.getInt(record.readerIndex() + RELATIONS_OFFSET), relationsById::get);
      records.writeBytes(record);
      if (records.readableBytes() >= chunkBytes) {
        writeBlock(isLarge ? chunkBytes : Integer.MAX_VALUE);
      }
    }

    void flush() {
      if (records.isReadable()) {
        writeBlock(Integer.MAX_VALUE);
      }
    }

    private void writeBlock(int maxChunkBytes) {
      byte[] header = Json.encode(new Header(FORMAT_VERSION, usedRelations));
      int blockBytes = 2 * Integer.BYTES + header.length + records.readableBytes();
      ByteBuf block =
          Unpooled.wrappedBuffer(
              Unpooled.copyInt(blockBytes, header.length),
              Unpooled.wrappedBuffer(header),
              records.retainedSlice());
      while (block.isReadable()) {
        byte[] data =
            ByteBufUtil.getBytes(block.readSlice(Math.min(maxChunkBytes, block.readableBytes())));
        sink.accept(new Chunk(new Cursor(lastTimestamp, chunkCount++), data));
      }
      records.clear();
      usedRelations.clear();
    }
  }
}
