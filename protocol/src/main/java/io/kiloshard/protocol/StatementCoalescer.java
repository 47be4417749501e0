package io.kiloshard.protocol;

import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the autocommit statements for a backlogged agent in groups, which share their packets. They
 * would wait in its queue anyway, so the groups are as far apart as that queue is long. Any other
 * request may hold or release locks, and is sent at once, after the held ones. See
 * journal/many-proxies.md. Confined to the event loop.
 */
public final class StatementCoalescer {
  /** Pacing and flushes cause up to this much latency without a backlog. */
  public static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** One statement can be slow by itself, so the fastest of this many counts. */
  private static final int SAMPLE_COUNT = 4;

  private record HeldRequest(ShardRequest request, CompletableFuture<ShardReply> reply) {}

  private final EventExecutor loop;
  private final Function<ShardRequest, CompletableFuture<ShardReply>> sender;

  /** Bounded by the sessions' statements in progress. */
  private final List<HeldRequest> heldRequests = new ArrayList<>();

  private final long[] latenciesNanos = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private long intervalNanos;
  private boolean isAgentBusy;
  private int pendingCount;
  private long lastSendNanos;
  private @Nullable Future<?> timer;

  StatementCoalescer(
      EventExecutor loop, Function<ShardRequest, CompletableFuture<ShardReply>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Records whether the agent's host is short of CPU time, and serves many connections. */
  void setAgentBusy(boolean isBusy) {
    if (isBusy != isAgentBusy) {
      isAgentBusy = isBusy;
      Arrays.fill(latenciesNanos, 0);
      intervalNanos = 0;
    }
  }

  CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    if (!isAgentBusy || !isHoldable(request)) {
      sendHeldRequests();
      return sender.apply(request);
    }
    long remainingNanos = intervalNanos - (loop.ticker().nanoTime() - lastSendNanos);
    if (pendingCount == 0 || remainingNanos <= 0) {
      sendHeldRequests();
      return sendTimedRequest(request);
    }
    if (timer == null) {
      timer = loop.schedule(this::sendHeldRequests, remainingNanos, TimeUnit.NANOSECONDS);
    }
    var held = new HeldRequest(request, new CompletableFuture<>());
    heldRequests.add(held);
    return held.reply();
  }

  /** Commits can wait for a read with a scope, and a snapshot expires. */
  public static boolean isHoldable(ShardRequest request) {
    return request instanceof ShardRequest.Execute execute
        && execute.transaction() == null
        && execute.readScope() == null
        && execute.call().exchange() == null
        && (execute.call().statement().access() == Access.READ
            || execute.call().statement().access() == Access.BATCHED_WRITE);
  }

  private void sendHeldRequests() {
    if (timer == null) {
      return;
    }
    timer.cancel(false);
    timer = null;
    // On a closed connection, each reply is complete at once and calls this method again.
    List<HeldRequest> group = List.copyOf(heldRequests);
    heldRequests.clear();
    group.forEach(held -> sendTimedRequest(held.request()).thenAccept(held.reply()::complete));
  }

  private CompletableFuture<ShardReply> sendTimedRequest(ShardRequest request) {
    long sendNanos = loop.ticker().nanoTime();
    lastSendNanos = sendNanos;
    pendingCount++;
    return sender.apply(request).whenComplete((reply, _) -> recordReply(reply, sendNanos));
  }

  private void recordReply(ShardReply reply, long sendNanos) {
    pendingCount--;
    if (isAgentBusy && reply instanceof ShardReply.Completed) {
      long latencyNanos = loop.ticker().nanoTime() - sendNanos;
      sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
      latenciesNanos[sampleIndex] = latencyNanos;
      for (long sample : latenciesNanos) {
        latencyNanos = Math.min(latencyNanos, sample);
      }
      intervalNanos = Math.clamp(latencyNanos - TOLERATED_DELAY_NANOS, 0, MAX_INTERVAL_NANOS);
    }
    if (pendingCount == 0) {
      sendHeldRequests();
    }
  }
}
