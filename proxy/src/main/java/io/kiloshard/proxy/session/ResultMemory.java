package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the rows and parameters that the portals of one proxy hold on its heap. Thread-safe. */
public final class ResultMemory {
  /** A session may always use this much, so that large results fail no client with small ones. */
  private static final long GUARANTEED_SESSION_BYTES = 1 << 20;

  private final long maxTotalBytes;
  private final long maxSessionBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  public ResultMemory(long heapBytes) {
    maxTotalBytes = heapBytes / 3;
    maxSessionBytes = heapBytes / 4;
  }

  Account createAccount() {
    return new Account();
  }

  /** One session's share. Confined to its event loop. */
  final class Account {
    private long sessionBytes;
    private boolean isClosed;

    /** Adds {@code byteCount}, which may be negative. Throws 53200, and adds nothing, on excess. */
    void addBytes(long byteCount) {
      if (byteCount == 0 || isClosed) {
        return;
      }
      sessionBytes += byteCount;
      long total = totalBytes.addAndGet(byteCount);
      if (byteCount > 0
          && sessionBytes > GUARANTEED_SESSION_BYTES
          && (sessionBytes > maxSessionBytes || total > maxTotalBytes)) {
        addBytes(-byteCount);
        throw new SqlException(
                SqlState.OUT_OF_MEMORY,
                "the proxy's memory for results and cursors is exhausted (%d bytes for a session, %d for all)"
                    .formatted(maxSessionBytes, maxTotalBytes))
            .withHint("Close cursors, select smaller values, or retry later.");
      }
    }

    void close() {
      addBytes(-sessionBytes);
      isClosed = true;
    }
  }
}
