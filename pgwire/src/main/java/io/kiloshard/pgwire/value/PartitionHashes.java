package io.kiloshard.pgwire.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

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
    OptionalLong hash = ShardKeys.hashKey(column.typeOid(), valueTypeOid, binary, value);
    return hash.isEmpty()
        ? hash
        : OptionalLong.of(column.seed() * ODD_MULTIPLIER * Buckets.COUNT + hash.getAsLong());
  }

  /** Returns the hash of a value as PostgreSQL prints it. */
  public static long hashText(PartitionColumn column, String value) {
    return hashValue(column, column.typeOid(), false, value.getBytes(UTF_8)).orElseThrow();
  }

  /** Returns the hashes of the partitions that have no entries in the index. */
  public static Set<Long> hashSplitValues(GlobalIndexSql sql) {
    PartitionColumn column = PartitionColumn.of(sql.table(), sql.getPartitionColumn());
    return sql.index().splitValues().stream()
        .map(value -> hashText(column, value))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the bucket that the value has as a shard key, which holds its entries in a global
   * index.
   */
  public static int getEntryBucket(long partitionHash) {
    return Buckets.extractFromId(partitionHash);
  }
}
