package io.kiloshard.proxy.notify;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.notify.RelayCalls;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.proxy.transport.ClusterView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a proxy's operations to the current relay, in order and in batches, until it confirms them.
 * The futures complete on any thread, and fail after {@link #TIMEOUT}. Thread-safe.
 */
final class RelayConnection {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Logger LOG = LoggerFactory.getLogger(RelayConnection.class);

  private record Submission(RelayCalls.Operation operation, CompletableFuture<Void> confirmation) {
    /** An outcome that listeners need outlasts its timeout. No commit adds one without a relay. */
    boolean isAbandoned() {
      NotifyEvent event = operation.event();
      return confirmation.isDone()
          && (event == null
              || event.kind() == NotifyEvent.Kind.INTENT
              || event.kind() == NotifyEvent.Kind.ABORT);
    }
  }

  private final ClusterView view;
  private final ControlClient client;
  private final UUID senderId = createId();
  private final ArrayDeque<Submission> queue = new ArrayDeque<>();
  private long sequenceNumber;
  private boolean isSending;
  private volatile boolean isClosed;

  RelayConnection(ClusterView view, ControlClient client) {
    this.view = view;
    this.client = client;
  }

  static UUID createId() {
    return new UUID(Environment.getRandom().nextLong(), Environment.getRandom().nextLong());
  }

  CompletableFuture<Void> publishEvent(NotifyEvent event) {
    return submitOperation(event, null);
  }

  CompletableFuture<Void> changeSubscription(RelayCalls.Action action, UUID id, String channel) {
    return submitOperation(null, new RelayCalls.SubscriptionChange(action, id, channel));
  }

  /** Blocks for one poll. */
  RelayCalls.Page pollEvents(UUID subscriptionId, long receivedCount) {
    return callRelay(
        RelayCalls.POLL_METHOD,
        shardId -> new RelayCalls.Poll(shardId, subscriptionId, receivedCount),
        RelayCalls.Page.class);
  }

  void close() {
    isClosed = true;
  }

  private synchronized CompletableFuture<Void> submitOperation(
      @Nullable NotifyEvent event, RelayCalls.@Nullable SubscriptionChange change) {
    var confirmation = new CompletableFuture<Void>();
    queue.add(
        new Submission(new RelayCalls.Operation(++sequenceNumber, event, change), confirmation));
    if (!isSending) {
      isSending = true;
      Environment.startBlockingTask("notify-submit", this::sendBatches);
    }
    return confirmation.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void sendBatches() {
    boolean hasFailed = false;
    while (!isClosed) {
      List<Submission> batch = takeBatch();
      if (batch.isEmpty()) {
        return;
      }
      List<RelayCalls.Operation> operations = batch.stream().map(Submission::operation).toList();
      try {
        callRelay(
            RelayCalls.SUBMIT_METHOD,
            shardId -> new RelayCalls.Submit(shardId, senderId, operations),
            Empty.class);
        hasFailed = false;
        batch.forEach(submission -> submission.confirmation().complete(null));
      } catch (RuntimeException e) {
        if (!hasFailed) {
          LOG.warn("Cannot reach the notification relay: {}", e.getMessage());
        }
        hasFailed = true;
        Environment.sleepNanos(RETRY_DELAY.toNanos());
        returnBatch(batch);
      }
    }
  }

  private synchronized List<Submission> takeBatch() {
    var batch = new ArrayList<Submission>();
    long batchBytes = 0;
    while (!queue.isEmpty() && batchBytes <= RelayCalls.BATCH_BYTES) {
      batch.add(queue.removeFirst());
      NotifyEvent event = batch.getLast().operation().event();
      batchBytes += event == null ? 0 : event.estimateBytes();
    }
    isSending = !batch.isEmpty();
    return batch;
  }

  private synchronized void returnBatch(List<Submission> batch) {
    batch.reversed().forEach(queue::addFirst);
    queue.removeIf(Submission::isAbandoned);
  }

  /** The catalog can still list a shard that the routing table has dropped. */
  private <R> R callRelay(String method, IntFunction<Object> requestFactory, Class<R> replyType) {
    ShardInfo shard =
        view.getCatalog().shardIds().stream()
            .map(view.getRouting()::findShard)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(() -> new SqlException(SqlState.UNAVAILABLE, "no member shard is known"));
    return client.call(
        shard.getPrimaryNode().agentAddress().toSocketAddress(),
        method,
        requestFactory.apply(shard.id()),
        replyType,
        CALL_TIMEOUT);
  }
}
