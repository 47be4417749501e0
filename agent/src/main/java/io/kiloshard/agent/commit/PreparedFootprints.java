package io.kiloshard.agent.commit;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TableSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * Stores the written shard keys and buckets of a prepared transaction in the keys of shared
 * advisory locks, which PostgreSQL keeps through restarts and failovers. Each lock holds one 32-bit
 * word: a header with the counts of keys and words, two words for each key hash, and then the
 * nonzero parts of a bucket bitmap. A transaction without a complete set of locks may have written
 * any bucket.
 */
public final class PreparedFootprints {
  /** The lock class of a word is this plus its one-based index. */
  private static final int BASE_LOCK_CLASS = 0x4b53_4600;

  private static final int COUNT_BITS = 8;
  private static final int MAX_WORD_COUNT = (1 << COUNT_BITS) - 1;

  /** The higher bits of a bitmap word hold its index. */
  private static final int BUCKETS_PER_WORD = 26;

  private static final ShardStatement LOCK =
      Command.createStatement(
          """
          SELECT pg_catalog.count(pg_catalog.pg_try_advisory_xact_lock_shared(%d OPERATOR(pg_catalog.+) number::pg_catalog.int4, word))
            FROM pg_catalog.unnest($1::pg_catalog.int4[]) WITH ORDINALITY words (word, number)
          """
              .formatted(BASE_LOCK_CLASS));

  private static final String SELECT_WORDS =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_locks WHERE pid IS NULL)
      SELECT gid, pg_catalog.array_agg(a.objid::int4 ORDER BY a.classid)
        FROM pg_catalog.pg_prepared_xacts p
        JOIN locks x ON x.transactionid = p.transaction AND x.mode = 'ExclusiveLock'
        JOIN locks a ON a.virtualtransaction = x.virtualtransaction
       WHERE a.locktype = 'advisory' AND a.objsubid = 2 AND a.classid BETWEEN %1$d + 1 AND %1$d + %2$d
       GROUP BY gid
      HAVING pg_catalog.count(*) = pg_catalog.count(DISTINCT a.classid)
         AND pg_catalog.count(*) = pg_catalog.max(a.classid::int8) - %1$d
      """
          .formatted(BASE_LOCK_CLASS, MAX_WORD_COUNT);

  private PreparedFootprints() {}

  /** Returns the command that must precede PREPARE, unless {@code footprints} cover all buckets. */
  static Optional<Command> createCommand(List<Footprint> footprints) {
    var keyHashes = new LinkedHashSet<Long>();
    BucketSet buckets = BucketSet.EMPTY;
    for (Footprint footprint : footprints) {
      if (footprint.keyHash() != ShardCall.ANY_KEY
          && footprint.buckets().equals(getBucket(footprint.keyHash()))) {
        keyHashes.add(footprint.keyHash());
      } else {
        buckets = buckets.union(footprint.buckets());
      }
    }
    if (buckets.equals(BucketSet.ALL) || (buckets.isEmpty() && keyHashes.isEmpty())) {
      return Optional.empty();
    }
    var words = new ArrayList<Integer>();
    for (long keyHash : keyHashes) {
      words.add((int) (keyHash >> Integer.SIZE));
      words.add((int) keyHash);
    }
    int[] bitmap = new int[Math.ceilDiv(Buckets.COUNT, BUCKETS_PER_WORD)];
    buckets.stream()
        .forEach(bucket -> bitmap[bucket / BUCKETS_PER_WORD] |= 1 << (bucket % BUCKETS_PER_WORD));
    for (int index = 0; index < bitmap.length; index++) {
      if (bitmap[index] != 0) {
        words.add((index << BUCKETS_PER_WORD) | bitmap[index]);
      }
    }
    words.addFirst((keyHashes.size() << COUNT_BITS) | (words.size() + 1));
    var text = new StringJoiner(",", "{", "}");
    words.forEach(word -> text.add(word.toString()));
    return Optional.of(new Command(LOCK, Parameters.ofText(text.toString())));
  }

  /** Returns the stored footprints, each with {@code tables}. */
  public static Map<PreparedName, List<Footprint>> load(Connection connection, TableSet tables)
      throws SQLException {
    var footprintsByName = new HashMap<PreparedName, List<Footprint>>();
    try (var query = connection.createStatement();
        var rows = query.executeQuery(SELECT_WORDS)) {
      while (rows.next()) {
        var words = (Integer[]) rows.getArray(2).getArray();
        int keyCount = words[0] >>> COUNT_BITS;
        if ((words[0] & MAX_WORD_COUNT) == words.length && 2 * keyCount < words.length) {
          PreparedName.parse(rows.getString(1))
              .ifPresent(name -> footprintsByName.put(name, decodeWords(words, keyCount, tables)));
        }
      }
    }
    return footprintsByName;
  }

  private static List<Footprint> decodeWords(Integer[] words, int keyCount, TableSet tables) {
    var footprints = new ArrayList<Footprint>();
    int bitmapIndex = 1 + 2 * keyCount;
    for (int index = 1; index < bitmapIndex; index += 2) {
      long keyHash =
          ((long) words[index] << Integer.SIZE) | Integer.toUnsignedLong(words[index + 1]);
      footprints.add(new Footprint(tables, getBucket(keyHash), keyHash));
    }
    var buckets = new BitSet();
    for (int index = bitmapIndex; index < words.length; index++) {
      for (int bit = 0; bit < BUCKETS_PER_WORD; bit++) {
        if (((words[index] >> bit) & 1) != 0) {
          buckets.set((words[index] >>> BUCKETS_PER_WORD) * BUCKETS_PER_WORD + bit);
        }
      }
    }
    if (!buckets.isEmpty() || footprints.isEmpty()) {
      footprints.add(
          new Footprint(tables, BucketSet.fromPredicate(buckets::get), ShardCall.ANY_KEY));
    }
    return footprints;
  }

  private static BucketSet getBucket(long keyHash) {
    return BucketSet.of((int) keyHash & Buckets.MASK);
  }
}
