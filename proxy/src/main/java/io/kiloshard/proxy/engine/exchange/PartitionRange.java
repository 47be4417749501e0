package io.kiloshard.proxy.engine.exchange;

import static io.kiloshard.core.shard.ExchangeCall.PARTITION_COUNT;

import io.kiloshard.core.shard.ExchangeCall.Slice;
import io.kiloshard.core.shard.PartitionSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The partitions of one task, from {@code start} up to, but not including, {@code end}. */
record PartitionRange(int start, int end, Slice slice) {
  static final PartitionRange ALL = new PartitionRange(0, PARTITION_COUNT);

  PartitionRange(int start, int end) {
    this(start, end, Slice.WHOLE);
  }

  Stream<PartitionRange> sliceRows(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new PartitionRange(start, end, new Slice(index, count)));
  }

  /**
   * Covers these partitions by at least one range. A range exceeds {@code maxBytes} of the {@code
   * inputs} only if it has a single partition with rows.
   */
  List<PartitionRange> divideRange(List<PartitionSizes> inputs, long maxBytes) {
    var ranges = new ArrayList<PartitionRange>();
    int rangeStart = start;
    long rangeBytes = 0;
    for (int partition = start; partition < end; partition++) {
      long byteCount = 0;
      for (PartitionSizes input : inputs) {
        byteCount += input.countBytes(partition, partition + 1);
      }
      if (rangeBytes > 0 && byteCount > 0 && rangeBytes + byteCount > maxBytes) {
        ranges.add(new PartitionRange(rangeStart, partition));
        rangeStart = partition;
        rangeBytes = 0;
      }
      rangeBytes += byteCount;
    }
    ranges.add(new PartitionRange(rangeStart, end));
    return ranges;
  }
}
