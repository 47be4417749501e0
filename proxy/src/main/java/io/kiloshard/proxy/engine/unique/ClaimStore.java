package io.kiloshard.proxy.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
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
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transaction.EarlyClaims;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.KeySql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the claims of one global unique key. The lock on a claim serializes the writers
 * of its key. A claim proves nothing about its row, so a writer that finds one looks for the row,
 * and takes the claim over if there is none. See journal/global-unique-keys.md. Immutable.
 */
public final class ClaimStore {
  /**
   * Excludes the rows {@code t} whose xmin seems to follow the statement's snapshot. A frozen row
   * keeps its xmin, and {@code age} is a signed 32-bit difference, so it does after 2^31 IDs.
   */
  static final String HAS_COMPARABLE_XMIN =
      "pg_catalog.age(t.xmin) >= (SELECT pg_catalog.age(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.xid))";

  public static final String SHARD_KEY = "digest";

  static final String INPUT =
      "pg_catalog.json_to_recordset($1) k(digest pg_catalog.uuid, shard_key pg_catalog.text, key_values pg_catalog.text)";

  final ShardStatement insertPendingClaim;
  final ShardStatement deletePendingClaim;
  private final KeySql sql;
  private final Table table;
  private final RowRouter router;
  private final UnchangedKeys unchangedKeys;
  private final ShardStatement lockClaims;
  private final ShardStatement lockClaimsUnlessBusy;
  private final ShardStatement lockClaimsUnlessOwn;
  private final ShardStatement updateClaims;
  private final ShardStatement deleteClaims;
  private final ShardStatement readClaim;
  private final ShardStatement readClaims;
  private final ShardStatement readSnapshotClaim;
  private final ShardStatement readSnapshotClaims;
  private final ShardStatement lockRows;
  private final ShardStatement lockRowsForUpdate;
  private final ShardStatement findRows;
  private final ShardStatement findRowsBesideHolders;
  private final ShardStatement findHeldClaims;
  private final ShardStatement findCommittedRow;

