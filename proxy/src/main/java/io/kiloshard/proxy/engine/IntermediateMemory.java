package io.kiloshard.proxy.engine;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the intermediate results of each statement, and of all statements of one proxy. */
final class IntermediateMemory {
  /** Buffer growth and copies for sending take a few times the counted size. */
  private static final int HEAP_BYTES_PER_COUNTED_BYTE = 12;

  private final int maxStatementBytes;
  private final long maxTotalBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  IntermediateMemory(int maxStatementBytes, long heapBytes) {
    this.maxStatementBytes = maxStatementBytes;
    this.maxTotalBytes = Math.max(maxStatementBytes, heapBytes / HEAP_BYTES_PER_COUNTED_BYTE);
  }

  int getMaxStatementBytes() {
    return maxStatementBytes;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The statement's intermediate results are too large for the proxy. No shard has failed. */
  static final class LimitException extends SqlException {
    private static final long serialVersionUID = 1;

    private LimitException(SqlException error) {
      super(error.getFields());
    }
  }

  SqlException createLimitError() {
    return new LimitException(
        new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the rows that this statement moves between shards exceed %s (%d)"
                    .formatted(Setting.INTERMEDIATE_RESULT_BYTES, maxStatementBytes))
            .withHint("Filter the rows further, or join and group by the shard key."));
  }

  /** One statement's share. Its owner resizes it to zero at the end, also after a failure. */
  final class Reservation {
    private long reservedBytes;

    /** Throws 54000 if the statement is too large, and 53300 if the proxy is too busy for it. */
    void setSize(long byteCount) {
      long growth = byteCount - reservedBytes;
      if (growth == 0) {
        return;
      }
      reservedBytes = byteCount;
      long total = totalBytes.addAndGet(growth);
      if (byteCount > maxStatementBytes) {
        throw createLimitError();
      }
      if (growth > 0 && total > maxTotalBytes) {
        throw new SqlException(
                SqlState.OVERLOADED, "the proxy has no memory left for intermediate results")
            .withHint("Retry when fewer large queries are running.");
      }
    }
  }
}
