package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardCall;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The shard keys that one commit writes, or their buckets where the keys are unknown. */
public final class WrittenKeys {
  /** Further keys count as their whole buckets, which bounds the cost of {@link #overlaps}. */
  private static final int MAX_KEY_COUNT = 256;

  private long[] keyHashes = new long[4];
  private int keyCount;
  private BucketSet buckets = BucketSet.EMPTY;
  private BucketSet keylessBuckets = BucketSet.EMPTY;

  public static WrittenKeys ofBuckets(BucketSet buckets) {
    return ofKey(buckets, ShardCall.ANY_KEY);
  }

  static WrittenKeys ofKey(BucketSet buckets, long keyHash) {
    var keys = new WrittenKeys();
    keys.addKey(buckets, keyHash);
    return keys;
  }

  /** Adds the rows of one statement. See {@link ShardCall#keyHash}. */
  public void addKey(BucketSet statementBuckets, long keyHash) {
    buckets = buckets.union(statementBuckets);
    if (keyHash == ShardCall.ANY_KEY || keyCount == MAX_KEY_COUNT) {
      keylessBuckets = keylessBuckets.union(statementBuckets);
    } else if (!hasKey(keyHash)) {
      if (keyCount == keyHashes.length) {
        keyHashes = Arrays.copyOf(keyHashes, 2 * keyCount);
      }
      keyHashes[keyCount++] = keyHash;
    }
  }

  /** Tests whether a statement on {@code statementBuckets} and {@code keyHash} can see the rows. */
  boolean overlaps(BucketSet statementBuckets, long keyHash) {
    return buckets.intersects(statementBuckets)
        && (keyHash == ShardCall.ANY_KEY
            || keylessBuckets.intersects(statementBuckets)
            || hasKey(keyHash));
  }

  BucketSet getBuckets() {
    return buckets;
  }

  BucketSet getKeylessBuckets() {
    return keylessBuckets;
  }

  void visitKeys(LongConsumer keyHashSink) {
    for (int index = 0; index < keyCount; index++) {
      keyHashSink.accept(keyHashes[index]);
    }
  }

  private boolean hasKey(long keyHash) {
    for (int index = 0; index < keyCount; index++) {
      if (keyHashes[index] == keyHash) {
        return true;
      }
    }
    return false;
  }
}
