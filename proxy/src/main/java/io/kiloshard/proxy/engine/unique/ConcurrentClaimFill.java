package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new claim table while clients write its rows' table. Only the filling READ COMMITTED
 * transaction sees the claims, and it must keep all buckets from moving. Each pass claims the rows
 * that can have changed since the previous one began. The last runs under a table lock, and alone
 * decides whether two rows have one key. See journal/bugs/concurrent-index-blocks-writes.md.
 */
public final class ConcurrentClaimFill {
  /** A pass with at most so many rows is short enough to run under the lock. */
  private static final int MAX_LOCKED_ROW_COUNT = 1000;

  /** Bounds the memory of {@link #conflicts}. */
  private static final int MAX_CONFLICT_COUNT = 100_000;

  /** Every transaction that the snapshot does not see has at least this ID, or is the own one. */
  private static final ShardCall READ_HORIZON =
      ShardCall.ofText(
              Access.READ,
              """
              SELECT least(pg_catalog.pg_snapshot_xmax(s), (SELECT pg_catalog.min(x) FROM pg_catalog.pg_snapshot_xip(s) x))::pg_catalog.xid
                FROM pg_catalog.pg_current_snapshot() s""")
          .withEffects(new Effects(List.of(), List.of(), Set.of()));

  private final ClaimStore store;
  private final ShardGateway gateway;

  /** The rows whose key has the claim of another shard key. Either row may be gone by now. */
  private final Set<Claim> conflicts = new HashSet<>();

  /**
   * For each shard's buckets, the condition for the rows that the passes so far can have missed.
   */
  private Map<BucketSet, String> conditions = Map.of();

  private long passRowCount;

  public ConcurrentClaimFill(ClaimStore store, ShardGateway gateway) {
    this.store = store;
    this.gateway = gateway.withoutValidation();
  }

  /** Claims nearly all rows in bulk, and then catches up. */
  public CompletableFuture<Void> startFill() {
    return readChangeConditions()
        .thenCompose(
            changed ->
                new BulkClaimFill(store, gateway)
                    .claimDistinctKeys()
                    .thenAccept(
                        remaining -> {
                          changed.replaceAll(
                              (_, condition) -> "(%s OR %s)".formatted(condition, remaining));
                          conditions = changed;
                        }))
        .thenCompose(_ -> catchUp());
  }

  /** Runs passes until one is short, or is not clearly shorter than the previous one. */
  public CompletableFuture<Void> catchUp() {
    return runPasses(Long.MAX_VALUE);
  }

  /** Requires a SHARE lock on the table. Fails with 23505 if two rows have the same key. */
  public CompletableFuture<Void> finishFill() {
    if (hasTooManyConflicts()) {
      return store.visitRows(gateway, BucketSet.ALL, claims -> store.claimBatch(gateway, claims));
    }
    return visitRows(conditions, claims -> store.claimBatch(gateway, claims))
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    splitConflicts(),
                    claims ->
                        store
                            .findHeldClaims(gateway, claims)
                            .thenCompose(
                                held -> store.claimBatch(gateway, List.copyOf(held.values())))));
  }

  private CompletableFuture<Void> runPasses(long previousRowCount) {
    if (hasTooManyConflicts()) {
      return CompletableFuture.allOf();
    }
    passRowCount = 0;
    return readChangeConditions()
        .thenCompose(
            changed -> {
              Map<BucketSet, String> missed = conditions;
              conditions = changed;
              return visitRows(missed, this::insertClaims);
            })
        .thenCompose(
            _ ->
                passRowCount > MAX_LOCKED_ROW_COUNT && passRowCount < previousRowCount * 0.9
                    ? runPasses(passRowCount)
                    : CompletableFuture.allOf());
  }

  /** Returns, for each shard's buckets, the condition for the rows that change from now on. */
  private CompletableFuture<Map<BucketSet, String>> readChangeConditions() {
    return gateway
        .scatterCall(BucketSet.ALL, _ -> READ_HORIZON)
        .thenApply(
            horizons ->
                new HashMap<>(
                    horizons.stream()
                        .collect(
                            Collectors.toMap(
                                ShardResult::buckets,
                                ConcurrentClaimFill::formatChangeCondition))));
  }

  /** A frozen row whose ID has wrapped around into that range is only claimed again. */
  private static String formatChangeCondition(ShardResult horizon) {
    return "%s AND pg_catalog.age(t.xmin) <= (SELECT pg_catalog.age('%s'::pg_catalog.xid))"
        .formatted(
            ClaimStore.HAS_COMPARABLE_XMIN,
            Claim.decodeText(horizon.result().rows().decodeRows().getFirst()[0]));
  }

  private CompletableFuture<Void> visitRows(
      Map<BucketSet, String> conditionsByBuckets,
      Function<List<Claim>, CompletableFuture<Void>> action) {
    return store.visitRows(
        gateway,
        BucketSet.ALL,
        share ->
            conditionsByBuckets.entrySet().stream()
                .filter(entry -> entry.getKey().containsAll(share))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse("true"),
        action);
  }

  /** Locks no row of the table, whose writers would wait until the end of the fill. */
  private CompletableFuture<Void> insertClaims(List<Claim> claims) {
    if (hasTooManyConflicts()) {
      return CompletableFuture.allOf();
    }
    passRowCount += claims.size();
    var distinct = new HashMap<UUID, Claim>();
    claims.forEach(claim -> distinct.putIfAbsent(claim.digest(), claim));
    return store
        .lockClaims(gateway, List.copyOf(distinct.values()), /* locksInOrder= */ false)
        .thenAccept(
            rows -> {
              var holders = new HashMap<UUID, @Nullable String>();
              rows.forEach(
                  row -> holders.put(ClaimStore.decodeDigest(row), Claim.decodeText(row[1])));
              claims.stream()
                  .filter(claim -> !Objects.equals(holders.get(claim.digest()), claim.shardKey()))
                  .forEach(conflicts::add);
            });
  }

  private boolean hasTooManyConflicts() {
    return conflicts.size() > MAX_CONFLICT_COUNT;
  }

  /** Returns batches of {@link #conflicts} in each of which the keys are distinct. */
  private List<List<Claim>> splitConflicts() {
    var batches = new ArrayList<List<Claim>>();
    var nextIndexes = new HashMap<UUID, Integer>();
    int firstOpenIndex = 0;
    for (Claim claim : conflicts) {
      int index = Math.max(firstOpenIndex, nextIndexes.getOrDefault(claim.digest(), 0));
      nextIndexes.put(claim.digest(), index + 1);
      if (index == batches.size()) {
        batches.add(new ArrayList<>());
      }
      batches.get(index).add(claim);
      if (batches.get(index).size() >= MAX_LOCKED_ROW_COUNT) {
        firstOpenIndex = index + 1;
      }
    }
    return batches;
  }
}
