package io.kiloshard.agent.durability;

import java.util.concurrent.CompletableFuture;

/** Records a shard's commits outside its disk, before they are acknowledged. */
public interface CommitRecorder {
  /** Completes on the event loop once every commit counted so far is recorded, and never fails. */
  CompletableFuture<Void> recordCommits();
}
