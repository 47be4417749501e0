package io.kiloshard.agent.server;

import io.kiloshard.agent.cache.ChangePublisher;
import io.kiloshard.agent.cache.PageService;
import io.kiloshard.agent.cache.PageSource;
import io.kiloshard.agent.cache.SharedPageService;
import io.kiloshard.agent.cache.SubscriberConnection;
import io.kiloshard.agent.durability.CommitRecorder;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ReadLease;
import io.kiloshard.agent.runtime.ShardRuntime;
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
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of one connection to the executors of their shards. Its peer is a proxy, or
 * an agent that caches pages.
 */
final class ProxyConnection implements RpcHandler, PageSource {
  private static final ShardReply UNAVAILABLE = new NotExecuted(Reason.UNAVAILABLE);

  private final AgentContext agent;
  private final EventLoop loop;
  private final PageService pages;
  private final SharedPageService sharedPages;
  private final ChangePublisher publisher;
  private final RpcPeer peer;
  private final IntObjectHashMap<@Nullable ShardExecutor> executors = new IntObjectHashMap<>();
  private final ShardRequestCodec codec = new ShardRequestCodec();
  private @Nullable SubscriberConnection subscriber;

  ProxyConnection(
      AgentContext agent,
      EventLoop loop,
      PageService pages,
      SharedPageService sharedPages,
      ChangePublisher publisher,
      RpcPeer peer) {
    this.pages = pages;
    this.sharedPages = sharedPages;
    this.publisher = publisher;
    this.agent = agent;
    this.loop = loop;
    this.peer = peer;
  }

  @Override
  public void handleRequest(byte type, int requestId, ByteBuf payload) {
    boolean isLarge = type == FrameTypes.LARGE_REQUEST;
    if (type != FrameTypes.REQUEST && !isLarge) {
      if (subscriber == null) {
        subscriber = new SubscriberConnection(publisher, peer);
      }
      subscriber.handleRequest(type, requestId, payload);
      return;
    }
    BusyPoller.reportRequest(this);
    ShardRequest request = (isLarge ? new ShardRequestCodec() : codec).decodeRequest(payload);
    Consumer<ShardReply> replySink =
        reply ->
            peer.sendUnorderedReply(
                requestId, output -> ShardReplyCodec.encodeReply(output, reply));
    switch (request) {
      case ShardRequest.ReadPage read when !ownsShards(read.group()) ->
          replySink.accept(new ShardReply.PageDeclined(BucketSet.EMPTY));
      case ShardRequest.ReadPage read -> pages.readPage(this, read, replySink);
      case ShardRequest.ReadSharedPage read -> sharedPages.readPage(this, read.page(), replySink);
      case ShardRequest.Cancel cancel -> {
        sharedPages.cancelReads(this, queryId -> queryId == cancel.queryId());
        dispatchRequest(cancel, replySink);
      }
      default -> dispatchRequest(request, replySink);
    }
  }

  @Override
  public boolean canServeReads(
      int shardId, BucketSet buckets, long catalogVersion, long commitCounter) {
    ShardExecutor executor = findExecutor(shardId);
    return executor != null && executor.canServeReads(buckets, catalogVersion, commitCounter);
  }

  @Override
  public void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink) {
    ShardExecutor executor = findExecutor(request.shardId());
    if (executor == null) {
      replySink.accept(UNAVAILABLE);
    } else if (loop.equals(executor.getRuntime().getEventLoop())) {
      runRequest(executor, request, replySink);
    } else {
      // The peer has another value of agent_event_loops, as during a rolling change.
      executor
          .getRuntime()
          .getEventLoop()
          .execute(
              () ->
                  runRequest(
                      executor, request, reply -> loop.execute(() -> replySink.accept(reply))));
    }
  }

  @Override
  public boolean ownsShard(int shardId) {
    return findExecutor(shardId) != null && loop.equals(agent.getEventLoop(shardId));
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
  private void runRequest(
      ShardExecutor executor, ShardRequest request, Consumer<ShardReply> replySink) {
    if (!executor.getRuntime().isOpen()
        || !(executor.admitsRequest(request) || continuesSnapshot(executor, request))) {
      replySink.accept(UNAVAILABLE);
      return;
    }
    ShardReply refusal = executor.stallDetector.findRefusal(request);
    if (refusal != null) {
      replySink.accept(refusal);
    } else if (!executor.getResources().requests().admitsBulkRequests()
        && ShardConnection.getInputBytes(request) >= ShardConnection.BULK_REQUEST_BYTES) {
      replySink.accept(
          new ShardReply.Failed(
              executor.getResources().createOverloadError("has too many large statements")));
    } else {
      executor.handleRequest(
          this,
          request,
          reply -> sendOnceRecorded(executor.getRuntime(), replySink, request, reply));
    }
  }

  /** A drain waits for the transactions whose snapshot the shard holds, so they must get to end. */
  private static boolean continuesSnapshot(ShardExecutor executor, ShardRequest request) {
    return request instanceof Execute execute
        && execute.transaction() != null
        && executor.acceptsNewWork()
        && executor.getResources().isolation().hasCut(execute.transaction().cutId());
  }

  /** Holds the acknowledgement of a commit until the agent's disk is a witness of it. */
  private void sendOnceRecorded(
      ShardRuntime runtime,
      Consumer<ShardReply> replySink,
      ShardRequest request,
      ShardReply reply) {
    boolean isPrepare =
        request instanceof ShardRequest.End end && end.step() == ShardRequest.Step.PREPARE;
    if (!isPrepare
        && reply instanceof ShardReply.Completed completed
        && completed.commitCounter() != 0) {
      runtime
          .getService(CommitRecorder.class)
          .recordCommits()
          .thenRun(() -> sendUnderLease(runtime.getLease(), replySink, request, reply));
    } else {
      sendUnderLease(runtime.getLease(), replySink, request, reply);
    }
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
      ReadLease lease, Consumer<ShardReply> replySink, ShardRequest request, ShardReply reply) {
    if (lease.isValid() || reply instanceof NotExecuted) {
      replySink.accept(reply);
    } else {
      lease
          .awaitValidity()
          .whenComplete(
              (_, failure) ->
                  replySink.accept(
                      failure == null
                          ? reply
                          : createUnconfirmedReply(request, SqlException.from(failure))));
    }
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
