package io.kiloshard.proxy.engine.unique;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the rows of an INSERT that ON CONFLICT DO NOTHING will skip, without a lock on the rows
 * that have their keys. The INSERT still runs on the shards of those rows, for its errors and for
 * PostgreSQL's wait for their writers. If one has lost its key by then, the statement is repeated.
 */
final class ExistingKeys {
  /** The classes of errors that depend on neither a row's shard key nor on its being inserted. */
  private static final Set<String> UNRELATED_ERROR_CLASSES = Set.of("08", "40", "53", "55", "57");

  private final ShardGateway gateway;
  private final Map<Integer, String> holdersByRow = new HashMap<>();

  /** The keys that were found, with the shard keys of their rows. */
  private final Map<ClaimStore, Map<UUID, Claim>> heldKeys = new HashMap<>();

  ExistingKeys(ShardGateway gateway) {
    // The check after the INSERT must see the newest rows, and makes up for any other commit.
    this.gateway = gateway.withoutValidation();
  }

  /** Returns, by row index, the shard key of an existing row with which that row conflicts. */
  Map<Integer, String> getHoldersByRow() {
    return holdersByRow;
  }

  /** Returns the digests that {@link #findHolders} has found for {@code store}. */
  Set<UUID> listHeldDigests(ClaimStore store) {
    return heldKeys.getOrDefault(store, Map.of()).keySet();
  }

  /**
   * Must precede the statement's writes. {@code claimsByRow} has its keys of {@code store}.
   *
   * @param isArbiter if false, only a conflict on another key can skip a row that has such a key
   */
  CompletableFuture<Void> findHolders(
      ClaimStore store, Map<Integer, Claim> claimsByRow, boolean isArbiter) {
    Map<UUID, Claim> claims =
        claimsByRow.values().stream()
            .collect(Collectors.toMap(Claim::digest, claim -> claim, (first, _) -> first));
    return store
        .readClaims(gateway, claims.keySet())
        .thenCompose(
            versions -> {
              var candidates = new ArrayList<Claim>();
              versions.forEach(
                  (digest, version) -> {
                    if (version.getFirst() != null) {
                      candidates.add(
                          requireNonNull(claims.get(digest)).withShardKey(version.getFirst()));
                    }
                  });
              return store.findHeldClaims(gateway, candidates);
            })
        .thenAccept(
            held -> {
              if (!held.isEmpty()) {
                heldKeys.put(store, held);
              }
              claimsByRow.forEach(
                  (rowIndex, claim) -> {
                    Claim holder = held.get(claim.digest());
                    if (holder != null && isArbiter) {
                      holdersByRow.putIfAbsent(rowIndex, requireNonNull(holder.shardKey()));
                    }
                  });
            });
  }

  /** Runs {@code insert}, and rejects it unless each key that was found still has its row. */
  CompletableFuture<Void> runInsert(ClaimingWrite write, Supplier<CompletableFuture<Void>> insert) {
    if (heldKeys.isEmpty()) {
      return insert.get();
    }
    gateway.makeWritesUndoable();
    heldKeys.keySet().forEach(write::trackArbiter);
    // A row that takes one of these keys rejects the attempt. It must not wait for the claim first,
    // whose holder may be waiting for that row.
    heldKeys.forEach(
        (arbiter, held) -> held.values().forEach(claim -> write.recordReservation(arbiter, claim)));
    return Futures.callSafely(insert)
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    UNRELATED_ERROR_CLASSES.contains(
                            SqlException.from(failure).getSqlState().substring(0, 2))
                        ? failure
                        : rejectAttempt()))
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    heldKeys.entrySet(),
                    entry -> requireHolders(write, entry.getKey(), entry.getValue())));
  }

  private CompletableFuture<Void> requireHolders(
      ClaimingWrite write, ClaimStore arbiter, Map<UUID, Claim> expected) {
    return arbiter
        .findHeldClaims(gateway, List.copyOf(expected.values()))
        .thenAccept(
            held -> {
              if (held.size() < expected.size()
                  || expected.keySet().stream()
                      .anyMatch(digest -> write.findWrittenKey(arbiter, digest).isPresent())) {
                throw rejectAttempt();
              }
            });
  }

  ReadConflictException rejectAttempt() {
    gateway.requireKeyLocks();
    return new ReadConflictException();
  }
}
