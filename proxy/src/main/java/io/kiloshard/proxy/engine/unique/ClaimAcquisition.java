package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Takes the claims of distinct keys for one transaction, unless an existing row has the key. */
final class ClaimAcquisition {
  /** The write that needs the claims. */
  enum Purpose {
    /** The transaction has already written the rows with these keys. */
    WRITTEN_ROWS,
    /** A key that ON CONFLICT does not cover, so that an existing row only fails the statement. */
    UNIQUE_CHECK,
    INSERT,
    /** Several rows that ON CONFLICT handles. It locks claims on one shard after another. */
    ORDERED_INSERT,
    /**
     * ON CONFLICT DO UPDATE of one key. It takes the row lock of the update at once, since a weaker
     * one would block a further write of the transaction for which the update waits.
     */
    SINGLE_UPSERT
  }

  private final ClaimStore store;
  private final ShardGateway gateway;
  private final Purpose purpose;
  private final boolean areWritten;

  /** The existing claims whose rows have not been found, with their own shard keys. */
  private final Map<UUID, Claim> unverified = new HashMap<>();

  /** The tokens of those that were committed before their rows. */
  private final Map<UUID, Long> tokens = new HashMap<>();

  private final List<Revocations.Revocation> revocations = new ArrayList<>();
  private final Map<UUID, Claim> takeovers = new HashMap<>();
  private final Map<UUID, String> holders = new HashMap<>();

  /** A row lock needs the UPDATE privilege. */
  private boolean mayLockRows = true;

  ClaimAcquisition(ClaimStore store, ShardGateway gateway, Purpose purpose) {
    this.store = store;
    this.gateway = gateway;
    this.purpose = purpose;
    areWritten = purpose == Purpose.WRITTEN_ROWS;
  }

  /** Returns the shard key of each other row that has one of the keys, and locks those rows. */
  CompletableFuture<Map<UUID, String>> acquireClaims(List<Claim> claims) {
    // A rival that waits for an early claim's row has locked the claim.
    var earlyClaims = new ArrayList<Claim>();
    for (Claim claim : claims) {
      String shardKey =
          gateway.getEarlyClaims().findShardKey(store.getSql().key().claims(), claim.digest());
      if (shardKey != null && !(areWritten && shardKey.equals(claim.shardKey()))) {
        earlyClaims.add(claim.withShardKey(shardKey));
      }
    }
    return store
        .findHeldClaims(gateway, earlyClaims)
        .thenCompose(
            ownRows -> {
              ownRows.forEach((digest, own) -> holders.put(digest, requireNonNull(own.shardKey())));
              return lockClaims(
                  claims.stream().filter(claim -> !ownRows.containsKey(claim.digest())).toList());
            });
  }

  private CompletableFuture<Map<UUID, String>> lockClaims(List<Claim> claims) {
    Map<UUID, Claim> claimsByDigest =
        claims.stream().collect(Collectors.toMap(Claim::digest, claim -> claim));
    return (areWritten
            ? store.lockChangedClaims(gateway, claims)
            : store.lockClaims(gateway, claims, purpose == Purpose.ORDERED_INSERT))
        .thenCompose(
            rows -> {
              rows.forEach(
                  row ->
                      recordClaim(
                          requireNonNull(claimsByDigest.get(ClaimStore.decodeDigest(row))), row));
              return findHolders();
            })
        .thenCompose(_ -> revokeTokens())
        .thenCompose(_ -> store.updateClaims(gateway, List.copyOf(takeovers.values())))
        .thenApply(_ -> holders);
  }

  private void recordClaim(Claim claim, byte[][] row) {
    String holder = Claim.decodeText(row[1]);
    boolean isNew = row[2][0] == 't';
    long token = row[3] == null ? 0 : -Long.parseLong(new String(row[3], UTF_8));
    mayLockRows = row[4][0] == 't';
    boolean isOwn = Objects.equals(holder, claim.shardKey());
    if (!isOwn && claim.shardKey() != null) {
      takeovers.put(claim.digest(), claim);
    }
    if (holder == null || isNew) {
      return;
    }
    // The local index has compared a written row with those of its shard key, uncommitted ones too.
    if (!isOwn || !areWritten) {
      unverified.put(claim.digest(), claim.withShardKey(holder));
      if (token != 0) {
        tokens.put(claim.digest(), token);
      }
    } else if (token != 0) {
      revocations.add(
          Revocations.Revocation.createRevocation(token, store.getRowBucket(claim), false));
    }
  }

  private CompletableFuture<Void> findHolders() {
    return findRows(List.copyOf(unverified.values()))
        .thenAccept(
            digests -> {
              for (UUID digest : digests) {
                holders.put(
                    digest, requireNonNull(requireNonNull(unverified.remove(digest)).shardKey()));
                takeovers.remove(digest);
              }
            });
  }

  /**
   * A row that no read finds cannot be locked either. One that it finds needs no lock if it only
   * fails the statement, and is still current.
   */
  private CompletableFuture<Set<UUID>> findRows(List<Claim> claims) {
    Supplier<CompletableFuture<Set<UUID>>> lock =
        () -> store.lockRows(gateway, claims, purpose == Purpose.SINGLE_UPSERT);
    return mayLockRows
        ? lock.get()
        : store
            .findHeldClaims(gateway, claims)
            .thenCompose(
                held ->
                    held.isEmpty()
                            || (areWritten || purpose == Purpose.UNIQUE_CHECK)
                                && !gateway.hasSingleSnapshot()
                        ? CompletableFuture.completedFuture(held.keySet())
                        : lock.get());
  }

  /** A revocation waits for an INSERT that has passed its check, so the row can have appeared. */
  private CompletableFuture<Void> revokeTokens() {
    unverified.keySet().retainAll(tokens.keySet());
    unverified.forEach(
        (digest, claim) ->
            revocations.add(
                Revocations.Revocation.createRevocation(
                    requireNonNull(tokens.get(digest)), store.getRowBucket(claim), true)));
    return revocations.isEmpty()
        ? CompletableFuture.allOf()
        : Revocations.revokeTokens(gateway, revocations)
            .thenCompose(
                replies ->
                    gateway.hasSingleSnapshot()
                        ? Futures.runSequentially(replies, this::requireNoLaterRows)
                        : findHolders());
  }

  /** A snapshot can have a claim and lack the row that followed it. */
  private CompletableFuture<Void> requireNoLaterRows(ShardResult reply) {
    byte[][] row = reply.result().rows().decodeRows().getFirst();
    String xid = new String(row[0], UTF_8);
    String snapshot = new String(row[1], UTF_8);
    return Futures.runSequentially(
        unverified.values().stream()
            .filter(claim -> reply.buckets().contains(store.getRowBucket(claim)))
            .toList(),
        claim ->
            store
                .hasCommittedRow(gateway, claim, xid, snapshot)
                .thenAccept(
                    hasRow -> {
                      if (hasRow) {
                        throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access due to a concurrent insert of the same key of \""
                                + store.getSql().key().name()
                                + '"');
                      }
                    }));
  }
}
