package io.kiloshard.core.notify;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The control methods of the notification relay, which the agent of the first member shard runs.
 * Both can be repeated. See journal/listen-notify.md.
 */
public final class RelayCalls {
  /** Takes a {@link Submit}. */
  public static final String SUBMIT_METHOD = "notify.submit";

  /** Takes a {@link Poll}, and returns a {@link Page}. */
  public static final String POLL_METHOD = "notify.poll";

  /** How long a poll waits for an event. */
  public static final Duration POLL_WAIT = Duration.ofSeconds(2);

  /** A submission or a page ends with the event that exceeds this size. */
  public static final long BATCH_BYTES = 1 << 20;

  /** How far a recipient can be behind the newest event of the relay, or of its proxy. */
  public static final long MAX_LAG_BYTES = 64 << 20;

  private RelayCalls() {}

  /** One step of a proxy. The relay ignores a {@code sequenceNumber} that it has passed. */
  public record Operation(
      long sequenceNumber, @Nullable NotifyEvent event, @Nullable SubscriptionChange change) {}

  /** {@code channel} is empty for {@link Action#CREATE}. */
  public record SubscriptionChange(Action action, UUID subscriptionId, String channel) {}

  /** What a {@link SubscriptionChange} does. */
  public enum Action {
    CREATE,
    LISTEN,
    UNLISTEN
  }

  /** {@code senderId} identifies one proxy process. */
  public record Submit(int shardId, UUID senderId, List<Operation> operations) {}

  /** Confirms the subscription's first {@code receivedCount} events, and asks for the next. */
  public record Poll(int shardId, UUID subscriptionId, long receivedCount) {}

  /** {@code isLost} means that the relay does not have the subscription, or has dropped it. */
  public record Page(boolean isLost, List<NotifyEvent> events) {}
}
