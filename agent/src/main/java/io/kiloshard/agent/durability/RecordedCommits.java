package io.kiloshard.agent.durability;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A shard's commit counter, and the IDs of its last transactions with the oldest first. */
@SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
record RecordedCommits(long counter, long[] xids) {
  static final RecordedCommits NONE = new RecordedCommits(0, new long[0]);

  static RecordedCommits decode(ByteBuffer buffer) {
    long counter = buffer.getLong();
    var xids = new long[Math.toIntExact(buffer.getLong())];
    Arrays.setAll(xids, _ -> buffer.getLong());
    return new RecordedCommits(counter, xids);
  }

  void encode(ByteBuffer buffer) {
    buffer.putLong(counter).putLong(xids.length);
    for (long xid : xids) {
      buffer.putLong(xid);
    }
  }

  int countBytes() {
    return Long.BYTES * (2 + xids.length);
  }

  /** Returns the counter of {@code later}, with the last transaction IDs of both. */
  RecordedCommits append(RecordedCommits later) {
    int keptCount = Math.min(xids.length, RecentCommits.CAPACITY - later.xids.length);
    long[] merged =
        Arrays.copyOfRange(xids, xids.length - keptCount, xids.length + later.xids.length);
    System.arraycopy(later.xids, 0, merged, keptCount, later.xids.length);
    return new RecordedCommits(later.counter, merged);
  }
}
