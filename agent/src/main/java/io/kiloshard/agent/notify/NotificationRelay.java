package io.kiloshard.agent.notify;

import io.kiloshard.core.notify.ChannelRouter;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.notify.RelayCalls;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Orders the events of all proxies, and queues them for the proxies that listen to their channels.
 * Its state is in memory only. Calls drive its timeouts, so it is idle without them. Thread-safe.
 */
final class NotificationRelay {
  static final Duration INTENT_TIMEOUT = Duration.ofSeconds(10);
  static final Duration SUBSCRIPTION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);

  /** {@code offset} is the relay's {@link #totalBytes} before the event. */
  private record QueuedEvent(NotifyEvent event, long offset) {}

  private record OpenIntent(NotifyEvent event, long startNanos) {}

  private static final class Subscription {
    final Set<String> channels = new HashSet<>();
    final ArrayDeque<QueuedEvent> queue = new ArrayDeque<>();
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    long confirmedCount;
    long polledNanos;
  }

  private final LongSupplier nanoClock;
  private final ChannelRouter<Subscription> router = new ChannelRouter<>();
  private final Map<UUID, Subscription> subscriptions = new HashMap<>();
  private final Map<UUID, Long> sequenceNumbersBySender = new HashMap<>();
  private final LinkedHashMap<UUID, OpenIntent> openIntents = new LinkedHashMap<>();
  private long totalBytes;
  private long sweptNanos;

  NotificationRelay(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    sweptNanos = nanoClock.getAsLong();
  }

  synchronized void applyOperations(UUID senderId, List<RelayCalls.Operation> operations) {
    for (RelayCalls.Operation operation : operations) {
      if (operation.sequenceNumber() > sequenceNumbersBySender.getOrDefault(senderId, 0L)) {
        sequenceNumbersBySender.put(senderId, operation.sequenceNumber());
        if (operation.event() != null) {
          publishEvent(operation.event());
        } else if (operation.change() != null) {
          changeSubscription(operation.change());
        }
      }
    }
    applyTimeouts();
  }

  /** Completes when {@link #readPage} has something to report. */
  synchronized CompletableFuture<Void> awaitEvents(UUID subscriptionId, long receivedCount) {
    Subscription subscription = subscriptions.get(subscriptionId);
    if (subscription == null || !confirmEvents(subscription, receivedCount)) {
      return CompletableFuture.allOf();
    }
    subscription.arrival = new CompletableFuture<>();
    return subscription.queue.isEmpty() ? subscription.arrival : CompletableFuture.allOf();
  }

  /** Returns the events after the first {@code receivedCount}. They stay until confirmed. */
  synchronized RelayCalls.Page readPage(UUID subscriptionId, long receivedCount) {
    applyTimeouts();
    Subscription subscription = subscriptions.get(subscriptionId);
    if (subscription == null || !confirmEvents(subscription, receivedCount)) {
      return new RelayCalls.Page(true, List.of());
    }
    var events = new ArrayList<NotifyEvent>();
    long pageBytes = 0;
    for (QueuedEvent queued : subscription.queue) {
      events.add(queued.event());
      pageBytes += queued.event().estimateBytes();
      if (pageBytes > RelayCalls.BATCH_BYTES) {
        break;
      }
    }
    return new RelayCalls.Page(false, events);
  }

  /** Returns false for a poll that a later one has overtaken, whose reply nobody awaits. */
  private boolean confirmEvents(Subscription subscription, long receivedCount) {
    subscription.polledNanos = nanoClock.getAsLong();
    while (subscription.confirmedCount < receivedCount) {
      subscription.queue.removeFirst();
      subscription.confirmedCount++;
    }
    return subscription.confirmedCount == receivedCount;
  }

  private void publishEvent(NotifyEvent event) {
    if (event.kind() == NotifyEvent.Kind.INTENT) {
      openIntents.put(event.transactionId(), new OpenIntent(event, nanoClock.getAsLong()));
    } else {
      openIntents.remove(event.transactionId());
    }
    router
        .routeEvent(event)
        .forEach(
            (subscription, part) -> {
              subscription.queue.add(new QueuedEvent(part, totalBytes));
              subscription.arrival.complete(null);
            });
    totalBytes += event.estimateBytes();
  }

  /** Only CREATE starts a subscription, so that the poll of one from another relay fails. */
  private void changeSubscription(RelayCalls.SubscriptionChange change) {
    Subscription subscription = subscriptions.get(change.subscriptionId());
    if (change.action() == RelayCalls.Action.CREATE) {
      subscription = new Subscription();
      subscription.polledNanos = nanoClock.getAsLong();
      subscriptions.put(change.subscriptionId(), subscription);
    } else if (subscription != null && change.action() == RelayCalls.Action.LISTEN) {
      subscription.channels.add(change.channel());
      router.addRecipient(change.channel(), subscription);
    } else if (subscription != null) {
      subscription.channels.remove(change.channel());
      router.removeRecipient(change.channel(), subscription);
    }
  }

  private void applyTimeouts() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sweptNanos < SWEEP_INTERVAL.toNanos()) {
      return;
    }
    sweptNanos = nowNanos;
    while (!openIntents.isEmpty()) {
      OpenIntent oldest = openIntents.firstEntry().getValue();
      if (nowNanos - oldest.startNanos() < INTENT_TIMEOUT.toNanos()) {
        break;
      }
      publishEvent(oldest.event().withoutPayloads(NotifyEvent.Kind.UNKNOWN));
    }
    subscriptions.values().removeIf(subscription -> dropIfStalled(subscription, nowNanos));
  }

  private boolean dropIfStalled(Subscription subscription, long nowNanos) {
    QueuedEvent oldest = subscription.queue.peekFirst();
    boolean isStalled =
        nowNanos - subscription.polledNanos > SUBSCRIPTION_TIMEOUT.toNanos()
            || (oldest != null && totalBytes - oldest.offset() > RelayCalls.MAX_LAG_BYTES);
    if (isStalled) {
      subscription.channels.forEach(channel -> router.removeRecipient(channel, subscription));
      subscription.queue.clear();
    }
    return isStalled;
  }
}
