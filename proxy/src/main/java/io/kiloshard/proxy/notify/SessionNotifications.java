package io.kiloshard.proxy.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.notify.Notification;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's channels, and the LISTEN, UNLISTEN and NOTIFY commands of its open transaction. It is
 * confined to the session's event loop.
 */
public final class SessionNotifications {
  private static final int MAX_CHANNEL_BYTES = 63;
  private static final int MAX_PAYLOAD_BYTES = 7999;
  private static final int MAX_CHANNEL_COUNT = 100_000;
  private static final long MAX_TRANSACTION_BYTES = 16 << 20;

  /** The state to which a savepoint returns. */
  public record Mark(int changeCount, int notificationCount) {}

  /** What a trigger has queued on a shard, in the transaction's statement with that number. */
  public record TriggerNotification(int statementNumber, Notification notification) {}

  /** A null channel means all. */
  private record ChannelChange(boolean isListen, @Nullable String channel) {}

  private final NotificationHub hub;
  private final Executor eventLoop;
  private final NotificationClient client;
  private final List<ChannelChange> changes = new ArrayList<>(0);
  private final SequencedSet<Notification> notifications = new LinkedHashSet<>(0);
  private long notificationBytes;

  /** For each statement whose triggers can notify, how many {@link #notifications} precede it. */
  private final List<Integer> countsBeforeStatements = new ArrayList<>(0);

  private final Set<String> channels = new LinkedHashSet<>(0);
  private @Nullable Inbox inbox;
  private boolean isClosed;

  public SessionNotifications(NotificationHub hub, Executor eventLoop, NotificationClient client) {
    this.hub = hub;
    this.eventLoop = eventLoop;
    this.client = client;
  }

  public void addListen(String channel) {
    if (channels.size() + changes.size() >= MAX_CHANNEL_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can listen to at most " + MAX_CHANNEL_COUNT + " channels");
    }
    changes.add(new ChannelChange(true, channel));
  }

  /** A null {@code channel} means all. */
  public void addUnlisten(@Nullable String channel) {
    if (!channels.isEmpty() || !changes.isEmpty()) {
      changes.add(new ChannelChange(false, channel));
    }
  }

