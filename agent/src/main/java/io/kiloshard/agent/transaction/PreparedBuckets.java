package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardStatement;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Stores the written buckets of a prepared transaction in the key of a shared advisory lock, which
 * PostgreSQL keeps through restarts and failovers. A transaction without that lock may have written
 * any bucket.
 */
final class PreparedBuckets {
  private static final int LOCK_CLASS = 0x4b53_5042;
  private static final int BUCKET_BITS = Integer.bitCount(Buckets.MASK);
  private static final int MAX_BUCKET_COUNT = Integer.SIZE / BUCKET_BITS;

  private static final ShardStatement LOCK =
      Command.createStatement(
          "SELECT pg_catalog.pg_try_advisory_xact_lock_shared(%d, $1)".formatted(LOCK_CLASS));

  private static final String SELECT_KEYS =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_locks WHERE pid IS NULL)
      SELECT gid, pg_catalog.min(a.objid::int8)
        FROM pg_catalog.pg_prepared_xacts p
        JOIN locks x ON x.transactionid = p.transaction AND x.mode = 'ExclusiveLock'
        JOIN locks a ON a.virtualtransaction = x.virtualtransaction
       WHERE a.locktype = 'advisory' AND a.objsubid = 2 AND a.classid = %d
       GROUP BY gid HAVING pg_catalog.count(*) = 1
      """
          .formatted(LOCK_CLASS);

  private PreparedBuckets() {}

  /** Returns the command that must precede PREPARE, unless the key cannot hold {@code buckets}. */
  static Optional<Command> createCommand(BucketSet buckets) {
    int[] numbers = buckets.stream().limit(MAX_BUCKET_COUNT + 1).toArray();
    if (numbers.length == 0 || numbers.length > MAX_BUCKET_COUNT) {
      return Optional.empty();
    }
    int key = 0;
    for (int index = 0; index < MAX_BUCKET_COUNT; index++) {
      key = (key << BUCKET_BITS) | numbers[index % numbers.length];
    }
    return Optional.of(new Command(LOCK, Parameters.ofText(Integer.toString(key))));
  }

  static Map<PreparedName, BucketSet> load(Connection connection) throws SQLException {
    var bucketsByName = new HashMap<PreparedName, BucketSet>();
    try (var query = connection.createStatement();
        var rows = query.executeQuery(SELECT_KEYS)) {
      while (rows.next()) {
        long key = rows.getLong(2);
        int[] numbers = new int[MAX_BUCKET_COUNT];
        for (int index = 0; index < numbers.length; index++) {
          numbers[index] = (int) (key >> (index * BUCKET_BITS)) & Buckets.MASK;
        }
        PreparedName.parse(rows.getString(1))
            .ifPresent(name -> bucketsByName.put(name, BucketSet.of(numbers)));
      }
    }
    return bucketsByName;
  }
}
