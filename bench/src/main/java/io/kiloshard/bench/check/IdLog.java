package io.kiloshard.bench.check;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The IDs that one connection has received, stored as ranges of consecutive values. */
public final class IdLog {
  // The server number's position in the documented ID layout.
  private static final int SERVER_SHIFT = 19;
  private static final int SERVER_COUNT = 8;

  private final long[] lastIdByServer = new long[SERVER_COUNT];
  private final LongStream.Builder rangeStarts = LongStream.builder();
  private final LongStream.Builder rangeEnds = LongStream.builder();

  /**
   * Records the first {@code count} of {@code ids}. Returns a violation of their order, or null.
   */
  public @Nullable String recordIds(long[] ids, int count) {
    String violation = null;
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      int server = (int) (id >> SERVER_SHIFT) & SERVER_COUNT - 1;
      if (id <= lastIdByServer[server]) {
        violation = "ID %d follows ID %d of the same server".formatted(id, lastIdByServer[server]);
      }
      lastIdByServer[server] = id;
      if (index == 0 || ids[index - 1] != id - 1) {
        rangeStarts.add(id);
      }
      if (index == count - 1 || ids[index + 1] != id + 1) {
        rangeEnds.add(id);
      }
    }
    return violation;
  }

  /** Consumes {@code logs} and returns the lowest ID that was received twice. */
  public static OptionalLong findDuplicate(List<IdLog> logs) {
    long[] starts = logs.stream().flatMapToLong(log -> log.rangeStarts.build()).toArray();
    long[] ends = logs.stream().flatMapToLong(log -> log.rangeEnds.build()).toArray();
    Arrays.parallelSort(starts);
    Arrays.parallelSort(ends);
    return IntStream.range(1, starts.length)
        .filter(index -> starts[index] <= ends[index - 1])
        .mapToLong(index -> starts[index])
        .findFirst();
  }
}
