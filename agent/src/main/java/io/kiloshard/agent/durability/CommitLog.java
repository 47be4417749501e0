package io.kiloshard.agent.durability;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kiloshard.agent.durability.CommitLogRecord.Entry;
import io.kiloshard.core.cpu.TimeSlice;
import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link RecordedCommits} of all of an agent's shards, on the agent's disk. One thread writes
 * the entries of all waiting shards as one record, with one flush.
 *
 * <p>The log alternates between two preallocated files, so it also works on a full disk. Each
 * begins with a checkpoint of all shards, so the other file is obsolete once that is durable. See
 * journal/commit-log.md. Thread-safe.
 */
final class CommitLog implements AutoCloseable {
  /** The size of each file, unless the disk lacks the space. */
  static final int FILE_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(CommitLog.class);

  private record PendingEntry(Entry entry, CompletableFuture<Void> written) {}

  private final Path directory;
  private final Map<Integer, RecordedCommits> commitsByShardId = new ConcurrentHashMap<>();
  private final Queue<PendingEntry> pendingEntries = new ConcurrentLinkedQueue<>();

  /** A flush would block the carrier of a virtual thread. */
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("commit-log").daemon().factory());

  // The remaining fields are confined to the writer.
  private long sequenceNumber;

  /** The file with the newest durable checkpoint, which the next one must not overwrite. */
  private int fileIndex;

  /** Is null if the next record must be a checkpoint. */
  private @Nullable FileChannel channel;

  private long fileOffset;
  private long fileSize;
  private boolean isWriteFailing;

  CommitLog(Path directory) {
    this.directory = directory;
    // Each record wakes the writer several times, and it would wait behind a backend each time.
    writer.execute(TimeSlice::shortenForCurrentThread);
    try {
      commitsByShardId.putAll(ShardRecordFiles.readFiles(directory));
      replayFiles();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the commit log in " + directory, e);
    }
  }

  RecordedCommits getCommits(int shardId) {
    return commitsByShardId.getOrDefault(shardId, RecordedCommits.NONE);
  }

  /**
   * Completes on the writer thread after the flush of {@code entry} and of all earlier entries. A
   * failed write costs only this witness, so it is logged and completes the future too. After
   * {@link #close}, the future never completes.
   */
  CompletableFuture<Void> appendEntry(Entry entry) {
    var written = new CompletableFuture<Void>();
    pendingEntries.add(new PendingEntry(entry, written));
    try {
      writer.execute(this::writePendingEntries);
    } catch (RejectedExecutionException closed) {
      pendingEntries.clear();
    }
    return written;
  }

  @Override
  public void close() {
    writer.close();
    closeChannel();
  }

  private Path getFile(int index) {
    return directory.resolve("commit-log-" + index);
  }

  /** The remains of a file's previous use have lower sequence numbers than every checkpoint. */
  private void replayFiles() throws IOException {
    var records = new TreeMap<Long, CommitLogRecord>();
    for (int index = 0; index < 2; index++) {
      Path file = getFile(index);
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      for (CommitLogRecord logRecord : CommitLogRecord.decodeAll(file, bytes)) {
        records.put(logRecord.sequenceNumber(), logRecord);
        if (logRecord.sequenceNumber() > sequenceNumber) {
          sequenceNumber = logRecord.sequenceNumber();
          fileIndex = index;
        }
      }
    }
    records.values().forEach(logRecord -> logRecord.entries().forEach(this::applyEntry));
  }

  private void applyEntry(Entry entry) {
    commitsByShardId.put(
        entry.shardId(),
        entry.isIncrement()
            ? getCommits(entry.shardId()).append(entry.commits())
            : entry.commits());
  }

  private void writePendingEntries() {
    var group = new ArrayList<PendingEntry>();
    for (PendingEntry pending; (pending = pendingEntries.poll()) != null; ) {
      group.add(pending);
      applyEntry(pending.entry());
    }
    if (group.isEmpty()) {
      return;
    }
    try {
      ByteBuffer bytes = encodeRecord(group.stream().map(PendingEntry::entry).toList());
      if (channel != null && fileOffset + bytes.remaining() <= fileSize) {
        writeRecord(channel, bytes);
      } else {
        writeCheckpoint();
      }
      isWriteFailing = false;
    } catch (IOException e) {
      if (!isWriteFailing) {
        LOG.warn("Cannot write the commit log in {}: {}", directory, e.toString());
      }
      isWriteFailing = true;
      closeChannel();
    }
    group.forEach(pending -> pending.written().complete(null));
  }

  private void writeCheckpoint() throws IOException {
    boolean isFirstWrite = channel == null;
    closeChannel();
    channel = FileChannel.open(getFile(1 - fileIndex), CREATE, WRITE, DSYNC);
    fileOffset = 0;
    var entries = new ArrayList<Entry>();
    commitsByShardId.forEach(
        (shardId, commits) -> entries.add(new Entry(shardId, /* isIncrement= */ false, commits)));
    writeRecord(channel, encodeRecord(entries));
    // If the space suffices for only one file, it must go to the one without a checkpoint.
    allocateFile(fileIndex);
    allocateFile(1 - fileIndex);
    fileSize = channel.size();
    DurableFiles.syncPath(directory);
    fileIndex = 1 - fileIndex;
    if (isFirstWrite) {
      ShardRecordFiles.deleteFiles(directory);
    }
  }

  /** A file that stays below {@link #FILE_BYTES} only makes checkpoints more frequent. */
  private void allocateFile(int index) {
    Path file = getFile(index);
    long missingBytes = FILE_BYTES - file.toFile().length();
    try {
      if (missingBytes > 0) {
        Files.write(file, new byte[(int) missingBytes], CREATE, APPEND);
        DurableFiles.syncPath(file);
      }
    } catch (IOException e) {
      LOG.debug("Cannot extend {} by {} bytes: {}", file, missingBytes, e.toString());
    }
  }

  private ByteBuffer encodeRecord(List<Entry> entries) {
    return new CommitLogRecord(++sequenceNumber, entries).encode();
  }

  private void writeRecord(FileChannel target, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      fileOffset += target.write(bytes, fileOffset);
    }
  }

  private void closeChannel() {
    try (FileChannel _ = channel) {
      channel = null;
    } catch (IOException e) {
      LOG.warn("Cannot close the commit log in {}: {}", directory, e.toString());
    }
  }
}