  public void addNotification(String channel, String payload) {
    if (channel.isEmpty()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "channel name cannot be empty");
    }
    if (channel.getBytes(UTF_8).length > MAX_CHANNEL_BYTES) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "channel name too long");
    }
    if (payload.getBytes(UTF_8).length > MAX_PAYLOAD_BYTES) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "payload string too long");
    }
    appendNotification(new Notification(channel, payload));
  }

  private void appendNotification(Notification notification) {
    if (notifications.add(notification)) {
      notificationBytes += notification.estimateBytes();
    }
    if (notificationBytes > MAX_TRANSACTION_BYTES) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the notifications of a transaction exceed %d MiB"
                  .formatted(MAX_TRANSACTION_BYTES >> 20))
          .withHint("Use smaller transactions, or one notification for many rows.");
    }
  }

  /** Returns the committed channels, in the order of their LISTEN commands. */
  public List<String> listChannels() {
    return List.copyOf(channels);
  }

  public boolean hasUncommittedCommands() {
    return !changes.isEmpty() || !notifications.isEmpty() || hasTriggerStatement();
  }

  public boolean hasTriggerStatement() {
    return !countsBeforeStatements.isEmpty();
  }

  /** Numbers a statement whose triggers can notify. The number stays in the session's settings. */
  public void startTriggerStatement() {
    countsBeforeStatements.add(notifications.size());
  }

  public SessionSettings extendSettings(SessionSettings settings) {
    return hasTriggerStatement()
        ? settings.withValues(
            Map.of(Notification.STATEMENT_SETTING, Integer.toString(countsBeforeStatements.size())))
        : settings;
  }

  /** Adds the shards' queues in the order of their statements. The commit must follow. */
  public void mergeTriggerNotifications(List<TriggerNotification> queued) {
    List<Notification> direct = List.copyOf(notifications);
    notifications.clear();
    notificationBytes = 0;
    int directIndex = 0;
    for (TriggerNotification entry :
        queued.stream()
            .sorted(Comparator.comparingInt(TriggerNotification::statementNumber))
            .toList()) {
      int precedingCount = countsBeforeStatements.get(entry.statementNumber() - 1);
      while (directIndex < Math.min(precedingCount, direct.size())) {
        appendNotification(direct.get(directIndex++));
      }
      appendNotification(entry.notification());
    }
    direct.subList(directIndex, direct.size()).forEach(this::appendNotification);
  }

  public void discardCommands() {
    if (hasUncommittedCommands()) {
      rollBackTo(new Mark(0, 0));
      countsBeforeStatements.clear();
    }
  }

  public Mark createMark() {
    return new Mark(changes.size(), notifications.size());
  }

  public void rollBackTo(Mark mark) {
    while (changes.size() > mark.changeCount()) {
      changes.removeLast();
    }
    while (notifications.size() > mark.notificationCount()) {
      notificationBytes -= notifications.removeLast().estimateBytes();
    }
  }

  /**
   * Runs {@code shardCommit} once the relay knows the new channels and the intent to notify, and
   * then applies the transaction's commands. Only a failure before or in that commit fails the
   * future.
   */
  public CompletableFuture<Void> commitCommands(Supplier<CompletableFuture<Void>> shardCommit) {
    checkOpen();
    var added = new LinkedHashSet<String>();
    var removed = new LinkedHashSet<String>();
    changes.forEach(change -> foldChange(change, added, removed));
    var event =
        new NotifyEvent(
            NotifyEvent.Kind.COMMIT,
            RelayConnection.createId(),
            client.getProcessId(),
            List.copyOf(notifications));
    discardCommands();
    return CompletableFuture.allOf(
            subscribeChannels(added), publishEvent(event.withoutPayloads(NotifyEvent.Kind.INTENT)))
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                throw new SqlException(
                        SqlState.UNAVAILABLE, "the notification relay is unavailable")
                    .withHint("The transaction was rolled back. Retry it later.");
              }
              // A closed session has rolled back, so that its commit would succeed without effect.
              checkOpen();
              return Futures.callSafely(shardCommit);
            },
            eventLoop)
        .thenCompose(commit -> commit)
        .whenComplete(
            (_, failure) -> {
              if (failure == null && !isClosed) {
                channels.addAll(added);
                unsubscribeChannels(removed);
              } else {
                unsubscribeChannels(added);
              }
              if (failure != null) {
                publishEvent(event.withoutPayloads(classifyFailure(failure)));
              }
            })
        .thenCompose(_ -> publishCommit(event));
  }

  /**
   * Passes queued notifications and their senders' process IDs to {@code writer}, while {@code
   * hasRoom} holds. Returns the error that must end the connection if the next one may be lost.
   */
  public @Nullable SqlException writeNotifications(
      BooleanSupplier hasRoom, ObjIntConsumer<Notification> writer) {
    return inbox == null ? null : inbox.writeNotifications(channels, hasRoom, writer);
  }

  public boolean isListening() {
    return inbox != null;
  }

  public void close() {
    isClosed = true;
    unsubscribeChannels(Set.copyOf(channels));
  }

  private void foldChange(ChannelChange change, Set<String> added, Set<String> removed) {
    String channel = change.channel();
    if (channel == null) {
      added.clear();
      removed.addAll(channels);
    } else if (change.isListen() && channels.contains(channel)) {
      removed.remove(channel);
    } else if (change.isListen()) {
      added.add(channel);
    } else if (channels.contains(channel)) {
      removed.add(channel);
    } else {
      added.remove(channel);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the client connection was closed");
    }
  }

  private static NotifyEvent.Kind classifyFailure(Throwable failure) {
    String sqlState = SqlException.from(failure).getSqlState();
    return sqlState.startsWith("08") || sqlState.equals(SqlState.INTERNAL_ERROR)
        ? NotifyEvent.Kind.UNKNOWN
        : NotifyEvent.Kind.ABORT;
  }

  private CompletableFuture<Void> subscribeChannels(Set<String> added) {
    if (added.isEmpty()) {
      return CompletableFuture.allOf();
    }
    if (inbox == null) {
      inbox = new Inbox(eventLoop, client);
    }
    return hub.addChannels(inbox, added);
  }

  private void unsubscribeChannels(Set<String> removed) {
    if (inbox != null) {
      hub.removeChannels(inbox, removed);
      channels.removeAll(removed);
      // A commit that is still running when the session closes removes its own channels.
      if (channels.isEmpty()) {
        inbox.close();
        inbox = isClosed ? inbox : null;
      }
    }
  }

  private CompletableFuture<Void> publishEvent(NotifyEvent event) {
    return event.notifications().isEmpty() ? CompletableFuture.allOf() : hub.publishEvent(event);
  }

  /** As in PostgreSQL, a session gets its own notifications before its ReadyForQuery. */
  private CompletableFuture<Void> publishCommit(NotifyEvent event) {
    CompletableFuture<Void> arrival =
        inbox != null
                && event.notifications().stream()
                    .map(Notification::channel)
                    .anyMatch(channels::contains)
            ? inbox.awaitOutcome(event.transactionId())
            : CompletableFuture.allOf();
    return CompletableFuture.allOf(arrival, publishEvent(event))
        .orTimeout(RelayConnection.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                client.sendNotice(
                    new SqlException(
                            SqlState.WARNING,
                            "the transaction has committed, but its notifications are delayed")
                        .withSeverity("WARNING"));
              }
              return null;
            },
            eventLoop);
  }
}