  /** The partitions of a table share its claims, so the holder of one is looked up in all. */
  public ClaimStore(Catalog catalog, Table ownTable, GlobalUniqueKey key) {
    table = catalog.getPartitionRoot(ownTable);
    sql = new KeySql(ownTable, key);
    router = new RowRouter(table);
    Table claims = catalog.findTable(key.claims()).orElseThrow();
    String name = key.claims().toSql();
    unchangedKeys = new UnchangedKeys(sql, this::getRowBucket);
    lockClaims = createClaimLock(claims, "");
    String hasNoOwnClaim =
        " WHERE NOT EXISTS (SELECT FROM %s own WHERE (own.digest, own.shard_key) = (k.digest, k.shard_key) OFFSET 0)"
            .formatted(name);
    lockClaimsUnlessOwn = createClaimLock(claims, hasNoOwnClaim);
    lockClaimsUnlessBusy =
        createClaimLock(
            claims,
            "%s OR EXISTS (SELECT FROM %s free WHERE (free.digest, free.shard_key) = (k.digest, k.shard_key) FOR NO KEY UPDATE SKIP LOCKED)"
                .formatted(hasNoOwnClaim, name));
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
    String claimQuery = "SELECT shard_key, xmin FROM " + name + " WHERE digest = $1";
    String digests = "pg_catalog.json_array_elements_text($1)::pg_catalog.uuid";
    String claimsQuery =
        "SELECT digest, shard_key, xmin FROM %s WHERE digest = ANY (ARRAY(SELECT %s))"
            .formatted(name, digests);
    readClaim = createStatement(Access.READ, claims, claimQuery);
    readClaims = createStatement(Access.READ, claims, claimsQuery);
    // A refill gives the table a new file, and an earlier snapshot sees none of its claims.
    String precedesRefill =
        ("NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = %s::pg_catalog.regclass::pg_catalog.oid"
                + " AND relfilenode = pg_catalog.pg_relation_filenode(oid::pg_catalog.regclass))")
            .formatted(SqlText.quoteLiteral(name));
    readSnapshotClaim =
        createStatement(
            Access.READ,
            claims,
            claimQuery + " UNION ALL SELECT NULL, NULL WHERE " + precedesRefill);
    readSnapshotClaims =
        createStatement(
            Access.READ,
            claims,
            "%s UNION ALL SELECT %s, NULL, NULL WHERE %s"
                .formatted(claimsQuery, digests, precedesRefill));
    String search =
        "SELECT digest FROM %s WHERE EXISTS (SELECT FROM %s t WHERE %s"
            .formatted(
                INPUT, table.name().toSql(), sql.formatMatch("t", "k.key_values::pg_catalog.json"));
    String rowLock =
        "%s AND %s = k.shard_key FOR ".formatted(search, KeySql.formatShardKey(table, "t"));
    // KEY SHARE does not conflict with a change of an expression or a predicate.
    lockRows =
        createStatement(Access.WRITE, table, rowLock + (sql.isPlain() ? "KEY SHARE)" : "SHARE)"));
    lockRowsForUpdate = createStatement(Access.WRITE, table, rowLock + "NO KEY UPDATE)");
    findRows = createStatement(Access.READ, table, search + " OFFSET 0)");
    findRowsBesideHolders =
        createStatement(
            Access.READ,
            table,
            "%s AND %s <> k.shard_key OFFSET 0)"
                .formatted(search, KeySql.formatShardKey(table, "t")));
    findHeldClaims =
        createStatement(
            Access.READ,
            table,
            "%s AND %s = k.shard_key OFFSET 0)"
                .formatted(search, KeySql.formatShardKey(table, "t")));
    // A subtransaction has a higher ID than its parent, and a snapshot lists only the parent.
    findCommittedRow =
        createStatement(
            Access.READ,
            table.name(),
            """
            %s AND %s = k.shard_key AND %s AND t.xmax::pg_catalog.text <> $2 AND pg_catalog.age(t.xmin) <= ANY (
              SELECT pg_catalog.age(pg_catalog.pg_snapshot_xmax($3::pg_catalog.text::pg_catalog.pg_snapshot)::pg_catalog.xid)
              UNION ALL
              SELECT pg_catalog.age(x::pg_catalog.xid) FROM pg_catalog.pg_snapshot_xip($3::pg_catalog.text::pg_catalog.pg_snapshot) x
               WHERE pg_catalog.pg_xact_status(x) = 'committed') OFFSET 0)"""
                .formatted(search, KeySql.formatShardKey(table, "t"), HAS_COMPARABLE_XMIN),
            3);
    insertPendingClaim =
        createStatement(
            Access.BATCHED_WRITE,
            claims.name(),
            "INSERT INTO " + name + " VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
            3);
    deletePendingClaim =
        createStatement(
            Access.BATCHED_WRITE,
            claims.name(),
            "DELETE FROM " + name + " WHERE digest = $1 AND shard_key = $2 AND token = $3",
            3);
  }

  private ShardStatement createClaimLock(Table claims, String whereClause) {
    return createStatement(
        Access.WRITE,
        claims,
        """
        INSERT INTO %s AS c SELECT digest, shard_key FROM %s%s ORDER BY digest
        ON CONFLICT (digest) DO UPDATE SET token = CASE WHEN c.token > 0 THEN -c.token END
        RETURNING digest, shard_key, xmax = 0, token, pg_catalog.has_any_column_privilege(%s::pg_catalog.regclass, 'UPDATE')"""
            .formatted(
                claims.name().toSql(),
                INPUT,
                whereClause,
                SqlText.quoteLiteral(table.name().toSql())));
  }

  KeySql getSql() {
    return sql;
  }

  EarlyClaims.Key createKey(UUID digest, @Nullable String shardKey) {
    return new EarlyClaims.Key(sql.key().claims(), digest, shardKey);
  }

  /** Passes the keys of the rows in {@code buckets} to {@code action}, one batch at a time. */
  CompletableFuture<Void> visitRows(
      ShardGateway gateway,
      BucketSet buckets,
      Function<List<Claim>, CompletableFuture<Void>> action) {
    return visitRows(gateway, buckets, _ -> "true", action);
  }

