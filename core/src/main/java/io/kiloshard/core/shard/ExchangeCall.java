package io.kiloshard.core.shard;

import java.util.List;

/**
 * What a {@link ShardCall} does with exchanges. An exchange is the result of one stage of a query.
 * It stays in the agents that produced it, divided into partitions, until the proxy releases it or
 * disconnects. See journal/exchange.md.
 */
public sealed interface ExchangeCall {
  int PARTITION_COUNT = 4096;

  /** The partitions from {@code start} up to, but not including, {@code end}. */
  record Partitions(long exchangeId, int start, int end) {
    /** Throws 40001 unless a reader has found all rows, as it may not after a shard's restart. */
    public void checkByteCount(long actualBytes, long expectedBytes) {
      if (actualBytes != expectedBytes) {
        throw ExchangeLimits.createLostRowsError(
            "partitions %d to %d have %d bytes instead of %d"
                .formatted(start, end - 1, actualBytes, expectedBytes));
      }
    }
  }

  /**
   * Rows that a task receives as one array parameter for each column.
   *
   * @param shardIds the shards whose agents hold the rows
   * @param byteCount the size of the rows, by which the task detects lost ones
   * @param batchBytes the size of each read, which must be equal for all slices
   */
  record Input(
      Partitions partitions,
      List<Integer> shardIds,
      long byteCount,
      int batchBytes,
      int firstParameterIndex,
      List<Integer> elementTypes,
      Slice slice) {}

  /** One of {@code count} disjoint parts of an input, of about equal sizes. */
  record Slice(int index, int count) {
    public static final Slice WHOLE = new Slice(0, 1);
  }

  /**
   * Opens a portal whose rows go to the exchange {@code outputId}. The call must ask for {@link
   * ShardCall#NO_ROWS}. Each fetch then stores some rows, and returns their {@link PartitionSizes}.
   *
   * @param outputPartition the partition of all rows, {@link #BY_LAST_COLUMN}, {@link #ROUND_ROBIN}
   *     or {@link #NO_OUTPUT}
   */
  record Task(List<Input> inputs, long outputId, int outputPartition) implements ExchangeCall {
    /** The last column is the partition as a binary int4, and is not stored. */
    public static final int BY_LAST_COLUMN = -1;

    public static final int ROUND_ROBIN = -2;

    /** The call only gets its inputs. It runs at once, and its rows go to the proxy. */
    public static final int NO_OUTPUT = -3;

    public long countInputBytes() {
      return inputs.stream().mapToLong(input -> input.byteCount() / input.slice().count()).sum();
    }
  }

  /**
   * Returns about {@code maxBytes} of the rows that one shard holds. The rows of one partition keep
   * their order. The number in the command tag is the next position, or {@link #END}.
   *
   * @param position 0, or the position from the previous reply
   */
  record Read(Partitions partitions, long position, int maxBytes) implements ExchangeCall {
    public static final long END = -1;

    public Read withPosition(long newPosition) {
      return new Read(partitions, newPosition, maxBytes);
    }
  }

  /** Deletes a shard's rows of an exchange. An unknown exchange is no error. */
  record Release(long exchangeId) implements ExchangeCall {}
}
