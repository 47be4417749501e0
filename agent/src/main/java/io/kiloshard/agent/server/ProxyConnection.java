package io.kiloshard.agent.server;

import io.kiloshard.agent.cache.ChangePublisher;
import io.kiloshard.agent.cache.PageService;
import io.kiloshard.agent.cache.PageSource;
import io.kiloshard.agent.cache.SharedPageLoop;
import io.kiloshard.agent.cache.SubscriberConnection;
import io.kiloshard.agent.exchange.ShardExchanges;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.BatchSizer;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ReadLease;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.agent.waits.WaitStatistics;
import io.kiloshard.core.clock.AgentClock;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.BusyPoller;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.RpcHandler;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.protocol.FrameTypes;
import io.kiloshard.protocol.ShardConnection;
import io.kiloshard.protocol.ShardReplyCodec;
import io.kiloshard.protocol.ShardRequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of one connection to the executors of their shards. Its peer is a proxy, or
 * an agent that caches pages.
 */
final class ProxyConnection implements RpcHandler, PageSource {
  private static final ShardReply UNAVAILABLE = new NotExecuted(Reason.UNAVAILABLE);

  @FunctionalInterface
  private interface ReplySink {
    /** {@code revealedTimestamp} is that of the newest commit that {@code reply} can show. */
    void sendReply(ShardReply reply, long revealedTimestamp);
  }

  private final AgentContext agent;
  private final AgentClock clock;
  private final OrderedDelays admissions;
  private final EventLoop loop;
  private final PageService pages;
  private final SharedPageLoop sharedPages;
  private final ChangePublisher publisher;
  private final BatchPacer pacer;
  private final ReplyDelays replyDelays;
  private final Runnable senderCounter;
  private final RpcPeer peer;
  private final IntObjectHashMap<@Nullable ShardExecutor> executors = new IntObjectHashMap<>();
  private final ShardRequestCodec codec = new ShardRequestCodec();
  private @Nullable SubscriberConnection subscriber;

  ProxyConnection(
      AgentContext agent,
      EventLoop loop,
      PageService pages,
      SharedPageLoop sharedPages,
      ChangePublisher publisher,
      BatchPacer pacer,
      RpcPeer peer) {
    this.pacer = pacer;
    replyDelays =
        new ReplyDelays(pacer::needsCoalescing, Environment::getNanos, agent.getMeterRegistry());
    senderCounter = pacer.createSenderCounter();
    this.pages = pages;
    this.sharedPages = sharedPages;
    this.publisher = publisher;
    this.agent = agent;
    this.loop = loop;
    this.peer = peer;
    clock = agent.getClock(loop);
    admissions = new OrderedDelays(loop);
  }

  @Override
  public void handleRequest(byte type, int requestId, ByteBuf payload) {
    switch (type) {
      case FrameTypes.PROXY_REQUEST -> receiveProxyRequest(codec, requestId, payload);
      case FrameTypes.READ_EXCHANGE -> ShardExchanges.serveRead(agent, peer, requestId, payload);
      case FrameTypes.LARGE_REQUEST ->
          receiveProxyRequest(new ShardRequestCodec(), requestId, payload);
      case FrameTypes.REQUEST ->
          startRequest(
              codec.decodeRequest(payload),
              ClusterClock.UNKNOWN,
              (reply, revealedTimestamp) ->
                  peer.sendUnorderedReply(
                      requestId,
                      output ->
                          ShardReplyCodec.encodeReply(output.writeLong(revealedTimestamp), reply)));
      default -> {
        if (subscriber == null) {
          subscriber = new SubscriberConnection(publisher, this::findNewestTimestamp, peer);
        }
        subscriber.handleRequest(type, requestId, payload);
      }
    }
  }