  /** Visits only the rows {@code t} that match the condition for their shard's buckets. */
  CompletableFuture<Void> visitRows(
      ShardGateway gateway,
      BucketSet buckets,
      Function<BucketSet, String> conditionFactory,
      Function<List<Claim>, CompletableFuture<Void>> action) {
    if (buckets.isEmpty()) {
      return completedFuture(null);
    }
    return gateway
        .scatterCall(buckets, share -> createScan(conditionFactory.apply(share)))
        .thenCompose(
            replies ->
                Results.consumeBatches(
                    concatenateReplies(replies), rows -> action.apply(decodeClaims(rows))))
        .thenRun(() -> {});
  }

  private ShardCall createScan(String condition) {
    String query =
        "SELECT %s, %s FROM %s t WHERE %s"
            .formatted(
                sql.formatKeyColumns("t"),
                KeySql.formatShardKey(table, "t"),
                sql.table().name().toSql(),
                condition);
    return new ShardCall(
        new ShardStatement(
            query, query + " AND " + table.formatBucketFilter("t", 1), new int[0], Access.READ),
        Parameters.EMPTY);
  }

  private static List<Claim> decodeClaims(RowBatch rows) {
    return rows.decodeRows().stream()
        .map(row -> Claim.decodeColumns(row, 0, Claim.decodeText(row[2])))
        .filter(Objects::nonNull)
        .toList();
  }

  CompletableFuture<Void> claimBatch(ShardGateway gateway, List<Claim> claims) {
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
    return new ClaimAcquisition(this, gateway, ClaimAcquisition.Purpose.WRITTEN_ROWS)
        .acquireClaims(claims)
        .thenApply(
            holders ->
                claims.stream().filter(claim -> holders.containsKey(claim.digest())).findFirst());
  }

  /**
   * Claims distinct keys of rows that are about to be written. Returns the shard key of each
   * existing row that has one of them, and locks those rows.
   */
  CompletableFuture<Map<UUID, String>> reserveKeys(
      ShardGateway gateway, List<Claim> claims, ClaimAcquisition.Purpose purpose) {
    return new ClaimAcquisition(this, gateway, purpose).acquireClaims(claims);
  }

  /**
   * As {@link #lockClaims} for written rows, but waits for no claim of a key that its row had
   * before the transaction. The holder of that claim may be waiting for the row.
   */
  CompletableFuture<List<byte[][]>> lockChangedClaims(ShardGateway gateway, List<Claim> claims) {
    // With one snapshot, a row lock on a claim that has been deleted since would give 40001.
    ShardStatement statement =
        gateway.hasSingleSnapshot() ? lockClaimsUnlessOwn : lockClaimsUnlessBusy;
    return scatterClaims(gateway, statement, claims, ClaimStore::getClaimBucket)
        .thenCompose(
            rows -> {
              Set<UUID> locked = decodeDigests(rows);
              List<Claim> skipped =
                  claims.stream().filter(claim -> !locked.contains(claim.digest())).toList();
              return unchangedKeys
                  .listChangedKeys(gateway, skipped)
                  .thenCompose(changed -> lockClaims(gateway, changed, /* locksInOrder= */ false))
                  .thenApply(others -> Stream.concat(rows.stream(), others.stream()).toList());
            });
  }

  /**
   * Locks or creates the claims. Each row has the digest, the shard key, whether the claim is new,
   * the negated token if its row may still be on its way, and whether the user may lock that row.
   * With {@code locksInOrder}, it locks on one shard after another.
   */
  CompletableFuture<List<byte[][]>> lockClaims(
      ShardGateway gateway, List<Claim> claims, boolean locksInOrder) {
    if (!locksInOrder) {
      return scatterClaims(gateway, lockClaims, claims, ClaimStore::getClaimBucket);
    }
    var claimsByBucket =
        new RowsByBucket(claims.stream().mapToInt(ClaimStore::getClaimBucket).toArray());
    var rows = new ArrayList<byte[][]>();
    return Futures.runSequentially(
            gateway.splitByShard(claimsByBucket.getBuckets()),
            share ->
                lockClaims(
                        gateway,
                        Arrays.stream(claimsByBucket.findRows(share))
                            .mapToObj(claims::get)
                            .toList(),
                        /* locksInOrder= */ false)
                    .thenAccept(rows::addAll))
        .thenApply(_ -> rows);
  }

