package io.kiloshard.bench.data;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.Buckets;
import java.util.UUID;

/** The SQL type of {@code buyer_id}. Every form of a key ends in the buyer's decimal number. */
public enum KeyType {
  BIGINT(TypeOids.INT8, ""),
  TEXT(TypeOids.TEXT, "buyer-"),
  UUID(TypeOids.UUID, "0b5c1d2e-3f40-4152-8637-");

  /** The number of digits at the end of a text or uuid key. */
  public static final int DIGIT_COUNT = 12;

  public final int typeOid;
  private final String prefix;

  KeyType(int typeOid, String prefix) {
    this.typeOid = typeOid;
    this.prefix = prefix;
  }

  public String formatKey(long buyerId) {
    String digits = Long.toString(buyerId);
    return this == BIGINT ? digits : prefix + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
  }

  public int computeBucket(long buyerId) {
    return switch (this) {
      case BIGINT -> Buckets.hashInteger(buyerId);
      case TEXT -> Buckets.hashText(formatKey(buyerId));
      case UUID -> Buckets.hashUuid(java.util.UUID.fromString(formatKey(buyerId)));
    };
  }
}
