package io.kiloshard.proxy.engine.unique;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.KeySql;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Finds the written rows whose committed versions have the same key. Such a row needs no lock on
 * its claim: any other writer of the key finds the committed version, and its row lock follows that
 * version to the new one. Immutable.
 */
final class UnchangedKeys {
  /** The committed row version with the key of {@code claim}. */
  record CommittedVersion(Claim claim, String tupleId) {}

  private final ToIntFunction<Claim> bucketOf;
  private final ShardStatement findVersions;
  private final ShardStatement followVersions;

  UnchangedKeys(KeySql sql, ToIntFunction<Claim> bucketOf) {
    this.bucketOf = bucketOf;
    TableName table = sql.table().name();
    String rows =
        "%s t WHERE %s AND %s = k.shard_key"
            .formatted(
                table.toSql(),
                sql.formatMatch("t", "k.key_values::pg_catalog.json"),
                KeySql.formatShardKey(sql.table(), "t"));
    findVersions =
        ClaimStore.createStatement(
            Access.READ,
            table,
            "SELECT digest, (SELECT t.ctid FROM %s LIMIT 1) FROM %s"
                .formatted(rows, ClaimStore.INPUT),
            1);
    followVersions =
        ClaimStore.createStatement(
            Access.READ,
            table,
            """
            SELECT k.digest FROM pg_catalog.json_to_recordset($1) v(claim pg_catalog.json, tuple_id pg_catalog.tid),
              pg_catalog.json_to_record(v.claim) k(digest pg_catalog.uuid, shard_key pg_catalog.text, key_values pg_catalog.text)
             WHERE EXISTS (SELECT FROM %s AND t.ctid = pg_catalog.currtid2(%s, v.tuple_id) OFFSET 0)"""
                // Equal keys are in the same partition.
                .formatted(rows, "t.tableoid::pg_catalog.regclass::pg_catalog.text"),
            1);
  }

  /** Returns {@code claims}, of rows that the transaction has written, without unchanged keys. */
  CompletableFuture<List<Claim>> listChangedKeys(ShardGateway gateway, List<Claim> claims) {
    if (claims.isEmpty()) {
      return completedFuture(claims);
    }
    return findCommittedVersions(gateway, claims)
        .thenCompose(versions -> findUnchangedDigests(gateway, versions))
        .thenApply(
            unchanged ->
                claims.stream().filter(claim -> !unchanged.contains(claim.digest())).toList());
  }

  /**
   * Reads outside the transaction. Returns no version after a failure, such as a conflict with a
   * table lock that the transaction holds or delays.
   */
  private CompletableFuture<List<CommittedVersion>> findCommittedVersions(
      ShardGateway gateway, List<Claim> claims) {
    Map<UUID, Claim> claimsByDigest =
        claims.stream().collect(Collectors.toMap(Claim::digest, claim -> claim));
    ShardGateway background =
        gateway.createBackgroundGateway().withSettings(Map.of("lock_timeout", "1"));
    return Futures.callSafely(
            () -> ClaimStore.scatterRecords(background, findVersions, claims, bucketOf))
        .thenCompose(ClaimStore::collectRows)
        .exceptionally(_ -> List.of())
        .thenApply(
            rows ->
                rows.stream()
                    .filter(row -> row[1] != null)
                    .map(
                        row ->
                            new CommittedVersion(
                                requireNonNull(claimsByDigest.get(ClaimStore.decodeDigest(row))),
                                requireNonNull(Claim.decodeText(row[1]))))
                    .toList());
  }

  /** Another row of the same shard key can have taken the key, which a row lock would miss. */
  private CompletableFuture<Set<UUID>> findUnchangedDigests(
      ShardGateway gateway, List<CommittedVersion> versions) {
    return versions.isEmpty()
        ? completedFuture(Set.of())
        : ClaimStore.scatterRecords(
                gateway, followVersions, versions, version -> bucketOf.applyAsInt(version.claim()))
            .thenCompose(ClaimStore::collectRows)
            .thenApply(ClaimStore::decodeDigests);
  }
}
