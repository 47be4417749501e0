package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.WitnessTerm;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Revokes the leases of subscribers that acknowledge much later than the others, so that writes
 * stop waiting for them. See journal/slow-caching-agent.md. Confined to the event loop.
 */
final class LeaseRevoker {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With these steps, a tenth of the acknowledgements take longer than half of the timeout. */
  private static final double INCREASE_FACTOR = 1.09;

  private static final double DECREASE_FACTOR = 0.99;

  private final EventLoop loop;
  private final AgentConnector connector;
  private final Executor connectorLoop;
  private final List<Subscription> subscriptions;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private boolean isCheckScheduled;
  private long revocationCount;

  LeaseRevoker(
      EventLoop loop,
      AgentConnector connector,
      Executor connectorLoop,
      List<Subscription> subscriptions) {
    this.loop = loop;
    this.connector = connector;
    this.connectorLoop = connectorLoop;
    this.subscriptions = subscriptions;
  }

  /** Returns how long an acknowledgement may take. It grows when all subscribers are slow. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  long getRevocationCount() {
    return revocationCount;
  }

  void recordAcknowledgement(long elapsedNanos) {
    double factor = elapsedNanos > timeoutNanos / 2 ? INCREASE_FACTOR : DECREASE_FACTOR;
    timeoutNanos = Math.clamp((long) (timeoutNanos * factor), MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  /** Otherwise the first revocation would wait for handshakes. */
  void connectToWitnesses(WitnessTerm term) {
    connectorLoop.execute(() -> term.witnesses().forEach(connector::connect));
  }

  /** Must be called when a write begins to wait for a subscriber with witnesses. */
  void scheduleCheck() {
    scheduleCheck(timeoutNanos, /* mayPostpone= */ true);
  }

  /** Completes once a majority of the witnesses has accepted the revocation, if ever. */
  CompletableFuture<Void> revokeLeases(WitnessTerm term, long batchNumber) {
    var revocation = new WitnessTerm.Revocation(term.id(), term.subscriptionId(), batchNumber);
    var result = new CompletableFuture<Void>();
    var missingCount = new AtomicInteger(WitnessTerm.computeMajority(term.witnesses().size()));
    for (LoopAddress witness : term.witnesses()) {
      connectorLoop.execute(
          () ->
              connector
                  .connect(witness)
                  .thenCompose(connection -> connection.revokeLeases(revocation))
                  .thenAccept(
                      isAccepted -> {
                        if (isAccepted && missingCount.decrementAndGet() == 0) {
                          result.complete(null);
                        }
                      }));
    }
    return result.thenRunAsync(() -> revocationCount++, loop);
  }

  private void scheduleCheck(long delayNanos, boolean mayPostpone) {
    if (isCheckScheduled) {
      return;
    }
    isCheckScheduled = true;
    long dueNanos = loop.ticker().nanoTime() + delayNanos;
    loop.schedule(
        () -> {
          isCheckScheduled = false;
          if (mayPostpone && loop.ticker().nanoTime() - dueNanos > timeoutNanos) {
            // This agent has stalled, and the acknowledgements may be waiting in its sockets.
            scheduleCheck(timeoutNanos, /* mayPostpone= */ false);
          } else {
            revokeOverdueLeases();
          }
        },
        delayNanos,
        TimeUnit.NANOSECONDS);
  }

  private void revokeOverdueLeases() {
    long delayNanos = Long.MAX_VALUE;
    for (Subscription subscription : subscriptions) {
      delayNanos = Math.min(delayNanos, subscription.revokeIfOverdue(timeoutNanos));
    }
    if (delayNanos != Long.MAX_VALUE) {
      scheduleCheck(Math.min(delayNanos, timeoutNanos), /* mayPostpone= */ true);
    }
  }
}
