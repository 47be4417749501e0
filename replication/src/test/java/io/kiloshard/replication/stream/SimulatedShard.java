package io.kiloshard.replication.stream;

import static io.kiloshard.pgwire.MessageFraming.writeString;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.replication.stream.ChangeSequencer.Checkpoint;
import io.kiloshard.replication.stream.ChangeSequencer.Context;
import io.kiloshard.replication.stream.StreamSchema.PublishedTable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A shard's WAL as {@code pgoutput} messages, and the change log that a sequencer makes of it. */
final class SimulatedShard {
  static final int SHARDED_OID = 1;
  static final int REFERENCE_OID = 2;
  private static final int CHUNK_BYTES = 120;
  private static final List<TableName> NAMES =
      List.of(new TableName("public", "sharded"), new TableName("public", "reference"));

  final List<Chunk> chunks = new ArrayList<>();
  long clock;

  /** The watermark that readers see. */
  long watermark;

  /** The transactions, whose LSNs are their indexes. */
  private final List<List<ByteBuf>> wal = new ArrayList<>();

  private Checkpoint checkpoint;
  private ChangeSequencer sequencer;
  private int decodedCount;

  SimulatedShard() {
    List<PublishedTable> tables =
        Stream.of(Table.Kind.SHARDED, Table.Kind.REFERENCE)
            .map(
                kind ->
                    new PublishedTable(
                        kind == Table.Kind.SHARDED ? SHARDED_OID : REFERENCE_OID,
                        NAMES.get(kind == Table.Kind.SHARDED ? 0 : 1),
                        kind,
                        null,
                        0,
                        kind == Table.Kind.SHARDED ? List.of("key") : List.of(),
                        List.of(),
                        List.of()))
            .toList();
    String schema = new String(Json.encode(new StreamSchema(List.of(), tables)), UTF_8);
    checkpoint = new Checkpoint(0, 0, new Context(schema, BucketSet.ALL, Set.of()));
    restartDecoding(false);
  }

  static ByteBuf createRow(char operation, int relationOid, String key, String value) {
    ByteBuf message = Unpooled.buffer().writeByte(operation).writeInt(relationOid);
    message.writeByte(operation == LoggedChange.DELETE ? 'O' : 'N').writeShort(2);
    for (String text : List.of(key, value)) {
      message.writeByte('t').writeInt(text.length()).writeCharSequence(text, UTF_8);
    }
    return message;
  }

  static ByteBuf createTruncate() {
    return Unpooled.buffer().writeByte('T').writeInt(1).writeByte(0).writeInt(SHARDED_OID);
  }

  /** Returns the key and the value of a row's change. */
  static List<String> readRow(LoggedChange change) {
    ByteBuf tuple = Unpooled.wrappedBuffer(change.data()).skipBytes(1 + Short.BYTES);
    return Stream.generate(() -> tuple.skipBytes(1).readString(tuple.readInt(), UTF_8))
        .limit(2)
        .toList();
  }

  /** Commits {@code rows}, with a logical message unless {@code prefix} is null. */
  void commit(List<ByteBuf> rows, String prefix, String content) {
    var messages = new ArrayList<ByteBuf>();
    messages.add(Unpooled.buffer().writeByte('B'));
    rows.forEach(row -> messages.add(row.copy()));
    if (prefix != null) {
      ByteBuf message = writeString(Unpooled.buffer().writeByte('M').writeZero(9), prefix);
      messages.add(message.writeInt(content.length()).writeBytes(content.getBytes(UTF_8)));
    }
    messages.add(
        Unpooled.buffer().writeByte('C').writeZero(9).writeLong(wal.size() + 1).writeLong(0));
    wal.add(messages);
  }

  /** Decodes one transaction. An empty result is stored only with {@code storesIdleCheckpoint}. */
  boolean decodeNext(boolean storesIdleCheckpoint) {
    if (decodedCount == wal.size()) {
      return false;
    }
    for (ByteBuf message : wal.get(decodedCount++)) {
      if (sequencer.addMessage(message.duplicate()) != 0) {
        int chunkCount = chunks.size();
        Checkpoint sealed = sequencer.sealChunks(chunks::add);
        checkpoint = storesIdleCheckpoint || chunks.size() > chunkCount ? sealed : checkpoint;
        watermark = Math.max(watermark, sealed.watermark());
      }
    }
    return true;
  }

  /** With {@code skipsDecodedCommits}, the slot has confirmed whatever was decoded. */
  void restartDecoding(boolean skipsDecodedCommits) {
    var storage = new SpoolFile.Storage(Path.of("unused"), new AtomicLong());
    sequencer = new ChangeSequencer(checkpoint, _ -> BucketSet.ALL, storage, CHUNK_BYTES);
    decodedCount = skipsDecodedCommits ? decodedCount : (int) checkpoint.lsn();
    for (int index = 0; index < NAMES.size(); index++) {
      ByteBuf message = Unpooled.buffer().writeByte('R').writeInt(index + 1);
      writeString(writeString(message, "public"), NAMES.get(index).name());
      message.writeByte('f').writeShort(2);
      for (String column : List.of("key", "value")) {
        writeString(message.writeByte(1), column).writeInt(TypeOids.TEXT).writeInt(-1);
      }
      sequencer.addMessage(message);
    }
  }
}
