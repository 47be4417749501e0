package io.kiloshard.agent.commit;

import io.kiloshard.agent.commit.CommitRecords.DecidedPart;
import io.kiloshard.core.shard.ShardReply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Groups the commits of prepared parts. Those that nobody waits for queue behind the running ones,
 * and then share one exchange and one decision row. Confined to the event loop.
 */
final class PreparedCommitQueue {
  /** The commits of one exchange flush in turn, so a longer queue starts another exchange. */
  private static final int MAX_GROUP_SIZE = 8;

  private record QueuedCommit(DecidedPart part, CompletableFuture<ShardReply> reply) {}

  private final Function<List<DecidedPart>, CompletableFuture<ShardReply>> groupSender;
  private final List<QueuedCommit> queue = new ArrayList<>();
  private int runningCount;

  PreparedCommitQueue(Function<List<DecidedPart>, CompletableFuture<ShardReply>> groupSender) {
    this.groupSender = groupSender;
  }

  /** If the future fails, the caller must restart the shard's runtime. */
  CompletableFuture<ShardReply> commitPart(DecidedPart part, boolean isAwaited) {
    var commit = new QueuedCommit(part, new CompletableFuture<>());
    if (isAwaited) {
      sendGroup(List.of(commit));
    } else {
      queue.add(commit);
      if (runningCount == 0 || queue.size() == MAX_GROUP_SIZE) {
        sendQueue();
      }
    }
    return commit.reply();
  }

  private void sendQueue() {
    List<QueuedCommit> group = List.copyOf(queue);
    queue.clear();
    sendGroup(group);
  }

  private void sendGroup(List<QueuedCommit> group) {
    runningCount++;
    groupSender
        .apply(group.stream().map(QueuedCommit::part).toList())
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                group.forEach(commit -> commit.reply().completeExceptionally(failure));
                return;
              }
              runningCount--;
              if (!queue.isEmpty()) {
                sendQueue();
              }
              group.forEach(commit -> commit.reply().complete(reply));
            });
  }
}
