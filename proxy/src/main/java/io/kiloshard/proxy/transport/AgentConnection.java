package io.kiloshard.proxy.transport;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.protocol.ShardConnection;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop's connection to one event loop of an agent, opened on demand. */
final class AgentConnection {
  static final ShardReply UNREACHABLE = new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE);

  private static final Logger LOG = LoggerFactory.getLogger(AgentConnection.class);
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Connecting to a silent agent takes seconds to fail, and its shards may fail over meanwhile. */
  private static final long MAX_QUEUE_MILLIS = 250;

  private record QueuedRequest(ShardRequest request, CompletableFuture<ShardReply> reply) {}

  private final EventLoop loop;
  private final LoopAddress address;
  private final RpcSecurity security;
  private final ClusterClock clock;
  // Bounded by the sessions' requests in flight, and emptied when the connection attempt ends.
  private final ArrayDeque<QueuedRequest> queue = new ArrayDeque<>();
  private final Set<CompletableFuture<ShardReply>> abandonableReplies = new LinkedHashSet<>();
  private @Nullable ShardConnection requests;
  private @Nullable RpcConnection connection;
  private final SilenceDetector silence = new SilenceDetector(this::sendProbe);
  private AgentLoad load = new AgentLoad(this::sendProbe, this::recordReply);
  private boolean connecting;
  private long attemptStartNanos;
  private boolean hasConnectFailed;
  private long nextAttemptNanos = Environment.getNanos();

  AgentConnection(EventLoop loop, LoopAddress address, RpcSecurity security, ClusterClock clock) {
    this.clock = clock;
    this.loop = loop;
    this.address = address;
    this.security = security;
  }

  CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    if (requests != null && isOpen()) {
      CompletableFuture<ShardReply> reply = requests.sendRequest(request);
      // The wait for the end of a lease says nothing about the agent's load.
      return request instanceof ShardRequest.LeaseHistory lease && lease.awaitsEnd()
          ? reply
          : load.trackRequest(request, reply);
    }
    long nowNanos = Environment.getNanos();
    if (nowNanos - nextAttemptNanos < 0
        || (connecting
            && nowNanos - attemptStartNanos > TimeUnit.MILLISECONDS.toNanos(MAX_QUEUE_MILLIS))) {
      return CompletableFuture.completedFuture(UNREACHABLE);
    }
    if (queue.isEmpty()) {
      loop.schedule(this::rejectQueuedRequests, MAX_QUEUE_MILLIS, TimeUnit.MILLISECONDS);
    }
    var reply = new CompletableFuture<ShardReply>();
    queue.add(new QueuedRequest(request, reply));
    if (!connecting) {
      connecting = true;
      attemptStartNanos = nowNanos;
      RpcConnection.connect(loop, address, security)
          .whenCompleteAsync(this::finishConnecting, loop);
    }
    return reply;
  }

  /**
   * Makes {@code reply} a refusal if the agent turns silent first, so that the caller can ask
   * another shard. If it is silent already, the caller had no other.
   */
  @SuppressWarnings("CollectionUndefinedEquality") // A future is compared by identity.
  CompletableFuture<ShardReply> abandonOnSilence(CompletableFuture<ShardReply> reply) {
    CompletableFuture<ShardReply> result = reply.copy();
    if (!isSilent()) {
      abandonableReplies.add(result);
      result.whenComplete((_, _) -> abandonableReplies.remove(result));
    }
    return result;
  }

  boolean isOpen() {
    return connection != null && connection.isOpen();
  }

  /** Whether the agent has been silent for {@code timeoutMillis}, or cannot be connected to. */
  boolean isLost(long timeoutMillis) {
    return silence.getSilenceMillis() >= timeoutMillis || hasConnectFailed;
  }

  boolean isSilent() {
    return silence.isSilent();
  }

  /** Runs every {@link SilenceDetector#TICK_MILLIS}, until it returns false. */
  boolean checkSilence() {
    if (isSilent() && !isOpen() && !connecting) {
      sendProbe();
    }
    boolean needsTicks = silence.handleTick(load.hasPendingRequests() || connecting);
    if (isSilent()) {
      List.copyOf(abandonableReplies).forEach(reply -> reply.complete(UNREACHABLE));
    }
    return needsTicks;
  }

  /** Fails the requests in flight, whose outcomes are then unknown. */
  void close() {
    if (connection != null) {
      connection.close();
    }
  }

  /** Closing a connection completes its requests too. */
  private void recordReply() {
    if (isOpen()) {
      silence.recordReply();
    }
  }

  AgentLoad getLoad() {
    return load;
  }

  /** Returns for how long the agent had been silent when the connection closed, or else 0. */
  long getSilenceNanos() {
    return connection == null ? 0 : connection.getSilence().toNanos();
  }

  /** No shard has this ID, so the agent refuses the request without any work. */
  private CompletableFuture<?> sendProbe() {
    return sendRequest(new ShardRequest.GetTopology(-1, 0));
  }

  private void rejectQueuedRequests() {
    List<QueuedRequest> rejected = List.copyOf(queue);
    queue.clear();
    rejected.forEach(queued -> queued.reply().complete(UNREACHABLE));
  }

  private void finishConnecting(@Nullable RpcConnection opened, @Nullable Throwable failure) {
    if (failure != null && !hasConnectFailed) {
      LOG.warn("Agent connection failed: {}", failure.getMessage());
    }
    hasConnectFailed = failure != null;
    connecting = false;
    connection = opened;
    requests = opened == null ? null : new ShardConnection(opened, clock);
    load = new AgentLoad(this::sendProbe, this::recordReply);
    recordReply();
    nextAttemptNanos = Environment.getNanos() + RECONNECT_INTERVAL_NANOS;
    for (int remaining = queue.size(); remaining > 0; remaining--) {
      QueuedRequest queued = queue.remove();
      sendRequest(queued.request()).thenAccept(queued.reply()::complete);
    }
  }
}
