package io.kiloshard.agent.notify;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.notify.Notification;
import io.kiloshard.core.notify.NotifyEvent;
import io.kiloshard.core.notify.NotifyEvent.Kind;
import io.kiloshard.core.notify.RelayCalls;
import io.kiloshard.core.notify.RelayCalls.Action;
import io.kiloshard.core.notify.RelayCalls.Operation;
import io.kiloshard.core.notify.RelayCalls.SubscriptionChange;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NotificationRelayTest {
  private static final UUID SENDER = new UUID(0, 1);
  private static final UUID TRANSACTION = new UUID(0, 2);

  private long nowNanos;
  private long sequenceNumber;
  private final NotificationRelay relay = new NotificationRelay(() -> nowNanos);

  @Test
  void forwardsOnlyTheSubscribedChannelsUntilTheyAreConfirmed() {
    UUID first = createSubscription("a");
    UUID second = createSubscription("c");
    var arrival = relay.awaitEvents(first, 0);
    assertThat(arrival).isNotDone();

    publishEvent(createEvent(Kind.COMMIT, "a", "b"));

    assertThat(arrival).isDone();
    assertThat(relay.readPage(first, 0).events()).containsExactly(createEvent(Kind.COMMIT, "a"));
    assertThat(relay.readPage(first, 0).events()).hasSize(1);
    assertThat(relay.readPage(first, 1).events()).isEmpty();
    assertThat(relay.readPage(second, 0).events()).isEmpty();
  }

  @Test
  void ignoresRepeatedSubmission() {
    UUID subscription = createSubscription("a");
    var operations = List.of(new Operation(++sequenceNumber, createEvent(Kind.COMMIT, "a"), null));
    relay.applyOperations(SENDER, operations);
    relay.applyOperations(SENDER, operations);
    assertThat(relay.readPage(subscription, 0).events()).hasSize(1);
  }

  @Test
  void reportsIntentWithoutOutcomeAlsoToLaterSubscription() {
    UUID early = createSubscription("a");
    publishEvent(createEvent(Kind.INTENT, "a"));
    UUID late = createSubscription("a");
    nowNanos += NotificationRelay.INTENT_TIMEOUT.toNanos();

    assertThat(listKinds(early)).containsExactly(Kind.INTENT, Kind.UNKNOWN);
    assertThat(listKinds(late)).containsExactly(Kind.UNKNOWN);
  }

  @Test
  void sendsOutcomeToRecipientOfIntentAfterUnlisten() {
    UUID subscription = createSubscription("a");
    publishEvent(createEvent(Kind.INTENT, "a"));
    changeSubscription(Action.UNLISTEN, subscription, "a");
    publishEvent(createEvent(Kind.COMMIT, "a"));
    nowNanos += NotificationRelay.INTENT_TIMEOUT.toNanos();

    assertThat(listKinds(subscription)).containsExactly(Kind.INTENT, Kind.COMMIT);
  }

  @Test
  void doesNotResumeSubscriptionOfAnotherRelay() {
    UUID subscription = UUID.randomUUID();
    changeSubscription(Action.LISTEN, subscription, "a");
    assertThat(relay.readPage(subscription, 0).isLost()).isTrue();
  }

  @Test
  void dropsOnlySubscriptionsThatAreSilentOrFarBehind() {
    UUID silent = createSubscription("quiet");
    UUID behind = createSubscription("a");
    UUID current = createSubscription("a");
    var large =
        new NotifyEvent(
            Kind.COMMIT, TRANSACTION, 7, List.of(new Notification("a", "x".repeat(1 << 20))));
    long eventCount = RelayCalls.MAX_LAG_BYTES >> 20;
    for (int index = 0; index < eventCount; index++) {
      publishEvent(large);
      assertThat(relay.readPage(current, index).events()).hasSize(1);
    }
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(relay.readPage(behind, 0).isLost()).isTrue();
    assertThat(relay.readPage(current, eventCount).isLost()).isFalse();

    nowNanos += NotificationRelay.SUBSCRIPTION_TIMEOUT.toNanos();
    assertThat(relay.readPage(silent, 0).isLost()).isTrue();
    assertThat(relay.readPage(current, eventCount).isLost()).isFalse();
  }

  private List<Kind> listKinds(UUID subscription) {
    return relay.readPage(subscription, 0).events().stream().map(NotifyEvent::kind).toList();
  }

  private UUID createSubscription(String channel) {
    UUID id = UUID.randomUUID();
    changeSubscription(Action.CREATE, id, "");
    changeSubscription(Action.LISTEN, id, channel);
    return id;
  }

  private void changeSubscription(Action action, UUID id, String channel) {
    relay.applyOperations(
        SENDER,
        List.of(
            new Operation(++sequenceNumber, null, new SubscriptionChange(action, id, channel))));
  }

  private void publishEvent(NotifyEvent event) {
    relay.applyOperations(SENDER, List.of(new Operation(++sequenceNumber, event, null)));
  }

  private static NotifyEvent createEvent(Kind kind, String... channels) {
    return new NotifyEvent(
        kind,
        TRANSACTION,
        7,
        Stream.of(channels).map(channel -> new Notification(channel, "")).toList());
  }
}
