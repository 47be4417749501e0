package io.kiloshard.pgwire.value;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.Buckets;
import java.util.OptionalLong;

/** Maps a key value, in any type and format that a client sends it in, to its bucket. */
public final class ShardKeys {
  /** The value cannot be decoded exactly, so only a shard can interpret it. */
  public static final int UNKNOWN = -1;

  private ShardKeys() {}

  /** Returns the bucket of the key of type {@code keyTypeOid} that equals the value. */
  public static int getBucket(int keyTypeOid, int valueTypeOid, boolean binary, byte[] value) {
    OptionalLong hash = hashKey(keyTypeOid, valueTypeOid, binary, value);
    return hash.isPresent() ? Buckets.extractFromId(hash.getAsLong()) : UNKNOWN;
  }

  /** Returns the bucket that a generated row ID carries. */
  public static int getIdBucket(int valueTypeOid, boolean binary, byte[] value) {
    OptionalLong id = ValueDecoder.decodeLong(valueTypeOid, binary, value);
    return id.isPresent() ? Buckets.extractFromId(id.getAsLong()) : UNKNOWN;
  }

  /** As {@link #getBucket}, but returns all 64 bits of the hash, or {@link #UNKNOWN}. */
  public static long getHash(int keyTypeOid, int valueTypeOid, boolean binary, byte[] value) {
    return hashKey(keyTypeOid, valueTypeOid, binary, value).orElse(UNKNOWN);
  }

  static OptionalLong hashKey(int keyTypeOid, int valueTypeOid, boolean binary, byte[] value) {
    if (ValueDecoder.isInteger(keyTypeOid)) {
      OptionalLong key = ValueDecoder.decodeLong(valueTypeOid, binary, value);
      return key.isPresent() ? OptionalLong.of(Buckets.hashIntegerExtended(key.getAsLong())) : key;
    }
    byte[] key =
        keyTypeOid == TypeOids.UUID
            ? ValueDecoder.decodeUuid(valueTypeOid, binary, value)
            : ValueDecoder.isText(keyTypeOid) && ValueDecoder.isText(valueTypeOid) ? value : null;
    return key == null ? OptionalLong.empty() : OptionalLong.of(Buckets.hashBytesExtended(key));
  }
}
