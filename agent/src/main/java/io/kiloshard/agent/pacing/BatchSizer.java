package io.kiloshard.agent.pacing;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * A backend waits for one disk read at a time, so a shard whose data exceeds memory needs small
 * batches on many backends. The input is PostgreSQL's block read time, not the batch duration: that
 * also rises when the CPU is saturated, where large batches are best. See
 * journal/disk-bound-batches.md.
 */
public final class BatchSizer {
  public static final int MAX_BATCH_SIZE = 64;

  private static final int MIN_BATCH_SIZE = 2;
  private static final double READ_MILLIS_PER_BATCH = 1;
  private static final int CACHED_CONCURRENCY = 6;
  private static final int DISK_BOUND_CONCURRENCY = 12;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  private volatile int batchSize = MAX_BATCH_SIZE;
  private double previousReadMillis = Double.POSITIVE_INFINITY;
  private long previousStatementCount;

  /** Samples the shard until {@code runtime} closes, skipping intervals without statements. */
  public static BatchSizer start(ShardRuntime runtime, ShardMetrics metrics) {
    var sizer = new BatchSizer();
    PeriodicTask.Step sampleShard =
        () -> {
          long statementCount = metrics.getStatementCount();
          if (statementCount > sizer.previousStatementCount) {
            sizer.recordSample(runtime.withConnection(BatchSizer::queryReadMillis), statementCount);
          }
        };
    runtime.startThread("batch-sizer", new PeriodicTask(SAMPLE_INTERVAL, sampleShard));
    return sizer;
  }

  public int getBatchSize() {
    return batchSize;
  }

  /** Returns how many batches of one queue may run at once. */
  public int getConcurrency() {
    return batchSize == MAX_BATCH_SIZE ? CACHED_CONCURRENCY : DISK_BOUND_CONCURRENCY;
  }

  /** Both arguments are cumulative. A {@code readMillis} that was reset counts as no read time. */
  void recordSample(double readMillis, long statementCount) {
    double millisPerStatement =
        Math.max(0, readMillis - previousReadMillis) / (statementCount - previousStatementCount);
    batchSize =
        (int)
            Math.clamp(READ_MILLIS_PER_BATCH / millisPerStatement, MIN_BATCH_SIZE, MAX_BATCH_SIZE);
    previousReadMillis = readMillis;
    previousStatementCount = statementCount;
  }

  private static double queryReadMillis(Connection connection) throws SQLException {
    String sql =
        "SELECT pg_stat_get_db_blk_read_time(oid) FROM pg_database WHERE datname = current_database()";
    return Queries.queryColumn(connection, Double.class, sql).getFirst();
  }
}
