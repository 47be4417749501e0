package io.kiloshard.agent.pacing;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.postgres.Queries;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a shard's statements wait for the disk. A backend waits for one read at a time,
 * so batches shrink as that time rises, until the shard counts as disk-bound. The input is
 * PostgreSQL's block read time, not the batch duration: that also rises when the CPU is saturated,
 * where large batches are best. See journal/disk-bound-batches.md.
 */
public final class BatchSizer {
  public static final int MAX_BATCH_SIZE = 64;

  /** A shard whose batches would be smaller is disk-bound, until they would be twice as large. */
  private static final int MIN_BATCH_SIZE = 8;

  private static final double DISK_MILLIS_PER_BATCH = 1;

  /** Less than this in a sample is a few catalog reads, or a backend that lost its CPU. */
  private static final double MIN_DISK_MILLIS = 100;

  private static final int CACHED_CONCURRENCY = 6;
  private static final int SMALL_BATCH_CONCURRENCY = 12;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  private volatile int batchSize = MAX_BATCH_SIZE;
  private volatile boolean isDiskBound;
  private volatile long sharedBufferBytes;
  private @Nullable BlockReads previousReads;
  private long previousStatementCount;
  private boolean hadDiskBoundSample;

  /** Samples the shard until {@code runtime} closes, skipping intervals without statements. */
  public static BatchSizer start(ShardRuntime runtime, ShardMetrics metrics) {
    var sizer = new BatchSizer();
    PeriodicTask.Step sampleShard =
        () -> {
          long statementCount = metrics.getStatementCount();
          if (statementCount > sizer.previousStatementCount) {
            if (sizer.sharedBufferBytes == 0) {
              String sql = "SELECT pg_size_bytes(current_setting('shared_buffers'))";
              sizer.sharedBufferBytes =
                  runtime.withConnection(
                      connection -> Queries.queryValue(connection, Long.class, sql));
            }
            sizer.recordSample(runtime.withConnection(BlockReads::queryStatistics), statementCount);
          }
        };
    runtime.startThread("batch-sizer", new PeriodicTask(SAMPLE_INTERVAL, sampleShard));
    runtime.putService(BatchSizer.class, sizer);
    metrics.addGauge("disk.bound", () -> sizer.isDiskBound ? 1 : 0);
    return sizer;
  }

  /** Tests, on any thread, whether most shards of {@code agent} are disk-bound. */
  public static boolean isHostDiskBound(AgentContext agent) {
    List<ShardRuntime> shards = agent.listShards();
    return 2
            * shards.stream()
                .filter(shard -> shard.getService(BatchSizer.class).isDiskBound)
                .count()
        > shards.size();
  }

  /** Whether a statement's reads from disk cost more than a batch of its own. */
  public boolean isDiskBound() {
    return isDiskBound;
  }

  /** Is known once the shard is disk-bound. */
  public long getSharedBufferBytes() {
    return sharedBufferBytes;
  }

  /** A disk-bound shard has the maximum, because its queues size their batches by their length. */
  public int getBatchSize() {
    return batchSize;
  }

  /** Returns how many batches of one queue may run at once, unless the shard is disk-bound. */
  public int getConcurrency() {
    return batchSize == MAX_BATCH_SIZE ? CACHED_CONCURRENCY : SMALL_BATCH_CONCURRENCY;
  }

  /** Both arguments are cumulative. */
  void recordSample(BlockReads reads, long statementCount) {
    double diskMillis = previousReads == null ? 0 : reads.computeDiskMillisSince(previousReads);
    double size = DISK_MILLIS_PER_BATCH * (statementCount - previousStatementCount) / diskMillis;
    boolean isDiskBoundSample =
        diskMillis >= MIN_DISK_MILLIS && size < (isDiskBound ? 2 * MIN_BATCH_SIZE : MIN_BATCH_SIZE);
    // A long statement reports all its reads when it ends, so one sample proves nothing.
    isDiskBound = isDiskBoundSample && hadDiskBoundSample;
    hadDiskBoundSample = isDiskBoundSample;
    batchSize =
        isDiskBound ? MAX_BATCH_SIZE : (int) Math.clamp(size, MIN_BATCH_SIZE, MAX_BATCH_SIZE);
    previousReads = reads;
    previousStatementCount = statementCount;
  }
}
