package io.kiloshard.proxy.notify;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.notify.Notification;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.notify.RelayCalls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One listener's undelivered transactions, in the order of their intents. A transaction that has
 * waited for another's commit therefore follows it. Only the {@code post} methods may be called
 * outside the session's event loop.
 */
final class Inbox {
  /** A smaller backlog may lag without limit, as during a long transaction on a quiet channel. */
  static final long SMALL_BACKLOG_BYTES = 64 << 10;

  /** {@code offset} is the number of bytes that the proxy had received before the first event. */
  private record Entry(NotifyEvent event, long offset) {}

  private final Executor eventLoop;
  private final NotificationClient client;
  private final LinkedHashMap<UUID, Entry> entries = new LinkedHashMap<>();

  /** How many notifications of the first entry have been written. */
  private int writtenCount;

  private @Nullable SqlException failure;
  private @Nullable UUID awaitedId;
  private CompletableFuture<Void> outcomeArrival = CompletableFuture.allOf();
  private boolean isClosed;

  Inbox(Executor eventLoop, NotificationClient client) {
    this.eventLoop = eventLoop;
    this.client = client;
  }

  void postEvents(List<NotifyEvent> events, long offset) {
    postTask(
        () -> {
          if (failure == null) {
            events.forEach(event -> addEvent(event, offset));
          }
          client.deliverNotifications();
          if (events.stream().anyMatch(this::isAwaitedOutcome)) {
            outcomeArrival.complete(null);
          }
        });
  }

  void postFailure(String detail) {
    postTask(
        () -> {
          failure = createLossError(detail);
          client.deliverNotifications();
          outcomeArrival.complete(null);
        });
  }

  /** A stalled client reads no error and may never become idle, so it is disconnected at once. */
  void postLagCheck(long newestOffset) {
    postTask(
        () -> {
          if (!entries.isEmpty()
              && newestOffset - entries.firstEntry().getValue().offset() > RelayCalls.MAX_LAG_BYTES
              && entries.values().stream().mapToLong(entry -> entry.event().estimateBytes()).sum()
                  > SMALL_BACKLOG_BYTES) {
            close();
            client.terminate(
                createLossError(
                    "The session is more than %d MiB of notifications behind."
                        .formatted(RelayCalls.MAX_LAG_BYTES >> 20)));
          }
        });
  }

  /** Completes when the outcome of the session's own transaction has arrived, or never will. */
  CompletableFuture<Void> awaitOutcome(UUID transactionId) {
    awaitedId = transactionId;
    outcomeArrival = failure == null ? new CompletableFuture<>() : CompletableFuture.allOf();
    return outcomeArrival;
  }

  /**
   * Passes the committed notifications of {@code channels} to {@code writer}, with the sender's
   * process ID, while {@code hasRoom} holds. Returns the error that must end the connection if the
   * next one may be lost.
   */
  @Nullable SqlException writeNotifications(
      Set<String> channels, BooleanSupplier hasRoom, ObjIntConsumer<Notification> writer) {
    while (!entries.isEmpty()) {
      NotifyEvent event = entries.firstEntry().getValue().event();
      if (event.kind() == NotifyEvent.Kind.INTENT) {
        break;
      }
      for (; writtenCount < event.notifications().size(); writtenCount++) {
        Notification notification = event.notifications().get(writtenCount);
        if (!channels.contains(notification.channel())) {
          continue;
        }
        if (event.kind() == NotifyEvent.Kind.UNKNOWN) {
          return createLossError(
              "The outcome of a transaction that notified channel \"%s\" is unknown."
                  .formatted(notification.channel()));
        }
        if (!hasRoom.getAsBoolean()) {
          return null;
        }
        writer.accept(notification, event.processId());
      }
      entries.pollFirstEntry();
      writtenCount = 0;
    }
    return failure;
  }

  void close() {
    isClosed = true;
    entries.clear();
    outcomeArrival.complete(null);
  }

  private void postTask(Runnable task) {
    eventLoop.execute(
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  private boolean isAwaitedOutcome(NotifyEvent event) {
    return event.kind() != NotifyEvent.Kind.INTENT && event.transactionId().equals(awaitedId);
  }

  private void addEvent(NotifyEvent event, long offset) {
    if (!entries.isEmpty() && entries.firstEntry().getKey().equals(event.transactionId())) {
      writtenCount = 0;
    }
    if (event.kind() == NotifyEvent.Kind.ABORT) {
      entries.remove(event.transactionId());
    } else {
      entries.merge(
          event.transactionId(),
          new Entry(event, offset),
          (earlier, _) -> new Entry(event, earlier.offset()));
    }
  }

  private static SqlException createLossError(String detail) {
    return new SqlException(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection because it may have missed notifications")
        .withField('D', detail)
        .withHint("Reconnect, run LISTEN again, and then read the current state.");
  }
}
