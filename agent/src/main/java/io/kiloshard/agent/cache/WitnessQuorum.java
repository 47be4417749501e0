package io.kiloshard.agent.cache;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.WitnessTerm;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A subscriber's witnesses. It asks them for revocations while pages arrive, so its traffic does
 * not depend on the number of publishers. See journal/slow-caching-agent.md. Confined to the event
 * loop.
 */
final class WitnessQuorum {
  /** Writes continue while the subscriber and one witness are slow. */
  private static final int WITNESS_COUNT = 3;

  private record Waiter(long nanos, CompletableFuture<Void> confirmation) {}

  private final class Member {
    final LoopAddress address;
    final PublisherConnection connection;

    /** The witness has reported every revocation that it accepts before this time. */
    long expiryNanos = loop.ticker().nanoTime();

    long durationNanos;
    boolean isRequestPending;

    Member(LoopAddress address, PublisherConnection connection) {
      this.address = address;
      this.connection = connection;
    }

    void renewConfirmation(long nowNanos) {
      if (isRequestPending || expiryNanos - nowNanos > durationNanos / 3) {
        return;
      }
      isRequestPending = true;
      requestCount++;
      connection
          .confirmTerm(termId)
          .thenAccept(
              confirmation -> {
                isRequestPending = false;
                durationNanos = confirmation.durationNanos();
                expiryNanos = nowNanos + durationNanos;
                confirmation.revocations().forEach(revocationListener);
                releaseWaiters();
              });
    }
  }

  private final EventLoop loop;
  private final Consumer<WitnessTerm.Revocation> revocationListener;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private List<Member> members = List.of();
  private long termId = WitnessTerm.INITIAL_ID;
  private long requestCount;

  WitnessQuorum(EventLoop loop, Consumer<WitnessTerm.Revocation> revocationListener) {
    this.loop = loop;
    this.revocationListener = revocationListener;
  }

  long getTermId() {
    return termId;
  }

  long getRequestCount() {
    return requestCount;
  }

  WitnessTerm createTerm(int subscriptionId) {
    return new WitnessTerm(
        termId, subscriptionId, members.stream().map(member -> member.address).toList());
  }

  /**
   * Begins a new term if the present one has lost a connection or its majority, or can have more
   * witnesses. Returns whether it did. The caller must then stop using all leases.
   *
   * @param connections those to all publishers
   * @param candidates the responsive publishers that may be witnesses, the preferred one first
   */
  boolean updateMembers(
      Map<LoopAddress, PublisherConnection> connections, List<LoopAddress> candidates) {
    var agents = new HashSet<>();
    List<LoopAddress> chosen =
        candidates.stream()
            .filter(address -> agents.add(address.agent()))
            .limit(WITNESS_COUNT)
            .toList();
    // A majority of two would need both.
    int count = chosen.size() == WITNESS_COUNT ? WITNESS_COUNT : Math.min(chosen.size(), 1);
    int responsiveCount = 0;
    boolean isConnected = true;
    for (Member member : members) {
      responsiveCount += candidates.contains(member.address) ? 1 : 0;
      isConnected &= member.connection.equals(connections.get(member.address));
    }
    if (isConnected && count <= members.size() && isMajority(responsiveCount)) {
      return false;
    }
    termId = Environment.getRandom().nextLong(WitnessTerm.INITIAL_ID + 1, Long.MAX_VALUE);
    members = new ArrayList<>();
    for (LoopAddress address : chosen.subList(0, count)) {
      members.add(new Member(address, Objects.requireNonNull(connections.get(address))));
    }
    // A witness accepts revocations only for a term that it has confirmed.
    renewConfirmations();
    loop.execute(this::releaseWaiters);
    return true;
  }

  /** Completes once every revocation that has taken effect until now has reached the listener. */
  CompletableFuture<Void> awaitRevocations() {
    renewConfirmations();
    long nowNanos = loop.ticker().nanoTime();
    if (isConfirmed(nowNanos)) {
      return Deliveries.DELIVERED;
    }
    var waiter = new Waiter(nowNanos, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.confirmation();
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Renews the confirmations that have expired or will soon. */
  void renewConfirmations() {
    long nowNanos = loop.ticker().nanoTime();
    for (Member member : members) {
      member.renewConfirmation(nowNanos);
    }
  }

  private void releaseWaiters() {
    while (!waiters.isEmpty() && isConfirmed(waiters.element().nanos())) {
      waiters.remove().confirmation().complete(null);
    }
    if (!waiters.isEmpty()) {
      renewConfirmations();
    }
  }

  private boolean isConfirmed(long nanos) {
    int count = 0;
    for (Member member : members) {
      count += member.expiryNanos - nanos > 0 ? 1 : 0;
    }
    return isMajority(count);
  }

  private boolean isMajority(int count) {
    return members.isEmpty() || count >= WitnessTerm.computeMajority(members.size());
  }
}
