package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.plan.KeySql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the claims of one global unique key, inside the client's transaction. The lock
 * on a claim serializes the writers of its key. A claim proves nothing about its row, so a writer
 * that finds one looks for the row, and takes the claim over if there is none. See
 * journal/global-unique-keys.md. Immutable.
 */
public final class ClaimStore {
  public static final String SHARD_KEY = "digest";

  private static final String INPUT =
      "pg_catalog.json_to_recordset($1) k(digest pg_catalog.uuid, shard_key pg_catalog.text, key_values pg_catalog.text)";

  private final KeySql sql;
  private final Table table;
  private final RowRouter router;
  private final ShardStatement lockClaims;
  private final ShardStatement updateClaims;
  private final ShardStatement deleteClaims;
  private final ShardStatement readClaim;
  private final ShardStatement lockRows;
  private final ShardStatement findRows;

  public ClaimStore(Catalog catalog, Table table, GlobalUniqueKey key) {
    this.table = table;
    sql = new KeySql(table, key);
    router = new RowRouter(table);
    Table claims = catalog.findTable(key.claims()).orElseThrow();
    String name = key.claims().toSql();
    lockClaims =
        createStatement(
            Access.WRITE,
            claims,
            """
            INSERT INTO %s AS c SELECT digest, shard_key FROM %s ORDER BY digest
            ON CONFLICT (digest) DO UPDATE SET shard_key = c.shard_key
            RETURNING digest, shard_key, xmax = 0"""
                .formatted(name, INPUT));
    updateClaims =
        createStatement(
            Access.WRITE,
            claims,
            "INSERT INTO %s SELECT digest, shard_key FROM %s ON CONFLICT (digest) DO UPDATE SET shard_key = excluded.shard_key"
                .formatted(name, INPUT));
    // The holder of a locked claim may be waiting for the deleted row.
    deleteClaims =
        createStatement(
            Access.WRITE,
            claims,
            """
            DELETE FROM %1$s WHERE digest = ANY (ARRAY(
              SELECT (SELECT digest FROM %1$s c WHERE (c.digest, c.shard_key) = (k.digest, k.shard_key)
                         FOR UPDATE SKIP LOCKED) FROM %2$s))"""
                .formatted(name, INPUT));
    readClaim =
        createStatement(
            Access.READ, claims, "SELECT shard_key, xmin FROM " + name + " WHERE digest = $1");
    String search =
        "SELECT digest FROM %s WHERE EXISTS (SELECT FROM %s t WHERE %s"
            .formatted(
                INPUT, table.name().toSql(), sql.formatMatch("t", "k.key_values::pg_catalog.json"));
    // KEY SHARE does not conflict with a change of an expression or a predicate.
    lockRows =
        createStatement(
            Access.WRITE,
            table,
            "%s AND %s = k.shard_key FOR %s)"
                .formatted(
                    search,
                    KeySql.formatShardKey(table, "t"),
                    sql.isPlain() ? "KEY SHARE" : "SHARE"));
    findRows = createStatement(Access.READ, table, search + " OFFSET 0)");
  }

  public static String formatCreateTable(TableName name) {
    return "CREATE TABLE "
        + name.toSql()
        + " (digest pg_catalog.uuid PRIMARY KEY, shard_key pg_catalog.text)";
  }

  KeySql getSql() {
    return sql;
  }

