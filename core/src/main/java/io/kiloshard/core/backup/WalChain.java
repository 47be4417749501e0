package io.kiloshard.core.backup;

import io.kiloshard.core.file.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A directory with a shard's WAL, without gaps, and the base backups that were taken during it. The
 * segments have PostgreSQL's names and content. The last one grows, and each complete one has a
 * checksum file. They are in one subdirectory for each 4 GB of a timeline, except those that commit
 * 32eb72d9 or an earlier one wrote.
 */
public record WalChain(Path directory) {
  private static final String BASE_PREFIX = "base-";
  private static final String CHECKSUM_SUFFIX = ".crc32c";
  private static final Pattern SUBDIRECTORY_NAME = Pattern.compile("[0-9A-F]{16}");
  private static final Pattern START_SEGMENT =
      Pattern.compile("START WAL LOCATION: \\S+ \\(file ([0-9A-F]{24})\\)");

  public long getMillis() {
    return Long.parseLong(directory.getFileName().toString());
  }

  public Path getWalDirectory() {
    return directory.resolve("wal");
  }

  public Path getFile(WalSegment segment) {
    String name = segment.formatName();
    Path flatFile = getWalDirectory().resolve(name);
    return Files.exists(flatFile) ? flatFile : getSubdirectory(segment).resolve(name);
  }

  public Path getSubdirectory(WalSegment segment) {
    return getWalDirectory().resolve(segment.formatName().substring(0, 16));
  }

  public Path getBaseDirectory(long baseMillis) {
    return directory.resolve(BASE_PREFIX + baseMillis);
  }

  public NavigableSet<Long> listBases() throws IOException {
    return ArchiveFiles.listNumbers(directory, BASE_PREFIX);
  }

  public Optional<WalSegment> findLastSegment(int segmentSize) throws IOException {
    // A crash can have left the last subdirectory empty.
    long minLogNumber =
        listSubdirectories().stream().mapToLong(WalChain::parseLogNumber).max().orElse(0) - 1;
    return Optional.ofNullable(
            listSegments(segmentSize, Integer.MAX_VALUE, minLogNumber).lastEntry())
        .map(Map.Entry::getValue);
  }

  /** May omit the segments whose positions' high 32 bits are below {@code minLogNumber}. */
  private NavigableMap<Long, WalSegment> listSegments(
      int segmentSize, int maxTimeline, long minLogNumber) throws IOException {
    var names = new ArrayList<>(ArchiveFiles.listNames(getWalDirectory()));
    for (Path subdirectory : listSubdirectories()) {
      if (parseLogNumber(subdirectory) >= minLogNumber) {
        names.addAll(ArchiveFiles.listNames(subdirectory));
      }
    }
    return WalSegment.selectSegments(names, segmentSize, maxTimeline);
  }

  private List<Path> listSubdirectories() throws IOException {
    return ArchiveFiles.listNames(getWalDirectory()).stream()
        .filter(SUBDIRECTORY_NAME.asMatchPredicate())
        .map(getWalDirectory()::resolve)
        .toList();
  }

  private static long parseLogNumber(Path subdirectory) {
    return Long.parseLong(subdirectory.getFileName().toString(), 8, 16, 16);
  }

  public void writeChecksum(WalSegment segment) throws IOException {
    DurableFiles.writeAtomically(
        getChecksumFile(segment), Long.toString(computeChecksum(segment, segment.size())));
  }

  public long computeChecksum(WalSegment segment, int byteCount) throws IOException {
    try (var input =
        new CheckedInputStream(
            new BufferedInputStream(Files.newInputStream(getFile(segment)), 1 << 16),
            new CRC32C())) {
      input.skipNBytes(byteCount);
      return input.getChecksum().getValue();
    }
  }

  /** Fails if a segment between the base backup of {@code position} and its end is missing. */
  public Reader openReader(WalPosition position) throws IOException {
    WalSegment first = readStartSegment(position);
    WalSegment last = WalSegment.parseName(position.segmentName(), position.segmentSize());
    var segments = listSegments(last.size(), last.timeline(), first.getStartLsn() >> 32);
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
    private final WalPosition position;
    private final NavigableMap<Long, WalSegment> segments;

    private Reader(WalPosition position, NavigableMap<Long, WalSegment> segments) {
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
  public void deleteBefore(WalPosition position) throws IOException {
    for (long baseMillis : listBases().headSet(position.baseMillis())) {
      DurableFiles.deleteTree(getBaseDirectory(baseMillis));
    }
    WalSegment first = readStartSegment(position);
    deleteSegmentsBefore(first, getWalDirectory());
    for (Path subdirectory : listSubdirectories()) {
      if (parseLogNumber(subdirectory) < first.getStartLsn() >> 32) {
        DurableFiles.deleteTree(subdirectory);
      } else if (parseLogNumber(subdirectory) == first.getStartLsn() >> 32) {
        deleteSegmentsBefore(first, subdirectory);
      }
    }
  }

  private static void deleteSegmentsBefore(WalSegment first, Path parent) throws IOException {
    for (String name : ArchiveFiles.listNames(parent)) {
      if (name.matches("[0-9A-F]{24}.*")
          && WalSegment.parseName(name, first.size()).number() < first.number()) {
        Files.deleteIfExists(parent.resolve(name));
      }
    }
  }

  private WalSegment readStartSegment(WalPosition position) throws IOException {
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
    return getFile(segment).resolveSibling(segment.formatName() + CHECKSUM_SUFFIX);
  }

  private static long computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
