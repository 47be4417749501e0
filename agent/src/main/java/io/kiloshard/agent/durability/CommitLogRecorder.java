package io.kiloshard.agent.durability;

import io.kiloshard.agent.durability.CommitLogRecord.Entry;
import io.kiloshard.agent.runtime.ShardRuntime;
import java.util.concurrent.CompletableFuture;

/**
 * Flushes a shard's commits to the {@link CommitLog} before they are acknowledged. A standby does
 * not replace this record, because a controller can release it while a commit waits. Confined to
 * the event loop.
 */
final class CommitLogRecorder implements CommitRecorder {
  private static final long NO_VERSION = -1;

  private final ShardRuntime runtime;
  private final CommitCounter history;
  private final CommitLog log;
  private final MetadataSaves metadataSaves;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private long lastWriteVersion = NO_VERSION;
  private long recordedXidCount;

  CommitLogRecorder(
      ShardRuntime runtime, CommitCounter history, CommitLog log, MetadataSaves metadataSaves) {
    this.runtime = runtime;
    this.history = history;
    this.log = log;
    this.metadataSaves = metadataSaves;
  }

  @Override
  public CompletableFuture<Void> recordCommits() {
    if (history.getVersion() != lastWriteVersion) {
      int shardId = runtime.getShardId();
      RecentCommits recentCommits = history.getRecentCommits();
      var commits =
          new RecordedCommits(history.getValue(), recentCommits.listXids(recordedXidCount));
      lastWrite =
          log.appendEntry(new Entry(shardId, lastWriteVersion != NO_VERSION, commits))
              .thenCompose(_ -> metadataSaves.requireRecentCounter(shardId))
              .thenRunAsync(() -> {}, runtime.getEventLoop());
      lastWriteVersion = history.getVersion();
      recordedXidCount = recentCommits.countXids();
    }
    return lastWrite;
  }
}
