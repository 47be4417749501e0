package io.kiloshard.core.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The number of bytes in each partition of an exchange. */
public final class PartitionSizes {
  private final long[] byteCounts = new long[ExchangeCall.PARTITION_COUNT];
  private long totalBytes;

  /** Encodes the sizes of rows that are sorted by partition and end at {@code endOffsets}. */
  public static RowBatch encodeSizes(short[] partitions, int[] endOffsets) {
    ByteBuffer value = ByteBuffer.allocate(partitions.length * (Short.BYTES + Integer.BYTES));
    for (int index = 0; index < partitions.length; index++) {
      value.putShort(partitions[index]);
      value.putInt(endOffsets[index] - (index == 0 ? 0 : endOffsets[index - 1]));
    }
    return RowBatch.encodeRows(List.<byte[][]>of(new byte[][] {value.array()}));
  }

  /** Adds the results of {@link #encodeSizes}, and returns their sum. */
  public long addSizes(RowBatch encoded) {
    long previousBytes = totalBytes;
    for (byte[][] row : encoded.decodeRows()) {
      ByteBuffer value = ByteBuffer.wrap(row[0]);
      while (value.hasRemaining()) {
        int partition = value.getShort();
        int byteCount = value.getInt();
        byteCounts[partition] += byteCount;
        totalBytes += byteCount;
      }
    }
    return totalBytes - previousBytes;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public long countBytes(int startPartition, int endPartition) {
    return Arrays.stream(byteCounts, startPartition, endPartition).sum();
  }
}
