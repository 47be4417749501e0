package io.kiloshard.proxy.session;

import java.util.HashMap;
import java.util.Map;

/**
 * What one portal holds of its session's {@link ResultMemory}. A method that throws adds nothing.
 */
final class PortalMemory {
  /** Smaller amounts are not counted, which keeps short statements off the shared counter. */
  private static final int MIN_COUNTED_BYTES = 16 << 10;

  /** A merge holds two batches of each shard. */
  private static final int BATCHES_PER_SHARD = 2;

  private static final int PARAMETERS_KEY = -1;
  private static final int BUFFER_KEY = -2;

  private final ResultMemory.Account account;

  /** The keys from 0 on are shard IDs. */
  private final Map<Integer, Long> bytesByKey = new HashMap<>();

  PortalMemory(ResultMemory.Account account) {
    this.account = account;
  }

  void recordParameters(long byteCount) {
    setBytes(PARAMETERS_KEY, byteCount);
  }

  /** Replaces the earlier reply of the same shard. */
  void recordReply(int shardId, int byteCount) {
    setBytes(shardId, (long) BATCHES_PER_SHARD * byteCount);
  }

  void recordBuffer(long byteCount) {
    setBytes(BUFFER_KEY, byteCount);
  }

  void releaseReplies() {
    releaseFrom(0);
  }

  void releaseAll() {
    releaseFrom(BUFFER_KEY);
  }

  private void releaseFrom(int minKey) {
    if (!bytesByKey.isEmpty()) {
      bytesByKey.keySet().stream()
          .filter(key -> key >= minKey)
          .toList()
          .forEach(key -> setBytes(key, 0));
    }
  }

  private void setBytes(int key, long byteCount) {
    long countedBytes = byteCount < MIN_COUNTED_BYTES ? 0 : byteCount;
    if (countedBytes == 0 && bytesByKey.isEmpty()) {
      return;
    }
    account.addBytes(countedBytes - bytesByKey.getOrDefault(key, 0L));
    if (countedBytes == 0) {
      bytesByKey.remove(key);
    } else {
      bytesByKey.put(key, countedBytes);
    }
  }
}
