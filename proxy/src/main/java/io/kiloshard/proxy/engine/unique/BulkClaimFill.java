package io.kiloshard.proxy.engine.unique;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.engine.exchange.BulkTransfer;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Fills an empty claim table in the order of the digests, by a {@link BulkTransfer}. Of several
 * rows with one key, one gets the claim, and all are left to the caller.
 */
public final class BulkClaimFill {
  static final String NO_ROWS = "false";
  static final String ALL_ROWS = "true";

  private static final int MAX_REPEATED_COUNT = 10_000;

  private static final List<ResultColumn> COLUMNS =
      List.of(
          new ResultColumn("digest", TypeOids.UUID, "pg_catalog.uuid", null, true),
          new ResultColumn("shard_key", TypeOids.TEXT, "pg_catalog.text", null, true));

  /** The first three bytes. */
  private static final String POSITION =
      "pg_catalog.get_byte(pg_catalog.uuid_send(e.digest), 0) * 65536"
          + " + pg_catalog.get_byte(pg_catalog.uuid_send(e.digest), 1) * 256"
          + " + pg_catalog.get_byte(pg_catalog.uuid_send(e.digest), 2)";

  private static final String INSERT_CLAIMS =
      """
                WITH sorted AS (SELECT *, digest = pg_catalog.lag(digest) OVER (ORDER BY digest) AS is_repeated FROM %s),
                     stored AS (INSERT INTO %s SELECT digest, shard_key FROM sorted WHERE is_repeated IS NOT TRUE)
                SELECT DISTINCT digest FROM sorted WHERE is_repeated LIMIT %s""";

  /** Also returns the keys that already have a claim. */
  private static final String ADD_CLAIMS =
      """
      WITH input AS (SELECT * FROM %s),
           stored AS (INSERT INTO %s SELECT digest, shard_key FROM input ORDER BY digest ON CONFLICT DO NOTHING RETURNING digest)
      SELECT DISTINCT digest FROM (SELECT digest FROM input EXCEPT ALL SELECT digest FROM stored) skipped LIMIT %s""";

  private final ClaimStore store;
  private final ShardGateway gateway;
  private final Set<UUID> repeatedDigests = new HashSet<>();

  public BulkClaimFill(ClaimStore store, ShardGateway gateway) {
    this.store = store;
    this.gateway = gateway;
  }

  /** Requires a SHARE lock on the table. Fails with 23505 if two rows have the same key. */
  public CompletableFuture<Void> claimAllRows() {
    return claimRemainingRows(claimDistinctKeys());
  }

  /** As {@link #claimAllRows}, for a claim table that is not empty. */
  public CompletableFuture<Void> addAllRows() {
    return claimRemainingRows(transferClaims(ADD_CLAIMS));
  }

  private CompletableFuture<Void> claimRemainingRows(CompletableFuture<String> transfer) {
    return transfer.thenCompose(
        condition ->
            store.visitRows(
                gateway,
                condition.equals(NO_ROWS) ? BucketSet.EMPTY : BucketSet.ALL,
                _ -> condition,
                claims -> store.claimBatch(gateway, claims)));
  }

  /** Returns a condition for the rows {@code t} that may still lack their claims. */
  CompletableFuture<String> claimDistinctKeys() {
    return transferClaims(INSERT_CLAIMS);
  }

  private CompletableFuture<String> transferClaims(String storeFormat) {
    KeySql sql = store.getSql();
    Table table = sql.table();
    TableName claims = sql.key().claims();
    var definition =
        new BulkTransfer.Definition(
            table,
            new TableName(table.name().schema(), sql.key().name()),
            gateway.getCatalog().findTable(claims).orElseThrow(),
            COLUMNS,
            "SELECT %s AS digest, %s AS shard_key FROM %s t WHERE true"
                .formatted(
                    sql.formatUuidDigest("t"),
                    KeySql.formatShardKey(table, "t"),
                    table.name().toSql()),
            POSITION,
            rows -> storeFormat.formatted(rows, claims.toSql(), MAX_REPEATED_COUNT));
    return new BulkTransfer(gateway, definition, this::recordRepeated)
        .tryTransferRows()
        .thenApply(isTransferred -> isTransferred ? formatRemainingRows() : ALL_ROWS);
  }

  private void recordRepeated(RowBatch rows) {
    if (repeatedDigests.size() < MAX_REPEATED_COUNT) {
      repeatedDigests.addAll(ClaimStore.decodeDigests(rows.decodeRows()));
    }
  }

  private String formatRemainingRows() {
    if (repeatedDigests.isEmpty()) {
      return NO_ROWS;
    }
    return repeatedDigests.size() >= MAX_REPEATED_COUNT
        ? ALL_ROWS
        : "%s = ANY ('{%s}'::pg_catalog.uuid[])"
            .formatted(
                store.getSql().formatUuidDigest("t"),
                repeatedDigests.stream().map(UUID::toString).collect(joining(",")));
  }
}
