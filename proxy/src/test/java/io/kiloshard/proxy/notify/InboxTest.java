package io.kiloshard.proxy.notify;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.notify.Notification;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.notify.NotifyEvent.Kind;
import io.kiloshard.core.notify.RelayCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InboxTest implements NotificationClient {
  private final Inbox inbox = new Inbox(Runnable::run, this);
  private final List<String> payloads = new ArrayList<>();
  private final List<String> fatalSqlStates = new ArrayList<>();

  @Test
  void deliversInTheOrderOfIntents() {
    postEvent(Kind.INTENT, 1, "");
    postEvent(Kind.INTENT, 2, "");
    postEvent(Kind.INTENT, 3, "");
    postEvent(Kind.COMMIT, 3, "third");
    assertThat(writePayloads(10)).isNull();
    assertThat(payloads).isEmpty();

    postEvent(Kind.COMMIT, 1, "first", "second");
    postEvent(Kind.ABORT, 2, "");
    assertThat(writePayloads(1)).isNull();
    assertThat(payloads).containsExactly("first");
    assertThat(writePayloads(10)).isNull();
    assertThat(payloads).containsExactly("first", "second", "third");
  }

  @Test
  void failsAtUnknownOutcomeInsteadOfSkippingIt() {
    postEvent(Kind.COMMIT, 1, "before");
    postEvent(Kind.INTENT, 2, "");
    postEvent(Kind.COMMIT, 3, "after");
    postEvent(Kind.UNKNOWN, 2, "");

    assertThat(writePayloads(10)).hasMessageContaining("may have missed notifications");
    assertThat(payloads).containsExactly("before");
  }

  @Test
  void failsAfterTheNotificationsThatPrecedeLossOfRelay() {
    postEvent(Kind.COMMIT, 1, "before");
    postEvent(Kind.INTENT, 2, "");
    inbox.postFailure("The relay has restarted.");
    postEvent(Kind.COMMIT, 2, "after");

    assertThat(writePayloads(10)).hasMessageContaining("may have missed notifications");
    assertThat(payloads).containsExactly("before");
  }

  @Test
  void disconnectsOnlyWithLargeAndOldBacklog() {
    postEvent(Kind.COMMIT, 1, "small");
    inbox.postLagCheck(RelayCalls.MAX_LAG_BYTES + 1);
    postEvent(Kind.COMMIT, 2, "x".repeat((int) Inbox.SMALL_BACKLOG_BYTES));
    inbox.postLagCheck(RelayCalls.MAX_LAG_BYTES);
    assertThat(fatalSqlStates).isEmpty();

    inbox.postLagCheck(RelayCalls.MAX_LAG_BYTES + 1);
    assertThat(fatalSqlStates).containsExactly(SqlState.ADMIN_SHUTDOWN);
  }

  private void postEvent(Kind kind, int transactionNumber, String... eventPayloads) {
    List<Notification> notifications =
        Stream.of(eventPayloads).map(payload -> new Notification("a", payload)).toList();
    inbox.postEvents(
        List.of(new NotifyEvent(kind, new UUID(0, transactionNumber), 7, notifications)), 0);
  }

  private @Nullable SqlException writePayloads(int maxCount) {
    return inbox.writeNotifications(
        Set.of("a"),
        () -> payloads.size() < maxCount,
        (notification, _) -> payloads.add(notification.payload()));
  }

  @Override
  public int getProcessId() {
    return 1;
  }

  @Override
  public void deliverNotifications() {}

  @Override
  public void sendNotice(SqlException notice) {}

  @Override
  public void terminate(SqlException reason) {
    fatalSqlStates.add(reason.getSqlState());
  }
}
