package io.kiloshard.core.routing;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * Maps shard keys to buckets. The mapping is stored data: it equals the low 10 bits of PostgreSQL's
 * {@code hashint8extended}, {@code hashtextextended} and {@code uuid_hash_extended} with seed 0.
 */
public final class Buckets {
  public static final int COUNT = 1024;
  public static final int MASK = COUNT - 1;

  /** Holds unsharded tables, sequences and advisory locks. */
  public static final int HOME_BUCKET = 0;

  private Buckets() {}

  public static int hashInteger(long key) {
    return extractFromId(hashIntegerExtended(key));
  }

  /** Returns all 64 bits of the hash whose low bits are the bucket of {@code key}. */
  public static long hashIntegerExtended(long key) {
    // The fold makes int2, int4 and int8 values that are equal hash alike.
    int high = (int) (key >>> 32);
    return JenkinsHash.hashInt((int) key ^ (key >= 0 ? high : ~high));
  }

  /** Hashes a text key's UTF-8 bytes or a uuid key's 16 bytes. */
  public static int hashBytes(byte[] key, int offset, int length) {
    return extractFromId(JenkinsHash.hashBytes(key, offset, length));
  }

  /** Returns all 64 bits of the hash whose low bits are the bucket of {@code key}. */
  public static long hashBytesExtended(byte[] key) {
    return JenkinsHash.hashBytes(key, 0, key.length);
  }

  public static int hashText(String key) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return hashBytes(bytes, 0, bytes.length);
  }

  public static int hashUuid(UUID key) {
    var bytes =
        ByteBuffer.allocate(16)
            .putLong(key.getMostSignificantBits())
            .putLong(key.getLeastSignificantBits());
    return hashBytes(bytes.array(), 0, 16);
  }

  /** Returns the bucket that a generated row ID carries. */
  public static int extractFromId(long id) {
    return (int) (id & MASK);
  }
}
