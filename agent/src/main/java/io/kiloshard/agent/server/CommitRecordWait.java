package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.durability.CommitRecorder;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reply to one request, if it acknowledges a commit, until the agent's disk is a witness
 * of that commit. Confined to the event loop.
 */
final class CommitRecordWait implements Consumer<ShardReply> {
  private final ShardResources shard;
  private final boolean isPrepare;
  private final Consumer<ShardReply> replySink;
  private @Nullable CompletableFuture<Void> recordFlush;

  CommitRecordWait(ShardResources shard, ShardRequest request, Consumer<ShardReply> replySink) {
    this.shard = shard;
    this.replySink = replySink;
    isPrepare = request instanceof ShardRequest.End end && end.step() == ShardRequest.Step.PREPARE;
  }

  /**
   * Returns a sink that starts the record before {@code earlierWait} gets the reply, so that both
   * waits overlap. {@code earlierWait} must pass the reply on to this object.
   */
  Consumer<ShardReply> overlapWith(Consumer<ShardReply> earlierWait) {
    return reply -> {
      var _ = startRecord(reply);
      earlierWait.accept(reply);
    };
  }

  @Override
  public void accept(ShardReply reply) {
    CompletableFuture<Void> flush = startRecord(reply);
    if (flush == null) {
      replySink.accept(reply);
    } else {
      shard
          .requests()
          .waits
          .measureWait(WaitReason.COMMIT_RECORD, flush)
          .thenRun(() -> replySink.accept(reply));
    }
  }

  /** Returns null unless {@code reply} acknowledges a commit. */
  private @Nullable CompletableFuture<Void> startRecord(ShardReply reply) {
    if (isPrepare
        || !(reply instanceof ShardReply.Completed completed)
        || completed.commitCounter() == 0) {
      return null;
    }
    if (recordFlush == null) {
      recordFlush = shard.runtime().getService(CommitRecorder.class).recordCommits();
    }
    return recordFlush;
  }
}
