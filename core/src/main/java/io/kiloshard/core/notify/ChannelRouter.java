package io.kiloshard.core.notify;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Divides events among the recipients that listen to their channels. A recipient of an intent also
 * gets its outcome, even if it has stopped listening. Not thread-safe.
 */
public final class ChannelRouter<R> {
  private final Map<String, Set<R>> recipientsByChannel = new HashMap<>();
  private final Map<UUID, Set<R>> recipientsByIntent = new HashMap<>();

  /** Returns whether {@code channel} had no recipient before. */
  public boolean addRecipient(String channel, R recipient) {
    Set<R> recipients = recipientsByChannel.computeIfAbsent(channel, _ -> new HashSet<>());
    return recipients.add(recipient) && recipients.size() == 1;
  }

  /** Returns whether {@code recipient} was the last one of {@code channel}. */
  public boolean removeRecipient(String channel, R recipient) {
    Set<R> recipients = recipientsByChannel.get(channel);
    return recipients != null
        && recipients.remove(recipient)
        && recipients.isEmpty()
        && recipientsByChannel.remove(channel) != null;
  }

  public Set<R> listRecipients() {
    var recipients = new HashSet<R>();
    recipientsByChannel.values().forEach(recipients::addAll);
    return recipients;
  }

  /** Returns each recipient's part of {@code event}. */
  public Map<R, NotifyEvent> routeEvent(NotifyEvent event) {
    var parts = new HashMap<R, List<Notification>>();
    for (Notification notification : event.notifications()) {
      for (R recipient : recipientsByChannel.getOrDefault(notification.channel(), Set.of())) {
        parts.computeIfAbsent(recipient, _ -> new ArrayList<>(1)).add(notification);
      }
    }
    if (event.kind() == NotifyEvent.Kind.INTENT) {
      recipientsByIntent.put(event.transactionId(), Set.copyOf(parts.keySet()));
    } else {
      Set<R> waiting = recipientsByIntent.remove(event.transactionId());
      if (waiting != null) {
        waiting.forEach(recipient -> parts.putIfAbsent(recipient, List.of()));
      }
    }
    var events = new HashMap<R, NotifyEvent>();
    parts.forEach(
        (recipient, part) ->
            events.put(
                recipient,
                part.size() == event.notifications().size()
                    ? event
                    : new NotifyEvent(
                        event.kind(), event.transactionId(), event.processId(), part)));
    return events;
  }
}
