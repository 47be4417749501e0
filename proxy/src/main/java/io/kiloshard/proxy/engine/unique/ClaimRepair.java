package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Handles a global unique key after an old disk has brought back rows whose keys were reused. */
public record ClaimRepair(ClaimStore store, ShardGateway gateway) {
  /**
   * Fills an empty claim table. Of two rows with one key, the one outside {@code oldBuckets} wins.
   */
  public CompletableFuture<Void> claimRows(BucketSet oldBuckets) {
    return store
        .visitRows(gateway, BucketSet.ALL.subtract(oldBuckets), this::claimDistinctKeys)
        .thenCompose(_ -> store.visitRows(gateway, oldBuckets, this::claimDistinctKeys));
  }

  /** Passes a warning to {@code listener} for each row of {@code buckets} whose key another has. */
  public CompletableFuture<Void> reportDuplicates(BucketSet buckets, Consumer<String> listener) {
    return store.visitRows(
        gateway,
        buckets,
        claims ->
            store
                .readClaims(gateway, claims.stream().map(Claim::digest).toList())
                .thenAccept(
                    stored -> {
                      for (Claim claim : claims) {
                        var holder = stored.get(claim.digest());
                        if (holder != null
                            && !Objects.equals(holder.getFirst(), claim.shardKey())) {
                          listener.accept(describeDuplicate(claim));
                        }
                      }
                    }));
  }

  private CompletableFuture<Void> claimDistinctKeys(List<Claim> claims) {
    var digests = new HashSet<UUID>();
    return store
        .claimWrittenKeys(
            gateway, claims.stream().filter(claim -> digests.add(claim.digest())).toList())
        .thenRun(() -> {});
  }

  private String describeDuplicate(Claim claim) {
    SqlException violation =
        store
            .getSql()
            .createViolation(
                claim.keyValues(), "a row violates unique constraint", "is duplicated");
    return "%s: %s Update or delete the row with shard key %s, which lookups by that key do not find"
        .formatted(violation.getMessage(), violation.getFields().get('D'), claim.shardKey());
  }
}
