package io.kiloshard.proxy.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the calls of one attempt see a commit only with all that were acknowledged before it began.
 * That holds if the commit began before the first call, or if the other calls have missed none.
 */
final class CommitOrderCheck {
  /** A wider statement has probably missed some commit. */
  private static final int MAX_PROBE_COUNT = 64;

  private static final ShardStatement PROBE =
      ShardStatement.of(ShardStatement.Access.READ, "SELECT", new int[0]);

  /** A call that selects rows. */
  record Read(int shardId, BucketSet buckets, Effects effects) {}

  private final SessionGateway session;
  private final long startNanos = Environment.getNanos();
  private final List<Read> reads = new ArrayList<>();
  private boolean canProbe = true;

  CommitOrderCheck(SessionGateway session) {
    this.session = session;
  }

  void recordRead(Read read) {
    canProbe &= reads.size() <= MAX_PROBE_COUNT;
    if (canProbe) {
      reads.add(read);
    }
  }

  /** Records rows that no {@link Read} describes. */
  void recordPage() {
    canProbe = false;
  }

  /** Tests the reply to {@code read}. The future never fails. */
  CompletableFuture<Boolean> checkReply(Read read, long commitAgeNanos) {
    if (precedesStart(commitAgeNanos)) {
      return completedFuture(true);
    }
    if (!canProbe) {
      return completedFuture(false);
    }
    // The probes for a second such reply would find the commit of this one.
    canProbe = false;
    var others = new ArrayList<>(reads);
    others.remove(read);
    return Futures.mapConcurrently(others, this::probeShard)
        .handle((answers, failure) -> failure == null && !answers.contains(false));
  }

  /** Tests whether the rows of {@code read} have had no commit since the first call. */
  CompletableFuture<Boolean> probeShard(Read read) {
    return sendProbe(session, read)
        .thenApply(
            reply ->
                reply instanceof ShardReply.Completed completed
                    && precedesStart(completed.quietNanos()));
  }

  /** Sends a query that reads no rows, but passes the fences on those of {@code read}. */
  static CompletableFuture<ShardReply> sendProbe(SessionGateway session, Read read) {
    var call =
        new ShardCall(
            PROBE.withEffects(
                new Effects(read.effects().readTables(), read.effects().writtenTables(), Set.of())),
            Parameters.EMPTY);
    return Futures.callSafely(
        () ->
            new Dispatcher(session, null, session.getSettings(), null)
                .sendOnce(read.shardId(), read.buckets(), call));
  }

  boolean precedesStart(long ageNanos) {
    return ReadScope.precedesStart(ageNanos, Environment.getNanos() - startNanos);
  }
}