  private void receiveProxyRequest(ShardRequestCodec decoder, int requestId, ByteBuf payload) {
    senderCounter.run();
    long proxyTime = payload.readLong();
    ShardRequest request = decoder.decodeRequest(payload);
    LongSupplier replyDelay = replyDelays.startRequest(request);
    ReplySink replySink =
        (reply, revealedTimestamp) ->
            peer.sendUnorderedReply(
                requestId,
                replyDelay.getAsLong(),
                output -> {
                  output.writeBoolean(pacer.needsCoalescing());
                  clock.computeReplyWait(revealedTimestamp).writeTo(output);
                  ShardReplyCodec.encodeReply(output, reply);
                });
    admissions.runInOrder(
        clock.computeAdmissionDelayNanos(proxyTime),
        () -> startRequest(request, proxyTime, replySink));
  }

  private void startRequest(ShardRequest request, long proxyTime, ReplySink replySink) {
    BusyPoller.reportRequest(this);
    switch (request) {
      case ShardRequest.ReadPage read when !ownsShards(read.group()) ->
          replySink.sendReply(new ShardReply.PageDeclined(BucketSet.EMPTY), 0);
      case ShardRequest.ReadPage read ->
          pages.readPage(
              this, read, reply -> replySink.sendReply(reply, findNewestTimestamp(read.group())));
      case ShardRequest.ReadSharedPage read ->
          sharedPages.readPage(
              this,
              read,
              (reply, timestamp) ->
                  replySink.sendReply(reply, Math.max(timestamp, clock.getCachedTimestamp())));
      case ShardRequest.Cancel cancel -> {
        sharedPages.cancelReads(this, queryId -> queryId == cancel.queryId());
        routeRequest(cancel, proxyTime, replySink);
      }
      default -> routeRequest(request, proxyTime, replySink);
    }
  }

  private long findNewestTimestamp(ShardGroup group) {
    long timestamp = clock.getCachedTimestamp();
    for (var assignment : group.getAssignments()) {
      timestamp = Math.max(timestamp, findNewestTimestamp(assignment.shardId(), BucketSet.ALL));
    }
    return timestamp;
  }

  private long findNewestTimestamp(int shardId, BucketSet buckets) {
    ShardExecutor executor = findExecutor(shardId);
    return executor == null ? 0 : getClock(executor).getNewestTimestamp(buckets);
  }

  private static ShardClock getClock(ShardExecutor executor) {
    return executor.getResources().isolation().getClock();
  }

  @Override
  public boolean canServeReads(
      int shardId, BucketSet buckets, long catalogVersion, long commitCounter) {
    ShardExecutor executor = findExecutor(shardId);
    return executor != null && executor.canServeReads(buckets, catalogVersion, commitCounter);
  }

