package io.kiloshard.agent.batch;

import io.kiloshard.core.shard.ShardCall;
import java.util.LinkedHashSet;
import java.util.zip.CRC32C;

/**
 * Predicts which reads of a disk-bound shard find their pages in memory: those that have recently
 * run with the same arguments. A wrong prediction costs only time. Confined to the event loop.
 */
final class RecentReads {
  /** At ten pages each, these reads need about 300 MB of the shard's memory. */
  static final int MAX_READ_COUNT = 4096;

  /** The most recent read is last. */
  private final LinkedHashSet<Integer> hashes = new LinkedHashSet<>();

  boolean containsRead(ShardCall call) {
    return hashes.contains(computeHash(call));
  }

  void recordRead(ShardCall call) {
    hashes.addLast(computeHash(call));
    if (hashes.size() > MAX_READ_COUNT) {
      hashes.removeFirst();
    }
  }

  /** With {@code Arrays.hashCode}, binary integers that differ by 225 would collide. */
  private static int computeHash(ShardCall call) {
    var checksum = new CRC32C();
    for (byte[] value : call.parameters().values()) {
      if (value != null) {
        checksum.update(value);
      }
      checksum.update(0);
    }
    return call.statement().hashCode() ^ (int) checksum.getValue();
  }
}
