package io.kiloshard.agent.batch;

import io.kiloshard.core.shard.ShardCall;
import java.util.LinkedHashSet;
import java.util.zip.CRC32C;

/**
 * Predicts which reads of a disk-bound shard find their pages in memory: those that have recently
 * run with the same arguments. A wrong prediction costs only time. Confined to the event loop.
 */
final class RecentReads {
  /**
   * Memory is about four times {@code shared_buffers}, and a read fills about eight pages of it.
   */
  private static final int BUFFER_BYTES_PER_READ = 2 * 8192;

  /** These take about 2 MB of the heap. */
  private static final int MAX_READ_COUNT = 32_768;

  /** The most recent read is last. */
  private final LinkedHashSet<Integer> hashes = new LinkedHashSet<>();

  boolean containsRead(ShardCall call) {
    return hashes.contains(computeHash(call));
  }

  void recordRead(ShardCall call, long sharedBufferBytes) {
    hashes.addLast(computeHash(call));
    if (hashes.size() > Math.min(sharedBufferBytes / BUFFER_BYTES_PER_READ, MAX_READ_COUNT)) {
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
