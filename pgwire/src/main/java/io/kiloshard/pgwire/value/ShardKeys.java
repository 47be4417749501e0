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
    if (ValueDecoder.isInteger(keyTypeOid)) {
      OptionalLong key = ValueDecoder.decodeLong(valueTypeOid, binary, value);
      return key.isPresent() ? Buckets.hashInteger(key.getAsLong()) : UNKNOWN;
    }
    if (keyTypeOid == TypeOids.UUID) {
      byte[] key = ValueDecoder.decodeUuid(valueTypeOid, binary, value);
      return key == null ? UNKNOWN : Buckets.hashBytes(key, 0, key.length);
    }
    return ValueDecoder.isText(keyTypeOid) && ValueDecoder.isText(valueTypeOid)
        ? Buckets.hashBytes(value, 0, value.length)
        : UNKNOWN;
  }

  /** Returns the bucket that a generated row ID carries. */
  public static int getIdBucket(int valueTypeOid, boolean binary, byte[] value) {
    OptionalLong id = ValueDecoder.decodeLong(valueTypeOid, binary, value);
    return id.isPresent() ? Buckets.extractFromId(id.getAsLong()) : UNKNOWN;
  }
}
