package io.kiloshard.core.notify;

import java.util.List;
import java.util.UUID;

/**
 * A step of a transaction that has notified. Only {@link Kind#COMMIT} carries the payloads. The
 * other kinds have one empty notification for each channel.
 *
 * @param processId the sender's {@code pg_backend_pid()}
 */
public record NotifyEvent(
    Kind kind, UUID transactionId, int processId, List<Notification> notifications) {
  /** {@link #INTENT} precedes the commit, and one of the others follows it. */
  public enum Kind {
    INTENT,
    COMMIT,
    ABORT,
    /** The transaction may have committed, and its payloads may never arrive. */
    UNKNOWN
  }

  public NotifyEvent withoutPayloads(Kind newKind) {
    return new NotifyEvent(
        newKind,
        transactionId,
        processId,
        notifications.stream()
            .map(Notification::channel)
            .distinct()
            .map(channel -> new Notification(channel, ""))
            .toList());
  }

  public long estimateBytes() {
    return notifications.stream().mapToLong(Notification::estimateBytes).sum();
  }
}
