package io.kiloshard.agent.backup;

import io.kiloshard.core.backup.WalChain;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.backup.WalSegment;
import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/** Appends a primary's WAL to a {@link WalChain}. Not thread-safe. */
final class WalCopier {
  private static final int MAX_READ_BYTES = 1 << 20;

  /** Covers the unique record with which each copy ends. */
  private static final int OVERLAP_BYTES = 256;

  private final WalSource source;
  private final WalChain chain;
  private WalSegment segment;
  private int byteCount;

  /** Continues {@code chain}, or starts it with the segment in which {@code endLsn} lies. */
  WalCopier(WalSource source, WalChain chain, long endLsn) throws IOException {
    this.source = source;
    this.chain = chain;
    segment = source.getSegmentBefore(endLsn);
    Optional<WalSegment> last = chain.findLastSegment(segment.size());
    if (last.isPresent()) {
      segment = last.get();
      byteCount = (int) Files.size(chain.getFile(segment));
    }
  }

  WalChain getChain() {
    return chain;
  }

  /**
   * Copies the WAL up to {@code endLsn}, which must be flushed. Returns false if the server's WAL
   * does not continue the chain, because it was removed or belongs to another history.
   */
  boolean copyWal(long endLsn) throws IOException, SQLException {
    List<String> fileNames = source.listFiles();
    var available = WalSegment.selectSegments(fileNames, segment.size(), source.getTimeline());
    long lastNumber = source.getSegmentBefore(endLsn).number();
    if (endLsn < segment.getStartLsn() + byteCount
        || segment.timeline() > source.getTimeline()
        || !LongStream.rangeClosed(segment.number(), lastNumber).allMatch(available::containsKey)
        || !hasSameEnd(Objects.requireNonNull(available.get(segment.number())))) {
      return false;
    }
    for (String name : fileNames) {
      Path file = chain.getWalDirectory().resolve(name);
      if (name.endsWith(".history") && Files.notExists(file)) {
        DurableFiles.writeAtomically(file, source.readFile(name, 0, MAX_READ_BYTES));
      }
    }
    for (WalSegment next : available.subMap(segment.number(), true, lastNumber, true).values()) {
      if (next.number() > segment.number()) {
        chain.writeChecksum(segment);
      }
      if (!next.equals(segment)) {
        segment = next;
        byteCount = 0;
      }
      appendBytes((int) Math.min(segment.size(), endLsn - segment.getStartLsn()));
    }
    DurableFiles.syncPath(chain.getSubdirectory(segment));
    DurableFiles.syncPath(chain.getWalDirectory());
    source.advanceSlot(segment);
    return true;
  }

  /** Describes the end of the last copy. */
  WalPosition getPosition(long baseMillis) throws IOException {
    return new WalPosition(
        chain.getMillis(),
        baseMillis,
        segment.size(),
        segment.formatName(),
        byteCount,
        chain.computeChecksum(segment, byteCount));
  }

  /** A new timeline begins with a copy of its parent's last segment. */
  private boolean hasSameEnd(WalSegment serverSegment) throws IOException, SQLException {
    if (byteCount == 0) {
      return true;
    }
    var expected = new byte[Math.min(byteCount, OVERLAP_BYTES)];
    int offset = byteCount - expected.length;
    try (var file = new RandomAccessFile(chain.getFile(segment).toFile(), "r")) {
      file.seek(offset);
      file.readFully(expected);
    }
    return Arrays.equals(
        expected, source.readFile(serverSegment.formatName(), offset, expected.length));
  }

  private void appendBytes(int newByteCount) throws IOException, SQLException {
    if (Files.notExists(chain.getSubdirectory(segment))) {
      Files.createDirectory(chain.getSubdirectory(segment));
    }
    try (var file = new RandomAccessFile(chain.getFile(segment).toFile(), "rw")) {
      file.seek(byteCount);
      for (int offset = byteCount; offset < newByteCount; offset += MAX_READ_BYTES) {
        file.write(
            source.readFile(
                segment.formatName(), offset, Math.min(MAX_READ_BYTES, newByteCount - offset)));
      }
      file.getFD().sync();
    }
    byteCount = newByteCount;
  }
}
