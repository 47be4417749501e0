package io.kiloshard.controller.backup;

import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A directory with a shard's WAL, without gaps, and the base backups that were taken during it. The
 * segments have PostgreSQL's names and content. The last one grows, and each complete one has a
 * checksum file.
 */
public record WalChain(Path directory) {
  private static final String BASE_PREFIX = "base-";
  private static final String CHECKSUM_SUFFIX = ".crc32c";
  private static final Pattern START_SEGMENT =
      Pattern.compile("START WAL LOCATION: \\S+ \\(file ([0-9A-F]{24})\\)");

  long getMillis() {
    return Long.parseLong(directory.getFileName().toString());
  }

  Path getWalDirectory() {
    return directory.resolve("wal");
  }

  Path getFile(WalSegment segment) {
    return getWalDirectory().resolve(segment.formatName());
  }

  public Path getBaseDirectory(long baseMillis) {
    return directory.resolve(BASE_PREFIX + baseMillis);
  }

  NavigableSet<Long> listBases() throws IOException {
    return Archive.listNumbers(directory, BASE_PREFIX);
  }

  NavigableMap<Long, WalSegment> listSegments(int segmentSize, int maxTimeline) throws IOException {
    return WalSegment.selectSegments(
        Archive.listNames(getWalDirectory()), segmentSize, maxTimeline);
  }

  void writeChecksum(WalSegment segment) throws IOException {
    DurableFiles.writeAtomically(
        getChecksumFile(segment), Long.toString(computeChecksum(segment, segment.size())));
  }

  long computeChecksum(WalSegment segment, int byteCount) throws IOException {
    return computeChecksum(readBytes(segment, byteCount));
  }

  /** Fails if a segment between the base backup of {@code position} and its end is missing. */
  public Reader openReader(RestorePoint.Position position) throws IOException {
    WalSegment first = readStartSegment(position);
    WalSegment last = WalSegment.parseName(position.segmentName(), position.segmentSize());
    var segments = listSegments(last.size(), last.timeline());
    int timeline = first.timeline();
    for (long number = first.number(); number < last.number(); number++) {
      WalSegment segment = segments.get(number);
      if (segment == null) {
        throw new NoSuchFileException(
            getFile(new WalSegment(timeline, number, last.size())).toString());
      }
      timeline = segment.timeline();
    }
    segments.put(last.number(), last);
    return new Reader(position, segments.headMap(last.number(), true));
  }

  /** Supplies the files that a recovery up to one position requests. */
  public final class Reader {
    private final RestorePoint.Position position;
    private final NavigableMap<Long, WalSegment> segments;

    private Reader(RestorePoint.Position position, NavigableMap<Long, WalSegment> segments) {
      this.position = position;
      this.segments = segments;
    }

    /** Verifies and copies the file {@code name}. Returns false if it is not part of this WAL. */
    public boolean copyFile(String name, Path target) throws IOException {
      if (name.endsWith(".history")) {
        Path file = getWalDirectory().resolve(name);
        if (Integer.parseInt(name, 0, 8, 16) > segments.lastEntry().getValue().timeline()
            || Files.notExists(file)) {
          return false;
        }
        Files.write(target, Files.readAllBytes(file));
        return true;
      }
      WalSegment segment = WalSegment.parseName(name, position.segmentSize());
      if (!segment.equals(segments.get(segment.number()))) {
        return false;
      }
      boolean isLast = name.equals(position.segmentName());
      byte[] bytes = readBytes(segment, isLast ? position.byteCount() : segment.size());
      String expected =
          isLast ? Long.toString(position.checksum()) : Files.readString(getChecksumFile(segment));
      if (!expected.equals(Long.toString(computeChecksum(bytes)))) {
        throw new IOException(getFile(segment) + " does not match its checksum");
      }
      Files.write(target, Arrays.copyOf(bytes, segment.size()));
      return true;
    }
  }

  /** Deletes the base backups and the WAL that precede the base backup of {@code position}. */
  void deleteBefore(RestorePoint.Position position) throws IOException {
    for (long baseMillis : listBases().headSet(position.baseMillis())) {
      DurableFiles.deleteTree(getBaseDirectory(baseMillis));
    }
    long firstNumber = readStartSegment(position).number();
    for (String name : Archive.listNames(getWalDirectory())) {
      if (name.matches("[0-9A-F]{24}.*")
          && WalSegment.parseName(name, position.segmentSize()).number() < firstNumber) {
        Files.delete(getWalDirectory().resolve(name));
      }
    }
  }

  private WalSegment readStartSegment(RestorePoint.Position position) throws IOException {
    Path label = getBaseDirectory(position.baseMillis()).resolve("backup_label");
    Matcher matcher = START_SEGMENT.matcher(Files.readString(label));
    if (!matcher.find()) {
      throw new IOException(label + " has no start location");
    }
    return WalSegment.parseName(matcher.group(1), position.segmentSize());
  }

  private byte[] readBytes(WalSegment segment, int byteCount) throws IOException {
    try (InputStream input = Files.newInputStream(getFile(segment))) {
      byte[] bytes = input.readNBytes(byteCount);
      if (bytes.length < byteCount) {
        throw new IOException(
            "%s has %d bytes instead of %d".formatted(getFile(segment), bytes.length, byteCount));
      }
      return bytes;
    }
  }

  private Path getChecksumFile(WalSegment segment) {
    return getWalDirectory().resolve(segment.formatName() + CHECKSUM_SUFFIX);
  }

  private static long computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
