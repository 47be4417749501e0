package io.kiloshard.agent.durability;

import io.kiloshard.core.json.Json;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One write of a {@link CommitLog}. It occupies whole blocks, so that a torn write cannot damage
 * another record. The layout is a checksum of the rest, the format version, the length, the
 * sequence number and the entries.
 */
record CommitLogRecord(long sequenceNumber, List<Entry> entries) {
  static final int BLOCK_BYTES = 4096;

  private static final int FORMAT_VERSION = 2;
  private static final int LENGTH_OFFSET = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES;
  private static final int ENTRY_HEADER_BYTES = Integer.BYTES + 1;

  /**
   * The commits of one shard.
   *
   * @param isIncrement whether the transaction IDs follow those of the shard's previous entry,
   *     instead of replacing them
   */
  record Entry(int shardId, boolean isIncrement, RecordedCommits commits) {}

  /** Returns the intact records among {@code bytes}, which are the content of {@code file}. */
  static List<CommitLogRecord> decodeAll(Path file, byte[] bytes) {
    var records = new ArrayList<CommitLogRecord>();
    for (int offset = 0; offset + HEADER_BYTES <= bytes.length; offset += BLOCK_BYTES) {
      int length = ByteBuffer.wrap(bytes).getInt(offset + LENGTH_OFFSET);
      if (length < HEADER_BYTES || length > bytes.length - offset) {
        continue;
      }
      ByteBuffer buffer = ByteBuffer.wrap(bytes).slice(offset, length);
      if (buffer.getInt() == computeChecksum(buffer)) {
        Json.checkFormatVersion(file.toString(), buffer.getInt(), FORMAT_VERSION);
        long sequenceNumber = buffer.position(LENGTH_OFFSET + Integer.BYTES).getLong();
        var entries = new ArrayList<Entry>();
        while (buffer.hasRemaining()) {
          entries.add(
              new Entry(buffer.getInt(), buffer.get() != 0, RecordedCommits.decode(buffer)));
        }
        records.add(new CommitLogRecord(sequenceNumber, entries));
      }
    }
    return records;
  }

  /** Covers everything after the checksum itself, up to the limit of {@code buffer}. */
  static int computeChecksum(ByteBuffer buffer) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(Integer.BYTES, buffer.limit() - Integer.BYTES));
    return (int) checksum.getValue();
  }

  ByteBuffer encode() {
    int length = HEADER_BYTES;
    for (Entry entry : entries) {
      length += ENTRY_HEADER_BYTES + entry.commits().countBytes();
    }
    ByteBuffer buffer = ByteBuffer.allocate(Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES);
    buffer.position(Integer.BYTES).putInt(FORMAT_VERSION).putInt(length).putLong(sequenceNumber);
    for (Entry entry : entries) {
      buffer.putInt(entry.shardId()).put((byte) (entry.isIncrement() ? 1 : 0));
      entry.commits().encode(buffer);
    }
    return buffer.putInt(0, computeChecksum(buffer.flip())).clear();
  }
}
