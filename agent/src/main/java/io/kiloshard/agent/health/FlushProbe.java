package io.kiloshard.agent.health;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Semaphore;

/** Times the overwrite and flush of one page, which is what a commit needs from a disk. */
final class FlushProbe implements Runnable {
  private static final int PAGE_BYTES = 8192;

  private final Path directory;
  private final Semaphore requests = new Semaphore(0);
  private boolean isRunning;
  private long startNanos;
  private long lastDurationNanos;

  FlushProbe(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the duration of the last probe, or of a longer one in progress, and starts the next.
   */
  synchronized double sampleMillis() {
    if (isRunning) {
      return Math.max(lastDurationNanos, System.nanoTime() - startNanos) / 1e6;
    }
    isRunning = true;
    startNanos = System.nanoTime();
    requests.release();
    return lastDurationNanos / 1e6;
  }

  /** Runs until the thread is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        requests.acquire();
        recordDuration(measureFlushNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void recordDuration(long durationNanos) {
    lastDurationNanos = durationNanos;
    isRunning = false;
  }

  /** Returns 0 if the write fails, because a full or lost disk is not a slow one. */
  private long measureFlushNanos() {
    try {
      Files.createDirectories(directory);
      try (var channel =
          FileChannel.open(
              directory.resolve("flush-probe"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        long writeNanos = System.nanoTime();
        channel.write(ByteBuffer.allocate(PAGE_BYTES));
        channel.force(false);
        return System.nanoTime() - writeNanos;
      }
    } catch (IOException e) {
      return 0;
    }
  }
}
