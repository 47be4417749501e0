package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Revokes the tokens of {@link PendingClaim}s, so that their rows cannot arrive any more. A
 * revocation lives in the bucket of that row, where {@code kiloshard.check_claim} tests it.
 */
public final class Revocations {
  public static final TableName TABLE_NAME =
      new TableName(GlobalUniqueKey.CLAIM_SCHEMA, "revocations");
  public static final String SHARD_KEY = "bucket_key";
  public static final String CREATE_TABLE =
      "CREATE TABLE "
          + TABLE_NAME.toSql()
          + " (token pg_catalog.int8, bucket_key pg_catalog.int8, PRIMARY KEY (token, bucket_key))";

  private static final int RANDOM_BIT_COUNT = 20;

  private static final int MAX_TOKEN_LOCK_COUNT = 4;

  /** For each bucket, an integer that hashes to it. */
  private static final long[] BUCKET_KEYS = findBucketKeys();

  /** Each revocation also deletes those of its bucket that are older than a day. */
  private static final ShardStatement REVOKE_TOKENS =
      ClaimStore.createStatement(
          ShardStatement.Access.WRITE,
          TABLE_NAME,
          """
          WITH k AS (SELECT * FROM pg_catalog.json_to_recordset($1) k(token pg_catalog.int8, bucket_key pg_catalog.int8, may_be_running boolean)),
          expired AS (DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM %1$s WHERE token < (SELECT kiloshard.get_claim_token(86400)) AND bucket_key IN (SELECT bucket_key FROM k)
            LIMIT 1000 FOR UPDATE SKIP LOCKED))),
          revoked AS (INSERT INTO %1$s SELECT token, bucket_key FROM k ORDER BY token ON CONFLICT DO NOTHING)
          SELECT pg_catalog.pg_current_xact_id()::pg_catalog.xid::pg_catalog.text,
            pg_catalog.pg_current_snapshot()::pg_catalog.text, (
            SELECT pg_catalog.count(pg_catalog.pg_advisory_xact_lock(lock_key))
            FROM (SELECT DISTINCT CASE WHEN pg_catalog.count(*) OVER () <= %2$d THEN token ELSE kiloshard.get_claim_lock(token) END AS lock_key
                    FROM k WHERE may_be_running ORDER BY 1) locks)"""
              .formatted(TABLE_NAME.toSql(), MAX_TOKEN_LOCK_COUNT),
          1);

  /**
   * One token to revoke.
   *
   * @param mayBeRunning whether its INSERT could be about to commit, so that the revocation must
   *     wait
   */
  record Revocation(long token, long bucketKey, boolean mayBeRunning) {
    static Revocation createRevocation(long token, int bucket, boolean mayBeRunning) {
      return new Revocation(token, BUCKET_KEYS[bucket], mayBeRunning);
    }
  }

  private Revocations() {}

  static long createToken() {
    return Environment.getEpochMillis() << RANDOM_BIT_COUNT
        | Environment.getRandom().nextInt(1 << RANDOM_BIT_COUNT);
  }

  /**
   * Returns one row from each shard, which begins with the ID of its part of the transaction and
   * its snapshot's xmin.
   */
  static CompletableFuture<List<ShardResult>> revokeTokens(
      ShardGateway gateway, List<Revocation> revocations) {
    return ClaimStore.scatterRecords(
        gateway,
        REVOKE_TOKENS,
        revocations,
        revocation -> Buckets.hashInteger(revocation.bucketKey()));
  }

  private static long[] findBucketKeys() {
    long[] keys = new long[Buckets.COUNT];
    for (long key = 1, foundCount = 0; foundCount < keys.length; key++) {
      int bucket = Buckets.hashInteger(key);
      if (keys[bucket] == 0) {
        keys[bucket] = key;
        foundCount++;
      }
    }
    return keys;
  }
}
