package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.TableSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Stores the written shard keys and buckets of a prepared part in its name, so that a later epoch
 * fences no other rows. The encoding is one byte with the key count, 8 bytes for each key hash, and
 * 2 bytes for each bucket. Keys that do not fit become their buckets. If those do not fit either,
 * the name has no footprint, and the part may have written any bucket.
 */
public final class PreparedFootprints {
  private PreparedFootprints() {}

  static PreparedName createName(End request, long proposal, WriteSet writes) {
    var name = new PreparedName(request.transactionId(), request.decisionShardIds(), proposal);
    int maxByteCount = (PreparedName.MAX_LENGTH - name.toString().length() - 1) * 3 / 4;
    var keyHashes = new LinkedHashSet<Long>();
    BucketSet buckets = BucketSet.EMPTY;
    for (Footprint footprint : writes.listFootprints()) {
      if (footprint.keyHash() != ShardCall.ANY_KEY
          && footprint.buckets().equals(getBucket(footprint.keyHash()))) {
        keyHashes.add(footprint.keyHash());
      } else {
        buckets = buckets.union(footprint.buckets());
      }
    }
    while (countBytes(keyHashes.size(), buckets) > maxByteCount) {
      if (keyHashes.isEmpty()) {
        return name;
      }
      buckets = buckets.union(getBucket(keyHashes.removeLast()));
    }
    if (keyHashes.isEmpty() && buckets.isEmpty()) {
      return name;
    }
    ByteBuffer bytes = ByteBuffer.allocate(countBytes(keyHashes.size(), buckets));
    bytes.put((byte) keyHashes.size());
    keyHashes.forEach(bytes::putLong);
    for (int bucket : buckets.toArray()) {
      bytes.putShort((short) bucket);
    }
    return new PreparedName(
        name.transactionId(),
        name.decisionShardIds(),
        proposal,
        Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array()));
  }

  /** Returns the rows of {@code tables} that the part {@code name} may have written or locked. */
  public static List<Footprint> decodeFootprints(PreparedName name, TableSet tables) {
    if (name.footprint().isEmpty()) {
      return List.of(Footprint.ofTables(tables));
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(name.footprint()));
    var footprints = new ArrayList<Footprint>();
    for (int keyCount = bytes.get(); keyCount > 0; keyCount--) {
      long keyHash = bytes.getLong();
      footprints.add(new Footprint(tables, getBucket(keyHash), keyHash));
    }
    var buckets = new BitSet();
    while (bytes.hasRemaining()) {
      buckets.set(bytes.getShort());
    }
    if (!buckets.isEmpty()) {
      footprints.add(new Footprint(tables, BucketSet.copyOf(buckets), ShardCall.ANY_KEY));
    }
    return footprints;
  }

  private static int countBytes(int keyCount, BucketSet buckets) {
    return 1 + keyCount * Long.BYTES + buckets.size() * Short.BYTES;
  }

  private static BucketSet getBucket(long keyHash) {
    return BucketSet.of((int) keyHash & Buckets.MASK);
  }
}
