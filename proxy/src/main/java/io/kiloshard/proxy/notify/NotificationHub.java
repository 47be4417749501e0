package io.kiloshard.proxy.notify;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.notify.ChannelRouter;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.notify.RelayCalls;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.proxy.transport.ClusterView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's one subscription at the relay, which all its listeners share. It exists only while
 * there are listeners. Thread-safe.
 */
public final class NotificationHub implements AutoCloseable {
  private static final long LAG_CHECK_INTERVAL_BYTES = RelayCalls.MAX_LAG_BYTES / 8;

  private static final class Subscription {
    final UUID id = RelayConnection.createId();
    final ChannelRouter<Inbox> router = new ChannelRouter<>();
    final Map<String, CompletableFuture<Void>> confirmationsByChannel = new HashMap<>();
  }

  private final RelayConnection relay;
  private @Nullable Subscription current;
  private long totalBytes;

  public NotificationHub(ClusterView view, ControlClient client) {
    relay = new RelayConnection(view, client);
  }

  @Override
  public synchronized void close() {
    relay.close();
    current = null;
  }

  CompletableFuture<Void> publishEvent(NotifyEvent event) {
    return relay.publishEvent(event);
  }

  /** Completes once the relay forwards all later events of {@code channels}. */
  synchronized CompletableFuture<Void> addChannels(Inbox inbox, Collection<String> channels) {
    Subscription subscription = current == null ? startSubscription() : current;
    var confirmations = new ArrayList<CompletableFuture<Void>>();
    for (String channel : channels) {
      if (subscription.router.addRecipient(channel, inbox)) {
        subscription.confirmationsByChannel.put(
            channel, submitChange(subscription, RelayCalls.Action.LISTEN, channel));
      }
      confirmations.add(subscription.confirmationsByChannel.get(channel));
    }
    return CompletableFuture.allOf(confirmations.toArray(CompletableFuture[]::new));
  }

  synchronized void removeChannels(Inbox inbox, Collection<String> channels) {
    for (String channel : channels) {
      if (current != null && current.router.removeRecipient(channel, inbox)) {
        current.confirmationsByChannel.remove(channel);
        submitChange(current, RelayCalls.Action.UNLISTEN, channel);
      }
    }
  }

  private Subscription startSubscription() {
    var subscription = new Subscription();
    current = subscription;
    submitChange(subscription, RelayCalls.Action.CREATE, "")
        .thenRun(
            () -> Environment.startBlockingTask("notify-poll", () -> pollEvents(subscription)));
    return subscription;
  }

  private CompletableFuture<Void> submitChange(
      Subscription subscription, RelayCalls.Action action, String channel) {
    return relay
        .changeSubscription(action, subscription.id, channel)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                failSubscription(subscription, "The notification relay is unavailable.");
              }
            });
  }

  /** The relay keeps each event until the next poll, so a failed poll loses nothing. */
  private void pollEvents(Subscription subscription) {
    long receivedCount = 0;
    long answeredNanos = Environment.getNanos();
    while (retainSubscription(subscription)) {
      try {
        RelayCalls.Page page = relay.pollEvents(subscription.id, receivedCount);
        if (page.isLost()) {
          failSubscription(
              subscription, "The notification relay has restarted, or has dropped this proxy.");
        } else {
          answeredNanos = Environment.getNanos();
          receivedCount += page.events().size();
          dispatchEvents(subscription, page.events());
        }
      } catch (RuntimeException e) {
        if (Environment.getNanos() - answeredNanos > RelayConnection.TIMEOUT.toNanos()) {
          failSubscription(
              subscription, "The notification relay is unavailable: " + e.getMessage() + ".");
        }
        Environment.sleepNanos(RelayConnection.RETRY_DELAY.toNanos());
      }
    }
  }

  /** Ends a subscription without channels, and returns whether {@code subscription} continues. */
  private synchronized boolean retainSubscription(Subscription subscription) {
    if (subscription.equals(current) && subscription.confirmationsByChannel.isEmpty()) {
      current = null;
    }
    return subscription.equals(current);
  }

  private synchronized void failSubscription(Subscription subscription, String detail) {
    if (subscription.equals(current)) {
      current = null;
      subscription.router.listRecipients().forEach(inbox -> inbox.postFailure(detail));
    }
  }

  private synchronized void dispatchEvents(Subscription subscription, List<NotifyEvent> events) {
    if (!subscription.equals(current)) {
      return;
    }
    long startOffset = totalBytes;
    var parts = new HashMap<Inbox, List<NotifyEvent>>();
    for (NotifyEvent event : events) {
      totalBytes += event.estimateBytes();
      subscription
          .router
          .routeEvent(event)
          .forEach((inbox, part) -> parts.computeIfAbsent(inbox, _ -> new ArrayList<>()).add(part));
    }
    parts.forEach((inbox, part) -> inbox.postEvents(part, startOffset));
    if (startOffset / LAG_CHECK_INTERVAL_BYTES != totalBytes / LAG_CHECK_INTERVAL_BYTES) {
      subscription.router.listRecipients().forEach(inbox -> inbox.postLagCheck(totalBytes));
    }
  }
}
