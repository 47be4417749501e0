package io.kiloshard.agent.durability;

import static io.kiloshard.agent.durability.CommitLogRecord.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.agent.durability.CommitLogRecord.Entry;
import io.kiloshard.core.json.FormatVersionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitLogTest {
  @TempDir private Path directory;

  @Test
  void keepsTheLastTransactionIdsOfEachShardAcrossBothFiles() {
    int writeCount = 2 * CommitLog.FILE_BYTES / BLOCK_BYTES + 100;
    try (var log = new CommitLog(directory)) {
      writeEntry(log, 7, false, 5, 41, 42);
      for (long number = 1; number <= writeCount; number++) {
        writeEntry(log, 0, true, number, number);
      }
    }

    assertStoredCommits(7, 5, 41, 42);
    assertStoredCommits(
        0,
        writeCount,
        LongStream.rangeClosed(writeCount - RecentCommits.CAPACITY + 1, writeCount).toArray());
    assertThat(getFile(1).toFile().length()).isEqualTo(CommitLog.FILE_BYTES);
  }

  @Test
  void firstEntryOfAnEpochReplacesTheTransactionIds() {
    try (var log = new CommitLog(directory)) {
      writeEntry(log, 0, false, 5, 41, 42);
      writeEntry(log, 0, false, 9, 13);
    }
    assertStoredCommits(0, 9, 13);
  }

  @Test
  void tornRecordLeavesThePreviousOne() throws IOException {
    try (var log = new CommitLog(directory)) {
      writeEntry(log, 0, false, 1, 11);
      writeEntry(log, 0, true, 2, 12);
      writeEntry(log, 0, true, 3, 13);
    }
    corruptByte(getFile(1), 2 * BLOCK_BYTES + 30);

    assertStoredCommits(0, 2, 11, 12);
  }

  @Test
  void repeatedlyTornCheckpointLeavesTheOtherFile() throws IOException {
    try (var log = new CommitLog(directory)) {
      writeEntry(log, 0, false, 1, 11);
      writeEntry(log, 0, true, 2, 12);
    }
    for (int count = 0; count < 2; count++) {
      try (var log = new CommitLog(directory)) {
        writeEntry(log, 0, true, 3, 13);
      }
      corruptByte(getFile(0), 30);

      assertStoredCommits(0, 2, 11, 12);
    }
  }

  @Test
  void writeAfterAFailureIncludesTheLostEntries() throws IOException {
    try (var log = new CommitLog(directory)) {
      Files.createDirectory(getFile(1));
      writeEntry(log, 0, false, 1, 11);
      Files.delete(getFile(1));
      writeEntry(log, 1, false, 2, 21);
    }
    assertStoredCommits(0, 1, 11);
  }

  /** A write inside a file needs no free space. */
  @Test
  void firstWriteAllocatesBothFiles() {
    try (var log = new CommitLog(directory)) {
      writeEntry(log, 0, false, 1, 11);
    }
    assertThat(getFile(0)).hasSize(CommitLog.FILE_BYTES);
    assertThat(getFile(1)).hasSize(CommitLog.FILE_BYTES);
    assertStoredCommits(0, 1, 11);
  }

  @Test
  void recordThatExceedsTheRestOfAFileGoesToTheOtherFile() {
    int writeCount = CommitLog.FILE_BYTES / BLOCK_BYTES - 1;
    long[] xids = LongStream.range(0, BLOCK_BYTES / Long.BYTES).toArray();
    try (var log = new CommitLog(directory)) {
      for (long number = 1; number <= writeCount; number++) {
        writeEntry(log, 0, true, number);
      }
      writeEntry(log, 1, false, 5, xids);
    }
    assertThat(getFile(1)).hasSize(CommitLog.FILE_BYTES);
    assertStoredCommits(1, 5, xids);
  }

  @Test
  void convertsTheFilesOfVersion1() throws IOException {
    Path oldFile = directory.resolve("last-commits-3");
    Files.write(
        oldFile,
        ByteBuffer.allocate(2 * BLOCK_BYTES)
            .put(encodeSlot(1, 9, 70, 2, 11, 12))
            .put(encodeSlot(1, 8, 60, 1, 11))
            .array());
    assertStoredCommits(3, 70, 11, 12);

    try (var log = new CommitLog(directory)) {
      writeEntry(log, 0, false, 1);
    }
    assertThat(oldFile).doesNotExist();
    assertStoredCommits(3, 70, 11, 12);
  }

  @Test
  void refusesANewerFormat() throws IOException {
    Files.write(getFile(0), encodeSlot(3, (long) BLOCK_BYTES << Integer.SIZE));

    assertThatThrownBy(() -> new CommitLog(directory)).isInstanceOf(FormatVersionException.class);
  }

  private Path getFile(int index) {
    return directory.resolve("commit-log-" + index);
  }

  private static byte[] encodeSlot(int formatVersion, long... values) {
    ByteBuffer slot = ByteBuffer.allocate(BLOCK_BYTES).putInt(0).putInt(formatVersion);
    Arrays.stream(values).forEach(slot::putLong);
    return slot.putInt(0, CommitLogRecord.computeChecksum(slot)).array();
  }

  private static void writeEntry(
      CommitLog log, int shardId, boolean isIncrement, long counter, long... xids) {
    log.appendEntry(new Entry(shardId, isIncrement, new RecordedCommits(counter, xids))).join();
  }

  private static void corruptByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private void assertStoredCommits(int shardId, long expectedCounter, long... expectedXids) {
    try (var log = new CommitLog(directory)) {
      assertThat(log.getCommits(shardId).counter()).isEqualTo(expectedCounter);
      assertThat(log.getCommits(shardId).xids()).isEqualTo(expectedXids);
    }
  }
}
