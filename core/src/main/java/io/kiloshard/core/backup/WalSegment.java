package io.kiloshard.core.backup;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A WAL segment file. A higher timeline supersedes a segment with the same number. */
public record WalSegment(int timeline, long number, int size) implements Comparable<WalSegment> {
  private static final long LOG_SIZE = 1L << 32;

  public static WalSegment parseName(String name, int size) {
    return new WalSegment(
        Integer.parseInt(name, 0, 8, 16),
        Long.parseLong(name, 8, 16, 16) * (LOG_SIZE / size) + Long.parseLong(name, 16, 24, 16),
        size);
  }

  /** Returns, by number, the segments among {@code fileNames} that lead to {@code maxTimeline}. */
  public static NavigableMap<Long, WalSegment> selectSegments(
      Collection<String> fileNames, int size, int maxTimeline) {
    var segments = new TreeMap<Long, WalSegment>();
    fileNames.stream()
        .filter(name -> name.matches("[0-9A-F]{24}"))
        .map(name -> parseName(name, size))
        .filter(segment -> segment.timeline <= maxTimeline)
        .sorted()
        .forEach(segment -> segments.put(segment.number, segment));
    return segments;
  }

  public String formatName() {
    return "%08X%08X%08X"
        .formatted(timeline, number / (LOG_SIZE / size), number % (LOG_SIZE / size));
  }

  public long getStartLsn() {
    return number * size;
  }

  @Override
  public int compareTo(WalSegment other) {
    return number != other.number
        ? Long.compare(number, other.number)
        : Integer.compare(timeline, other.timeline);
  }
}