  /** Fills an empty claim table. Fails with 23505 if two rows have the same key. */
  public CompletableFuture<Void> claimExistingRows(ShardGateway gateway) {
    String query =
        "SELECT %s, %s FROM %s t"
            .formatted(
                sql.formatKeyColumns("t"), KeySql.formatShardKey(table, "t"), table.name().toSql());
    var statement =
        new ShardStatement(
            query, query + " WHERE " + table.formatBucketFilter("t", 1), new int[0], Access.READ);
    return gateway
        .scatterCall(BucketSet.ALL, _ -> new ShardCall(statement, Parameters.EMPTY))
        .thenCompose(
            replies ->
                Results.consumeBatches(
                    concatenateReplies(replies), rows -> claimBatch(gateway, rows)))
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> claimBatch(ShardGateway gateway, RowBatch rows) {
    List<Claim> claims =
        rows.decodeRows().stream()
            .map(row -> Claim.decodeColumns(row, 0, Claim.decodeText(row[2])))
            .filter(Objects::nonNull)
            .toList();
    return claimWrittenKeys(gateway, claims)
        .thenAccept(
            duplicate -> {
              if (duplicate.isPresent()) {
                throw sql.createViolation(
                    duplicate.get().keyValues(), "could not create unique index", "is duplicated");
              }
            });
  }

  /**
   * Claims the keys of rows that the transaction has written. Returns one that another row has too.
   */
  CompletableFuture<Optional<Claim>> claimWrittenKeys(ShardGateway gateway, List<Claim> claims) {
    var digests = new HashSet<UUID>();
    for (Claim claim : claims) {
      if (!digests.add(claim.digest())) {
        return completedFuture(Optional.of(claim));
      }
    }
    return acquireClaims(gateway, claims, /* areWritten= */ true)
        .thenApply(
            holders ->
                claims.stream().filter(claim -> holders.containsKey(claim.digest())).findFirst());
  }

  /**
   * Claims distinct keys of rows that are about to be written. Returns the shard key of each
   * existing row that has one of them, and locks those rows.
   */
  CompletableFuture<Map<UUID, String>> reserveKeys(ShardGateway gateway, List<Claim> claims) {
    return acquireClaims(gateway, claims, /* areWritten= */ false);
  }

  private CompletableFuture<Map<UUID, String>> acquireClaims(
      ShardGateway gateway, List<Claim> claims, boolean areWritten) {
    Map<UUID, Claim> claimsByDigest =
        claims.stream().collect(Collectors.toMap(Claim::digest, claim -> claim));
    var holders = new HashMap<UUID, String>();
    var takeovers = new HashMap<UUID, Claim>();
    var suspects = new ArrayList<Claim>();
    return scatterClaims(gateway, lockClaims, claims, ClaimStore::getClaimBucket)
        .thenCompose(
            rows -> {
              for (byte[][] row : rows) {
                Claim claim = requireNonNull(claimsByDigest.get(decodeDigest(row)));
                String holder = Claim.decodeText(row[1]);
                boolean isNew = row[2][0] == 't';
                boolean isOwn = Objects.equals(holder, claim.shardKey());
                if (!isOwn && claim.shardKey() != null) {
                  takeovers.put(claim.digest(), claim);
                }
                // The local index has already compared a written row with those of its shard key.
                if (holder != null && !isNew && !(isOwn && areWritten)) {
                  suspects.add(claim.withShardKey(holder));
                }
              }
              return scatterClaims(gateway, lockRows, suspects, this::getRowBucket);
            })
        .thenCompose(
            rows -> {
              Set<UUID> found =
                  rows.stream().map(ClaimStore::decodeDigest).collect(Collectors.toSet());
              for (Claim suspect : suspects) {
                if (found.contains(suspect.digest())) {
                  holders.put(suspect.digest(), requireNonNull(suspect.shardKey()));
                  takeovers.remove(suspect.digest());
                }
              }
              return scatterClaims(
                  gateway,
                  updateClaims,
                  List.copyOf(takeovers.values()),
                  ClaimStore::getClaimBucket);
            })
        .thenApply(_ -> holders);
  }

  /** Removes the claims of rows that the transaction has deleted, unless they are locked. */
  CompletableFuture<?> releaseClaims(ShardGateway gateway, List<Claim> claims) {
    return scatterClaims(gateway, deleteClaims, claims, ClaimStore::getClaimBucket);
  }

  /**
   * Tests whether the shard that would store a row of {@code claims} has any row with its key. For
   * a reserved key that no row holds, that is an outdated copy from a moving bucket.
   */
  CompletableFuture<Boolean> hasAnyCopy(ShardGateway gateway, List<Claim> claims) {
    CompletableFuture<List<byte[][]>> rows =
        claims.stream().allMatch(claim -> claim.shardKey() != null)
            ? scatterClaims(gateway, findRows, claims, this::getRowBucket)
            : gateway
                .scatterCall(BucketSet.ALL, _ -> createCall(findRows, claims))
                .thenCompose(ClaimStore::collectRows);
    return rows.thenApply(found -> !found.isEmpty());
  }

  /** Returns the claim's shard key and the version of its row, or an empty list. */
  CompletableFuture<List<@Nullable String>> readClaim(ShardGateway gateway, UUID digest) {
    return gateway
        .execute(
            Buckets.hashUuid(digest),
            new ShardCall(readClaim, Parameters.ofText(digest.toString())))
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .flatMap(Arrays::stream)
                    .map(Claim::decodeText)
                    .toList());
  }

  private static CompletableFuture<List<byte[][]>> scatterClaims(
      ShardGateway gateway,
      ShardStatement statement,
      List<Claim> claims,
      ToIntFunction<Claim> bucketOf) {
    if (claims.isEmpty()) {
      return completedFuture(List.of());
    }
    var rows = new RowsByBucket(claims.stream().mapToInt(bucketOf).toArray());
    return gateway
        .scatterCall(
            rows.getBuckets(),
            share ->
                createCall(
                    statement, Arrays.stream(rows.findRows(share)).mapToObj(claims::get).toList()))
        .thenCompose(ClaimStore::collectRows);
  }

  private static ShardCall createCall(ShardStatement statement, List<Claim> claims) {
    return new ShardCall(statement, Parameters.ofText(new String(Json.encode(claims), UTF_8)));
  }

  /** No statement returns more than one short row for each claim. */
  private static CompletableFuture<List<byte[][]>> collectRows(List<ShardResult> replies) {
    return Results.collectRows(concatenateReplies(replies), Integer.MAX_VALUE)
        .thenApply(result -> result.rows().decodeRows());
  }

  private static Result concatenateReplies(List<ShardResult> replies) {
    return Results.concatenate(replies.stream().map(ShardResult::result).toList());
  }

  private static UUID decodeDigest(byte[][] row) {
    return UUID.fromString(new String(row[0], UTF_8));
  }

  private static int getClaimBucket(Claim claim) {
    return Buckets.hashUuid(claim.digest());
  }

  private int getRowBucket(Claim claim) {
    return router.findBucket(
        TypeOids.UNKNOWN, false, requireNonNull(claim.shardKey()).getBytes(UTF_8));
  }

  private static ShardStatement createStatement(Access access, Table target, String text) {
    List<TableName> names = List.of(target.name());
    boolean isRead = access == Access.READ;
    return new ShardStatement(text, null, new int[1], access, WriteScope.EMPTY)
        .withEffects(new Effects(names, isRead ? List.of() : names, Set.of()));
  }
}
