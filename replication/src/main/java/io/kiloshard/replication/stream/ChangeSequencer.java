package io.kiloshard.replication.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sorts one shard's decoded transactions by their commit timestamps. A <em>watermark</em> message
 * in the WAL follows every commit at or below its value, so those can then be stored as chunks. The
 * class does no I/O, except that a large backlog overflows into a temporary file.
 */
public final class ChangeSequencer implements AutoCloseable {
  public static final String WATERMARK_PREFIX = "kiloshard.watermark";
  static final String TIMESTAMP_PREFIX = "kiloshard.timestamp";
  static final String SCHEMA_PREFIX = "kiloshard.publications";

  /**
   * What a position in the WAL implies for the changes after it.
   *
   * @param schema a {@link StreamSchema} as JSON
   * @param memberIds the current members, and all earlier ones since the log began
   */
  public record Context(String schema, BucketSet ownedBuckets, Set<Integer> memberIds) {}

  /**
   * Where decoding resumes. The log has every change up to {@code watermark}, and each later one is
   * decoded from {@code lsn} on, together with its timestamp.
   */
  public record Checkpoint(long watermark, long lsn, Context context) {}

  /** The WAL contradicts the order of timestamps, so the log cannot continue. */
  public static final class OrderViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    OrderViolationException(String message) {
      super(message);
    }
  }

  /** {@code idHash} is that of a cross-shard transaction's ID, and otherwise 0. */
  private record Transaction(
      long timestamp, int idHash, long commitMicros, long startOffset, long endOffset) {}

  /** {@code maxTimestamp} is the highest one that was decoded before {@code lsn}. */
  private record ResumePoint(long lsn, Context context, long maxTimestamp) {}

  private final SpoolFile.Storage storage;
  private final int chunkBytes;
  private final ChangeRecorder recorder;

  /** The log already has the changes up to this. */
  private final long initialWatermark;

  private final List<Transaction> pending = new ArrayList<>();
  private final Map<String, Long> decidedTimestampsById = new HashMap<>();
  private final Deque<ResumePoint> resumePoints = new ArrayDeque<>();
  private RecordBuffer buffer;
  private ResumePoint resumePoint;
  private Context context;
  private long watermark;
  private long maxTimestamp;

  // The current transaction. A timestamp of 0 means that no client has written in it.
  private long startOffset;
  private long timestamp;
  private int idHash;
  private long loggedWatermark;

  /**
   * Creates the sequencer of a decoding session that starts at {@code checkpoint}.
   *
   * @param ownershipParser returns the owned buckets of a document in {@code kiloshard.ownership}
   */
  public ChangeSequencer(
      Checkpoint checkpoint,
      Function<String, BucketSet> ownershipParser,
      SpoolFile.Storage storage,
      int chunkBytes) {
    this.storage = storage;
    this.chunkBytes = chunkBytes;
    context = checkpoint.context;
    recorder = new ChangeRecorder(context.ownedBuckets, ownershipParser);
    buffer = new RecordBuffer(storage);
    initialWatermark = checkpoint.watermark;
    watermark = checkpoint.watermark;
    applySchema(context.schema);
    resumePoint = new ResumePoint(checkpoint.lsn, context, 0);
  }

  public Set<Integer> getMemberIds() {
    return context.memberIds;
  }

  /**
   * Handles one {@code pgoutput} message. If it commits a watermark, returns that value, and {@link
   * #sealChunks} must precede the next call. Otherwise returns 0.
   */
  public long addMessage(ByteBuf message) {
    char type = (char) message.readByte();
    switch (type) {
      case 'B' -> {
        startOffset = buffer.getSize();
        timestamp = 0;
        loggedWatermark = 0;
      }
      case 'M' -> {
        String prefix = ResponseBodies.readString(message.skipBytes(1 + Long.BYTES));
        handleLogicalMessage(prefix, message.skipBytes(Integer.BYTES).toString(UTF_8));
      }
      case 'C' -> {
        long endLsn = message.skipBytes(1 + Long.BYTES).readLong();
        finishTransaction(endLsn, message.readLong());
        return loggedWatermark;
      }
      default -> recorder.addMessage(type, message, buffer);
    }
    return 0;
  }

  private void handleLogicalMessage(String prefix, String content) {
    switch (prefix) {
      case TIMESTAMP_PREFIX -> readTimestamps(content.split(" ", -1));
      case WATERMARK_PREFIX -> loggedWatermark = Long.parseLong(content);
      case SCHEMA_PREFIX -> applySchema(content);
      default -> {}
    }
  }

  private void applySchema(String json) {
    StreamSchema schema = Json.decode(json.getBytes(UTF_8), StreamSchema.class);
    recorder.setSchema(schema);
    var memberIds = new HashSet<>(context.memberIds);
    memberIds.addAll(schema.shardIds());
    context = new Context(json, context.ownedBuckets, Set.copyOf(memberIds));
  }

  /** See "Commit timestamps" in docs/architecture.md. */
  private void readTimestamps(String[] words) {
    Json.checkFormatVersion("a timestamp message", Integer.parseInt(words[0]), 1);
    idHash = words.length > 3 ? words[3].hashCode() : 0;
    switch (words[1]) {
      case "commit" -> timestamp = Long.parseLong(words[2]);
      case "prepare" -> timestamp = findDecidedTimestamp(words[3], Long.parseLong(words[2]));
      case "decide" -> {
        for (int index = 2; index < words.length; index += 2) {
          long decided = Long.parseLong(words[index]);
          decidedTimestampsById.put(words[index + 1], decided);
          maxTimestamp = Math.max(maxTimestamp, decided);
        }
      }
      default -> throw new OrderViolationException("unknown timestamp message " + words[1]);
    }
  }

  private long findDecidedTimestamp(String transactionId, long proposal) {
    Long decided = decidedTimestampsById.remove(transactionId);
    if (decided == null && proposal > initialWatermark) {
      throw new OrderViolationException(
          "prepared transaction " + transactionId + " has committed without a timestamp");
    }
    // A decision before the resume point is at or below the checkpoint's watermark.
    return decided == null ? proposal : decided;
  }

  private void finishTransaction(long endLsn, long commitMicros) {
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    if (timestamp > initialWatermark && buffer.getSize() > startOffset) {
      if (timestamp <= watermark) {
        throw new OrderViolationException(
            "a commit at timestamp %d follows watermark %d".formatted(timestamp, watermark));
      }
      pending.add(new Transaction(timestamp, idHash, commitMicros, startOffset, buffer.getSize()));
    }
    if (loggedWatermark != 0) {
      watermark = Math.max(watermark, loggedWatermark);
      context = new Context(context.schema, recorder.getOwnedBuckets(), context.memberIds);
      resumePoints.add(new ResumePoint(endLsn, context, maxTimestamp));
    }
  }

  /**
   * Passes the changes up to the last watermark to {@code sink}. They must be stored atomically
   * with the result, which need not be stored if there is no chunk.
   */
  public Checkpoint sealChunks(Consumer<Chunk> sink) {
    // Transactions with one timestamp are independent. In different orders on two shards, the
    // merger could not order the changes of their keys.
    pending.sort(
        Comparator.comparingLong(Transaction::timestamp).thenComparingInt(Transaction::idHash));
    var writer = new ChunkCodec.Writer(recorder.relationsById, chunkBytes, sink);
    int sealedCount = 0;
    for (; sealedCount < pending.size(); sealedCount++) {
      Transaction next = pending.get(sealedCount);
      if (next.timestamp > watermark) {
        break;
      }
      buffer.visitRecords(
          next.startOffset,
          next.endOffset,
          record -> writer.addRecord(next.timestamp, next.commitMicros, record));
    }
    writer.flush();
    pending.subList(0, sealedCount).clear();
    compactBuffer();
    decidedTimestampsById.values().removeIf(decided -> decided <= loggedWatermark);
    while (!resumePoints.isEmpty() && resumePoints.getFirst().maxTimestamp <= watermark) {
      resumePoint = resumePoints.removeFirst();
    }
    return new Checkpoint(watermark, resumePoint.lsn, resumePoint.context);
  }

  private void compactBuffer() {
    long liveBytes = pending.stream().mapToLong(next -> next.endOffset - next.startOffset).sum();
    if (2 * liveBytes >= buffer.getSize()) {
      return;
    }
    try (RecordBuffer old = buffer) {
      buffer = new RecordBuffer(storage);
      pending.replaceAll(
          next -> {
            long offset = buffer.getSize();
            old.visitRecords(
                next.startOffset, next.endOffset, record -> buffer.getOutput().writeBytes(record));
            return new Transaction(
                next.timestamp, next.idHash, next.commitMicros, offset, buffer.getSize());
          });
    }
  }

  @Override
  public void close() {
    buffer.close();
  }
}
