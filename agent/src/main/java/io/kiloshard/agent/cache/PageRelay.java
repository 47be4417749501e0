package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReadSharedPage;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Forwards pages to the agent of a busy listing in groups. Hundreds of proxies would cost that
 * agent two packets for each page, and a group shares them. That agent still reads each page after
 * its arrival, so no rule of the cache changes. See journal/page-cache-at-full-size.md. Confined to
 * the event loop.
 */
final class PageRelay {
  /** The least time between two groups. */
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final ShardReply UNAVAILABLE =
      new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE);

  private record QueuedPage(ReadSharedPage request, Consumer<ShardReply> replySink) {}

  private final EventLoop loop;
  private final SubscriberNetwork network;
  private List<QueuedPage> queue = new ArrayList<>();
  private long nextGroupNanos;
  private long pageCount;

  PageRelay(EventLoop loop, SubscriberNetwork network) {
    this.loop = loop;
    this.network = network;
    nextGroupNanos = loop.ticker().nanoTime();
  }

  long getPageCount() {
    return pageCount;
  }

  void forwardPage(ReadSharedPage request, Consumer<ShardReply> replySink) {
    if (queue.isEmpty()) {
      loop.schedule(
          this::sendGroup, nextGroupNanos - loop.ticker().nanoTime(), TimeUnit.NANOSECONDS);
    }
    queue.add(new QueuedPage(request, replySink));
    pageCount++;
  }

  private void sendGroup() {
    List<QueuedPage> pages = queue;
    queue = new ArrayList<>();
    nextGroupNanos = loop.ticker().nanoTime() + INTERVAL_NANOS;
    for (QueuedPage page : pages) {
      LoopAddress agent = network.findPrimaryAgent(page.request().shardId());
      if (agent == null) {
        page.replySink().accept(UNAVAILABLE);
      } else {
        network
            .connect(agent)
            .thenCompose(connection -> connection.sendRequest(page.request()))
            .exceptionally(_ -> UNAVAILABLE)
            .thenAccept(page.replySink());
      }
    }
  }
}
