package io.kiloshard.core.shard;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;

/** An agent's memory and disk space for exchanges, and the sizes that follow from them. */
public record ExchangeLimits(int memoryBytes, long spillBytes) {
  public static ExchangeLimits fromConfig(ClusterConfig config) {
    return new ExchangeLimits(
        config.getInt(Setting.EXCHANGE_MEMORY_BYTES), config.getLong(Setting.EXCHANGE_SPILL_BYTES));
  }

  /** Returns the input size up to which adjacent partitions share a task. */
  public int getTaskBytes() {
    return memoryBytes / 128;
  }

  /** Returns the size from which an agent writes a task's output to its file. */
  public int getRunBytes() {
    return memoryBytes / 128;
  }

  /** Returns the size in which a task reads its input from one shard. */
  public int getBatchBytes() {
    return Math.min(getRunBytes(), 512 << 10);
  }

  /** Returns the largest estimated size of rows that a plan sends to every task. */
  public int getBroadcastBytes() {
    return memoryBytes / 32;
  }

  public SqlException createMemoryError() {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the rows that one shard must process together for this statement exceed %s (%d)"
                .formatted(Setting.EXCHANGE_MEMORY_BYTES, memoryBytes))
        .withHint(
            "Filter the rows further, or join, group and partition by a column with more values.");
  }

  public static SqlException createLostRowsError(String reason) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the statement's intermediate rows were lost: " + reason)
        .withHint("Retry the statement.");
  }
}