  CompletableFuture<?> updateClaims(ShardGateway gateway, List<Claim> claims) {
    return scatterClaims(gateway, updateClaims, claims, ClaimStore::getClaimBucket);
  }

  /**
   * Locks the rows that have the keys and shard keys of {@code claims}, and returns their digests.
   * With {@code forUpdate}, it takes the lock of an UPDATE instead of one that only keeps the key.
   */
  CompletableFuture<Set<UUID>> lockRows(
      ShardGateway gateway, List<Claim> claims, boolean forUpdate) {
    return scatterClaims(
            gateway, forUpdate ? lockRowsForUpdate : lockRows, claims, this::getRowBucket)
        .thenApply(ClaimStore::decodeDigests);
  }

  /** Returns those of {@code claims} that have a visible row, by digest. It takes no lock. */
  CompletableFuture<Map<UUID, Claim>> findHeldClaims(ShardGateway gateway, List<Claim> claims) {
    if (claims.isEmpty()) {
      return completedFuture(Map.of());
    }
    return scatterRecords(gateway, findHeldClaims, claims, this::getRowBucket)
        .thenCompose(ClaimStore::collectRows)
        .thenApply(
            rows -> {
              Set<UUID> digests = decodeDigests(rows);
              return claims.stream()
                  .filter(claim -> digests.contains(claim.digest()))
                  .collect(Collectors.toMap(Claim::digest, claim -> claim));
            });
  }

  /**
   * Tests whether {@code claim} has a committed row that the shard's transaction {@code xid} has
   * neither changed nor had in its snapshot. A subtransaction changes a row under another ID.
   */
  CompletableFuture<Boolean> hasCommittedRow(
      ShardGateway gateway, Claim claim, String xid, String snapshot) {
    return gateway
        .withoutTransaction()
        .execute(
            getRowBucket(claim),
            new ShardCall(
                findCommittedRow,
                createArguments(List.of(claim)).appendTexts(List.of(xid, snapshot))))
        .thenApply(result -> result.rows().rowCount() > 0);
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
                .scatterCall(BucketSet.ALL, _ -> new ShardCall(findRows, createArguments(claims)))
                .thenCompose(ClaimStore::collectRows);
    return rows.thenApply(found -> !found.isEmpty());
  }

  /**
   * Tests whether the shard of a holder in {@code claims} has a second row with its key. A move
   * stores an outdated copy even if an owned row has taken its key since.
   */
  CompletableFuture<Boolean> hasCopyBesideHolder(ShardGateway gateway, List<Claim> claims) {
    return claims.isEmpty()
        ? completedFuture(false)
        : scatterRecords(gateway, findRowsBesideHolders, claims, this::getRowBucket)
            .thenCompose(ClaimStore::collectRows)
            .thenApply(rows -> !rows.isEmpty());
  }

  /** Returns the shard key of each version in a result of {@link #readClaim}. */
  static Stream<@Nullable String> listShardKeys(List<@Nullable String> claim) {
    return IntStream.range(0, claim.size() / 2).mapToObj(index -> claim.get(2 * index));
  }

  /**
   * Tests a result of {@link #readClaim} for the NULL version which says that the transaction's
   * snapshot is older than the claims.
   */
  static boolean precedesRefill(List<@Nullable String> claim) {
    return IntStream.range(0, claim.size() / 2).anyMatch(index -> claim.get(2 * index + 1) == null);
  }