  @Override
  public void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink) {
    routeRequest(
        request,
        ClusterClock.UNKNOWN,
        (reply, revealedTimestamp) -> {
          clock.observeCachedTimestamp(revealedTimestamp);
          replySink.accept(reply);
        });
  }

  private void routeRequest(ShardRequest request, long proxyTime, ReplySink replySink) {
    ShardExecutor executor = findExecutor(request.shardId());
    if (executor == null) {
      replySink.sendReply(UNAVAILABLE, 0);
      return;
    }
    EventLoop shardLoop = executor.getRuntime().getEventLoop();
    if (loop.equals(shardLoop)) {
      clock.admitProxyTime(proxyTime);
      runRequest(executor, request, replySink);
    } else {
      // The peer has another value of agent_event_loops, as during a rolling change.
      shardLoop.execute(
          () -> {
            agent.getClock(shardLoop).admitProxyTime(proxyTime);
            runRequest(
                executor,
                request,
                (reply, timestamp) -> loop.execute(() -> replySink.sendReply(reply, timestamp)));
          });
    }
  }

  @Override
  public TimeInterval readClusterTime() {
    return clock.readTime();
  }

  private boolean ownsShards(ShardGroup group) {
    for (var assignment : group.getAssignments()) {
      if (!loop.equals(agent.getEventLoop(assignment.shardId()))) {
        return false;
      }
    }
    return true;
  }

  /** Runs on the event loop of {@code executor}. */
  private void runRequest(ShardExecutor executor, ShardRequest request, ReplySink replySink) {
    if (!executor.getRuntime().isOpen()
        || !(executor.admitsRequest(request) || continuesSnapshot(executor, request))) {
      replySink.sendReply(UNAVAILABLE, 0);
      return;
    }
    ShardReply refusal = executor.stallDetector.findRefusal(request);
    if (refusal != null) {
      replySink.sendReply(refusal, 0);
    } else if (!executor.getResources().requests().admitsBulkRequests()
        && ShardConnection.getInputBytes(request) >= ShardConnection.BULK_REQUEST_BYTES) {
      replySink.sendReply(
          new ShardReply.Failed(
              executor.getResources().createOverloadError("has too many large statements")),
          0);
    } else {
      executor.handleRequest(
          this,
          request,
          reply -> {
            long timestamp =
                RevealedCommits.findNewestTimestamp(getClock(executor), request, reply);
            sendUnderLease(executor, sent -> replySink.sendReply(sent, timestamp), request, reply);
          });
    }
  }

  /** A drain waits for the transactions whose snapshot the shard holds, so they must get to end. */
  private static boolean continuesSnapshot(ShardExecutor executor, ShardRequest request) {
    return request instanceof Execute execute
        && execute.transaction() != null
        && executor.acceptsNewWork()
        && executor.getResources().isolation().getCuts().hasCut(execute.transaction().cutId());
  }

  @Override
  public boolean isDiskBound() {
    return BatchSizer.isHostDiskBound(agent);
  }

  @Override
  public void expediteBatches(int shardId) {
    ShardExecutor executor = findExecutor(shardId);
    if (executor != null) {
      executor.expediteBatches();
    }
  }

  /** A page asks for every shard's executor, so the registry's lookups are too slow. */
  private @Nullable ShardExecutor findExecutor(int shardId) {
    ShardExecutor executor = executors.get(shardId);
    if (executor == null || !executor.getRuntime().isOpen()) {
      ShardRuntime runtime = agent.findShard(shardId);
      executor = runtime == null ? null : runtime.getService(ShardExecutor.class);
      executors.put(shardId, executor);
    }
    return executor;
  }

  /** Holds {@code reply} while another node may have become the shard's primary. */
  private void sendUnderLease(
      ShardExecutor executor,
      Consumer<ShardReply> replySink,
      ShardRequest request,
      ShardReply reply) {
    ReadLease lease = executor.getRuntime().getLease();
    if (lease.isValid() || reply instanceof NotExecuted) {
      replySink.accept(reply);
    } else {
      getWaits(executor)
          .measureWait(WaitReason.READ_LEASE, lease.awaitValidity())
          .whenComplete(
              (_, failure) ->
                  replySink.accept(
                      failure == null
                          ? reply
                          : createUnconfirmedReply(request, SqlException.from(failure))));
    }
  }

  private static WaitStatistics getWaits(ShardExecutor executor) {
    return executor.getResources().requests().waits;
  }

  static ShardReply createUnconfirmedReply(ShardRequest request, SqlException cause) {
    boolean autocommit = request instanceof Execute execute && execute.transaction() == null;
    if (request instanceof Execute execute
            && autocommit
            && execute.call().statement().access() == Access.READ
        || request instanceof ShardRequest.Describe) {
      return UNAVAILABLE;
    }
    boolean mayHaveCommitted = autocommit || request instanceof ShardRequest.End;
    return new ShardReply.Failed(
        cause.withField(
            'C', mayHaveCommitted ? SqlState.OUTCOME_UNKNOWN : SqlState.SERIALIZATION_FAILURE));
  }

  @Override
  public void handleClose() {
    admissions.discardTasks();
    if (subscriber != null) {
      subscriber.handleClose();
    }
    sharedPages.cancelReads(this, _ -> true);
    for (ShardRuntime runtime : agent.listShards()) {
      runtime
          .getEventLoop()
          .execute(() -> runtime.getService(ShardExecutor.class).abortRequests(this));
    }
  }
}
