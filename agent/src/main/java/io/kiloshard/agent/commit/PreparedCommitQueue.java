package io.kiloshard.agent.commit;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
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

  private final EventLoop loop;
  private @Nullable Future<?> timer;

  PreparedCommitQueue(EventLoop loop, Function<List<DecidedPart>, CompletableFuture<ShardReply>> groupSender) {
    this.loop = loop;
    this.groupSender = groupSender;
  }

  /** If the future fails, the caller must restart the shard's runtime. */
  CompletableFuture<ShardReply> commitPart(DecidedPart part, CompletableFuture<Void> demand, long delayNanos) {
    var commit = new QueuedCommit(part, new CompletableFuture<>());
    if (demand.isDone()) {
      sendGroup(List.of(commit));
      return commit.reply();
    }
    queue.add(commit);
    if ((runningCount == 0 && delayNanos == 0) || queue.size() == MAX_GROUP_SIZE) {
      sendQueue();
    } else if (delayNanos > 0) {
      if (timer == null) {
        timer = loop.schedule(this::sendQueue, delayNanos, TimeUnit.NANOSECONDS);
      }
      demand.thenRun(() -> { if (queue.contains(commit)) { sendQueue(); } });
    }
    return commit.reply();
  }

  private void sendQueue() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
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
              if (!queue.isEmpty() && timer == null) {
                sendQueue();
              }
              group.forEach(commit -> commit.reply().complete(reply));
            });
  }
}
