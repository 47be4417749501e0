package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.ShardRuntime;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Flushes a shard's commits to its {@link CommitRecordFile} before they are acknowledged, in
 * groups. A standby does not replace this record, because a controller can release it while a
 * commit waits. Confined to the event loop.
 */
public final class CommitRecorder {
  /** A flush would block the carrier of a virtual thread. */
  private static final Executor WRITERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("commit-recorder").daemon().factory());

  private final ShardRuntime runtime;
  private final CommitCounter history;
  private final CommitRecordFile file;
  private final MetadataSaves metadataSaves;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private long lastWriteVersion = -1;
  private @Nullable CompletableFuture<Void> queuedWrite;

  CommitRecorder(
      ShardRuntime runtime,
      CommitCounter history,
      CommitRecordFile file,
      MetadataSaves metadataSaves) {
    this.runtime = runtime;
    this.history = history;
    this.file = file;
    this.metadataSaves = metadataSaves;
  }

  /** Completes on the event loop once every commit counted so far is recorded, and never fails. */
  public CompletableFuture<Void> recordCommits() {
    if (queuedWrite != null) {
      return queuedWrite;
    }
    if (history.getVersion() == lastWriteVersion) {
      return lastWrite;
    }
    var write = new CompletableFuture<Void>();
    if (lastWrite.isDone()) {
      startWrite(write);
    } else {
      queuedWrite = write;
    }
    return write;
  }

  private void startWrite(CompletableFuture<Void> write) {
    lastWrite = write;
    lastWriteVersion = history.getVersion();
    WRITERS.execute(
        () -> {
          try {
            file.saveCommits(history);
            metadataSaves.awaitRecentCounter(runtime.getShardId());
          } finally {
            runtime.getEventLoop().execute(() -> finishWrite(write));
          }
        });
  }

  private void finishWrite(CompletableFuture<Void> write) {
    CompletableFuture<Void> next = queuedWrite;
    if (next != null) {
      queuedWrite = null;
      startWrite(next);
    }
    write.complete(null);
  }
}
