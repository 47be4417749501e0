package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.routing.OwnershipState;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks an INSERT whose ON CONFLICT has an arbiter with a value that the proxy cannot predict. The
 * shard's index then resolves the conflict against a row of any bucket, also one that the shard
 * does not own. See journal/bugs/upsert-updates-outdated-copy.md.
 *
 * @param proposedBuckets those of the statement's rows, or all if one is unknown
 * @param earlierStates of their owners before the write, by shard ID
 */
record UnknownKeyGuard(
    ShardGateway gateway,
    ClaimStore arbiter,
    BucketSet proposedBuckets,
    Map<Integer, OwnershipState> earlierStates) {
  private static final ShardCall READ_STATE =
      ShardCall.ofText(Access.READ, OwnershipState.QUERY)
          .withEffects(new Effects(List.of(), List.of(), Set.of()));

  /** Must precede the write. */
  static CompletableFuture<UnknownKeyGuard> createGuard(
      ShardGateway gateway, ClaimStore arbiter, BucketSet buckets) {
    return readStates(gateway, buckets)
        .thenApply(states -> new UnknownKeyGuard(gateway, arbiter, buckets, states));
  }

  /** Fails with 40001 if a conflict can have been resolved against the copy of a moving row. */
  CompletableFuture<Void> checkOutcome(boolean hasSkippedRows, Set<String> updatedShardKeys) {
    BucketSet updatedBuckets = findBuckets(arbiter, updatedShardKeys);
    boolean hasUpdatedOnlyOwnedRows =
        updatedBuckets.isEmpty()
            || (proposedBuckets.size() == 1 && updatedBuckets.equals(proposedBuckets));
    if (!hasSkippedRows && hasUpdatedOnlyOwnedRows) {
      return CompletableFuture.allOf();
    }
    return registerWrites(updatedBuckets)
        .thenCompose(_ -> readStates(gateway, proposedBuckets))
        .thenAccept(
            states ->
                states.forEach(
                    (shardId, state) -> {
                      OwnershipState earlier = earlierStates.get(shardId);
                      if (earlier == null || state.hadForeignRowsSince(earlier)) {
                        throw arbiter.createOutdatedCopyError();
                      }
                    }));
  }

  /** Makes the cutovers of {@code buckets} wait for the transaction, and its fences cover them. */
  private CompletableFuture<?> registerWrites(BucketSet buckets) {
    var call =
        new ShardCall(
            ShardStatement.ofTableWrite(arbiter.getSql().table(), "SELECT"), Parameters.EMPTY);
    return buckets.isEmpty() ? CompletableFuture.allOf() : gateway.scatterCall(buckets, _ -> call);
  }

  private static CompletableFuture<Map<Integer, OwnershipState>> readStates(
      ShardGateway gateway, BucketSet buckets) {
    return (gateway.hasSingleSnapshot() ? gateway.withoutTransaction() : gateway)
        .withoutValidation()
        .scatterCall(buckets, _ -> READ_STATE)
        .thenApply(
            parts ->
                parts.stream()
                    .collect(
                        Collectors.toMap(
                            ShardResult::shardId,
                            part -> OwnershipState.decodeState(part.result()),
                            (first, second) ->
                                new OwnershipState(
                                    second.hadForeignRowsSince(first) || first.hasForeignRows(),
                                    second.revision()))));
  }

  /** A null shard key is not known yet, and can have any bucket. */
  static BucketSet findBuckets(ClaimStore store, Collection<? extends @Nullable String> shardKeys) {
    return shardKeys.stream().anyMatch(Objects::isNull)
        ? BucketSet.ALL
        : BucketSet.of(
            shardKeys.stream()
                .map(Objects::requireNonNull)
                .mapToInt(store::findRowBucket)
                .toArray());
  }
}