  /**
   * Returns the shard key and the row version of each visible version of the claim. A transaction
   * with one snapshot sees two if it has claimed a key that another has released since.
   */
  CompletableFuture<List<@Nullable String>> readClaim(ShardGateway gateway, UUID digest) {
    return executeOnClaim(
            gateway, gateway.hasSingleSnapshot() ? readSnapshotClaim : readClaim, digest)
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .flatMap(Arrays::stream)
                    .map(Claim::decodeText)
                    .toList());
  }

  /** As {@link #readClaim}, for those of {@code digests} that have a claim. */
  CompletableFuture<Map<UUID, List<@Nullable String>>> readClaims(
      ScatterGateway gateway, Collection<UUID> digests) {
    if (digests.isEmpty()) {
      return completedFuture(Map.of());
    }
    return scatterRecords(
            gateway,
            gateway.hasSingleSnapshot() ? readSnapshotClaims : readClaims,
            List.copyOf(digests),
            Buckets::hashUuid)
        .thenCompose(ClaimStore::collectRows)
        .thenApply(
            rows ->
                rows.stream()
                    .collect(
                        Collectors.toMap(
                            ClaimStore::decodeDigest,
                            row -> Arrays.stream(row).skip(1).map(Claim::decodeText).toList(),
                            (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList())));
  }

  /**
   * Runs {@code statement} on one claim. Its parameters are the digest and {@code otherArguments}.
   */
  static CompletableFuture<Result> executeOnClaim(
      ShardGateway gateway, ShardStatement statement, UUID digest, String... otherArguments) {
    Parameters arguments =
        Parameters.ofText(digest.toString()).appendTexts(List.of(otherArguments));
    gateway.expectMoreRounds();
    long keyHash = ShardKeys.getHash(TypeOids.UUID, TypeOids.UUID, false, arguments.values()[0]);
    return gateway.execute(
        Buckets.hashUuid(digest), new ShardCall(statement, arguments).withRouting(keyHash, false));
  }

  /** Sends to each shard its share of {@code records}, as a JSON array. */
  static <T> CompletableFuture<List<ShardResult>> scatterRecords(
      ScatterGateway gateway,
      ShardStatement statement,
      List<T> records,
      ToIntFunction<T> bucketOf) {
    var rows = new RowsByBucket(records.stream().mapToInt(bucketOf).toArray());
    return gateway.scatterCall(
        rows.getBuckets(),
        share ->
            new ShardCall(
                statement,
                createArguments(
                    Arrays.stream(rows.findRows(share)).mapToObj(records::get).toList())));
  }

  private static CompletableFuture<List<byte[][]>> scatterClaims(
      ShardGateway gateway,
      ShardStatement statement,
      List<Claim> claims,
      ToIntFunction<Claim> bucketOf) {
    claims.forEach(claim -> gateway.getEarlyClaims().forgetKey(claim.digest()));
    return claims.isEmpty()
        ? completedFuture(List.of())
        : scatterRecords(gateway, statement, claims, bucketOf).thenCompose(ClaimStore::collectRows);
  }

  private static Parameters createArguments(List<?> records) {
    return Parameters.ofText(new String(Json.encode(records), UTF_8));
  }

  /** No statement returns more than one short row for each claim. */
  static CompletableFuture<List<byte[][]>> collectRows(List<ShardResult> replies) {
    return Results.collectRows(concatenateReplies(replies), Integer.MAX_VALUE)
        .thenApply(result -> result.rows().decodeRows());
  }

  private static Result concatenateReplies(List<ShardResult> replies) {
    return Results.concatenate(replies.stream().map(ShardResult::result).toList());
  }

  static UUID decodeDigest(byte[][] row) {
    return UUID.fromString(new String(row[0], UTF_8));
  }

  static Set<UUID> decodeDigests(List<byte[][]> rows) {
    return rows.stream().map(ClaimStore::decodeDigest).collect(Collectors.toSet());
  }

  private static int getClaimBucket(Claim claim) {
    return Buckets.hashUuid(claim.digest());
  }

  int getRowBucket(Claim claim) {
    return findRowBucket(requireNonNull(claim.shardKey()));
  }

  int findRowBucket(String shardKey) {
    return router.findBucket(TypeOids.UNKNOWN, false, shardKey.getBytes(UTF_8));
  }

  SqlException createOutdatedCopyError() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not check unique constraint \"%s\" during a bucket move"
                .formatted(sql.key().name()))
        .withHint("The conflicting row may be an outdated copy. Retry the transaction.");
  }

  static ShardStatement createStatement(
      Access access, TableName target, String text, int parameterCount) {
    List<TableName> names = List.of(target);
    return new ShardStatement(text, null, new int[parameterCount], access, WriteScope.EMPTY)
        .withEffects(new Effects(names, access == Access.READ ? List.of() : names, Set.of()));
  }

  private static ShardStatement createStatement(Access access, Table target, String text) {
    return createStatement(access, target.name(), text, 1);
  }
}
