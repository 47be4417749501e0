package io.kiloshard.pgwire.value;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Names the rows that have one value in a partition column. Readers and writers get the same hash
 * in any type and format. A collision only invalidates more cached pages than necessary.
 */
public final class PartitionHashes {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private PartitionHashes() {}

  /** Returns nothing if the value cannot be decoded exactly. */
  public static OptionalLong hashValue(
      PartitionColumn column, int valueTypeOid, boolean binary, byte[] value) {
    if (ValueDecoder.isInteger(column.typeOid())) {
      OptionalLong number = ValueDecoder.decodeLong(valueTypeOid, binary, value);
      return number.isEmpty() ? number : combineHashes(column, number.getAsLong());
    }
    byte[] bytes =
        column.typeOid() == TypeOids.UUID
            ? ValueDecoder.decodeUuid(valueTypeOid, binary, value)
            : ValueDecoder.isText(valueTypeOid) ? value : null;
    return bytes == null ? OptionalLong.empty() : combineHashes(column, Arrays.hashCode(bytes));
  }

  private static OptionalLong combineHashes(PartitionColumn column, long valueHash) {
    return OptionalLong.of(column.seed() * ODD_MULTIPLIER + valueHash);
  }
}
