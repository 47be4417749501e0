package io.kiloshard.agent.durability;

import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Version 1 of the {@link CommitLog}: a file for each shard, with two slots of a checksum, the
 * format version, a sequence number and the commits.
 */
final class ShardRecordFiles {
  private static final String NAME_PREFIX = "last-commits-";
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_BYTES = 4096;

  private ShardRecordFiles() {}

  /** Returns the newest intact slot of each file in {@code directory}, by shard ID. */
  static Map<Integer, RecordedCommits> readFiles(Path directory) throws IOException {
    var commitsByShardId = new HashMap<Integer, RecordedCommits>();
    for (Path file : listFiles(directory)) {
      String shardId = file.getFileName().toString().substring(NAME_PREFIX.length());
      commitsByShardId.put(Integer.valueOf(shardId), readFile(file));
    }
    return commitsByShardId;
  }

  static void deleteFiles(Path directory) throws IOException {
    for (Path file : listFiles(directory)) {
      Files.delete(file);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toFile().getName().matches(NAME_PREFIX + "\\d+")).toList();
    }
  }

  private static RecordedCommits readFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    RecordedCommits commits = RecordedCommits.NONE;
    long highestSequenceNumber = 0;
    for (int offset = 0; offset + SLOT_BYTES <= bytes.length; offset += SLOT_BYTES) {
      ByteBuffer slot = ByteBuffer.wrap(bytes).slice(offset, SLOT_BYTES);
      if (slot.getInt() == CommitLogRecord.computeChecksum(slot)) {
        Json.checkFormatVersion(file.toString(), slot.getInt(), FORMAT_VERSION);
        long sequenceNumber = slot.getLong();
        if (sequenceNumber > highestSequenceNumber) {
          highestSequenceNumber = sequenceNumber;
          commits = RecordedCommits.decode(slot);
        }
      }
    }
    return commits;
  }
}
