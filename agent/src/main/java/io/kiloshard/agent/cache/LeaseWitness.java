package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.WitnessTerm.Confirmation;
import io.kiloshard.core.shard.WitnessTerm.Revocation;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Passes the revocations of page leases from publishers to subscribers. Its state can be lost,
 * because a term is confirmed over one connection only. See journal/slow-caching-agent.md. Confined
 * to the event loop.
 */
final class LeaseWitness {
  /** A write waits about this long for a stopped subscriber, which asks at most twice as often. */
  private static final long MIN_CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final class Term {
    final Map<Integer, Revocation> unreportedRevocations = new HashMap<>();
    long expiryNanos;

    Term(long nowNanos) {
      expiryNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final LongSupplier typicalDelayNanos;
  private final Map<Long, Term> termsById = new HashMap<>();

  /** {@code typicalDelayNanos} returns a time that most round trips between agents stay below. */
  LeaseWitness(EventLoop loop, LongSupplier typicalDelayNanos) {
    this.loop = loop;
    this.typicalDelayNanos = typicalDelayNanos;
  }

  Confirmation confirmTerm(long termId) {
    long nowNanos = loop.ticker().nanoTime();
    Term term = termsById.computeIfAbsent(termId, _ -> new Term(nowNanos));
    long durationNanos = Math.max(MIN_CONFIRMATION_NANOS, typicalDelayNanos.getAsLong());
    term.expiryNanos =
        CommitStarts.selectLater(
            term.expiryNanos, nowNanos + Subscription.addClockMargin(durationNanos));
    var confirmation =
        new Confirmation(durationNanos, List.copyOf(term.unreportedRevocations.values()));
    term.unreportedRevocations.clear();
    return confirmation;
  }

  /**
   * Completes with true once the confirmations without {@code revocation} have expired, or with
   * false if the term is unknown.
   */
  CompletableFuture<Boolean> revokeLeases(Revocation revocation) {
    Term term = termsById.get(revocation.termId());
    if (term == null) {
      return CompletableFuture.completedFuture(false);
    }
    term.unreportedRevocations.merge(
        revocation.subscriptionId(),
        revocation,
        (first, second) -> first.batchNumber() > second.batchNumber() ? first : second);
    var result = new CompletableFuture<Boolean>();
    loop.schedule(
        () -> result.complete(true),
        term.expiryNanos - loop.ticker().nanoTime(),
        TimeUnit.NANOSECONDS);
    return result;
  }

  /** The leases of a crashed subscriber stay revocable until they have expired. */
  void endTerm(long termId) {
    loop.schedule(
        () -> termsById.remove(termId), Subscription.LEASE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
  }
}
