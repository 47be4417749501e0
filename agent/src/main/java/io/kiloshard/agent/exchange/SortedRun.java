package io.kiloshard.agent.exchange;

import static io.kiloshard.core.shard.ExchangeCall.PARTITION_COUNT;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ExchangeCall.Task;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.DataRows;
import java.util.List;
import java.util.stream.IntStream;

/**
 * DataRow messages, stably sorted by partition.
 *
 * @param partitions those that have rows, in ascending order
 * @param endOffsets for each of them, the index in {@code data} after its last row
 */
record SortedRun(byte[] data, short[] partitions, int[] endOffsets) {
  /** The length and the value of an int4 column. */
  private static final int PARTITION_COLUMN_BYTES = 2 * Integer.BYTES;

  /** A counting sort. {@code outputPartition} is that of a {@link Task}. */
  static SortedRun sortRows(List<RowBatch> batches, int outputPartition) {
    int removedBytes = outputPartition == Task.BY_LAST_COLUMN ? PARTITION_COLUMN_BYTES : 0;
    short[] rowPartitions = new short[batches.stream().mapToInt(RowBatch::rowCount).sum()];
    int[] offsets = new int[PARTITION_COUNT + 1];
    int firstPartition = Environment.getRandom().nextInt(PARTITION_COUNT);
    int rowIndex = 0;
    for (RowBatch batch : batches) {
      for (int row = 0, start = batch.offset(); row < batch.rowCount(); row++) {
        int end = DataRows.getRowEnd(batch.data(), start);
        int partition =
            switch (outputPartition) {
              case Task.BY_LAST_COLUMN -> DataRows.getInt(batch.data(), end - Integer.BYTES);
              case Task.ROUND_ROBIN -> (firstPartition + rowIndex) % PARTITION_COUNT;
              default -> outputPartition;
            };
        rowPartitions[rowIndex++] = (short) partition;
        offsets[partition + 1] += end - start - removedBytes;
        start = end;
      }
    }
    int[] usedPartitions =
        IntStream.range(0, PARTITION_COUNT)
            .filter(partition -> offsets[partition + 1] > 0)
            .toArray();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      offsets[partition + 1] += offsets[partition];
    }
    byte[] data = new byte[offsets[PARTITION_COUNT]];
    copyRows(batches, rowPartitions, removedBytes, data, offsets);
    short[] partitions = new short[usedPartitions.length];
    int[] endOffsets = new int[usedPartitions.length];
    for (int index = 0; index < partitions.length; index++) {
      partitions[index] = (short) usedPartitions[index];
      endOffsets[index] = offsets[usedPartitions[index]];
    }
    return new SortedRun(data, partitions, endOffsets);
  }

  /** Advances each of {@code offsets} from the start of its partition to the end. */
  private static void copyRows(
      List<RowBatch> batches, short[] rowPartitions, int removedBytes, byte[] data, int[] offsets) {
    int rowIndex = 0;
    for (RowBatch batch : batches) {
      for (int row = 0, start = batch.offset(); row < batch.rowCount(); row++) {
        int end = DataRows.getRowEnd(batch.data(), start);
        int rowBytes = end - start - removedBytes;
        int partition = rowPartitions[rowIndex++];
        System.arraycopy(batch.data(), start, data, offsets[partition], rowBytes);
        if (removedBytes > 0) {
          DataRows.writeHeader(
              data, offsets[partition], rowBytes, DataRows.getColumnCount(batch.data(), start) - 1);
        }
        offsets[partition] += rowBytes;
        start = end;
      }
    }
  }
}
