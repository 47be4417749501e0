package io.kiloshard.agent.cache;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/**
 * Runs the shared page cache of one shard loop, possibly on another event loop. There, neither a
 * busy listing delays the shards' statements, nor do those delay the acknowledgement of changes.
 * All methods and sinks run on the shard loop.
 */
public final class SharedPageLoop {
  /**
   * Pages arrive as tasks and leases on sockets, so a backlog of pages must not delay the reads.
   */
  private static final long TASK_QUANTUM_MILLIS = 2;

  private final AgentContext agent;
  private final EventLoop shardLoop;
  private final EventLoop cacheLoop;
  private final AgentNetwork network;
  private final SharedPageService service;

  /** Presents a proxy's connection to the cache loop. */
  private record Origin(SharedPageLoop owner, PageSource connection) implements PageOrigin {
    @Override
    public boolean ownsShard(int shardId) {
      return owner.agent.findShard(shardId) != null
          && owner.shardLoop.equals(owner.agent.getEventLoop(shardId));
    }

    @Override
    public boolean isDiskBound() {
      return connection.isDiskBound();
    }

    @Override
    public void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink) {
      runOnLoop(
          owner.shardLoop,
          () ->
              connection.dispatchRequest(
                  request, reply -> runOnLoop(owner.cacheLoop, () -> replySink.accept(reply))));
    }
  }

  public SharedPageLoop(
      AgentContext agent,
      EventLoop shardLoop,
      EventLoop cacheLoop,
      long maxCacheBytes,
      MeterRegistry registry) {
    this.agent = agent;
    this.shardLoop = shardLoop;
    this.cacheLoop = cacheLoop;
    network = new AgentNetwork(agent, cacheLoop);
    service =
        new SharedPageService(
            cacheLoop,
            maxCacheBytes,
            agent.getConfig().getInt(Setting.SHARED_PAGE_RELAY_RATE),
            registry,
            network);
  }

  public static EventLoopGroup createCacheLoops(int loopCount) {
    return Transport.createEventLoopGroup("page-cache", loopCount, TASK_QUANTUM_MILLIS);
  }

  /** Creates the shard loop's publisher, whose revocations use this cache's connections. */
  public ChangePublisher createPublisher(PageCache localCache, MeterRegistry registry) {
    return new ChangePublisher(
        shardLoop, localCache, registry, network, task -> runOnLoop(cacheLoop, task));
  }

  /** {@code replySink} also gets the newest timestamp that other agents have revealed. */
  public void readPage(
      PageSource connection,
      ShardRequest.ReadSharedPage request,
      ObjLongConsumer<ShardReply> replySink) {
    var origin = new Origin(this, connection);
    Consumer<ShardReply> cacheSink =
        reply -> {
          long timestamp = network.getRevealedTimestamp();
          runOnLoop(shardLoop, () -> replySink.accept(reply, timestamp));
        };
    runOnLoop(
        cacheLoop,
        request.cachingShardId() == request.shardId()
            ? () -> service.readPage(origin, request.page(), cacheSink)
            : () -> service.relayPage(origin, request.cachingShardId(), request.page(), cacheSink));
  }

  /** Cancels the reads from {@code connection} whose query ID passes {@code queryIdFilter}. */
  public void cancelReads(PageSource connection, LongPredicate queryIdFilter) {
    runOnLoop(cacheLoop, () -> service.cancelReads(new Origin(this, connection), queryIdFilter));
  }

  private static void runOnLoop(EventLoop loop, Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else if (!loop.isShuttingDown()) {
      loop.execute(task);
    }
  }
}
