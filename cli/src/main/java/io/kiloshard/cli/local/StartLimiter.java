package io.kiloshard.cli.local;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * Limits how many processes start at a time. Hundreds of starting JVMs would take the CPUs from the
 * running nodes for longer than their heartbeat timeout. Thread-safe.
 */
final class StartLimiter {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
  private static final int POLL_INTERVAL_MILLIS = 100;

  /** Starts a process, unless that is no longer needed. */
  interface Launcher {
    Optional<Process> launchProcess() throws IOException;
  }

  private final Semaphore permits;

  StartLimiter(int maxStartingCount) {
    permits = new Semaphore(maxStartingCount, /* fair= */ true);
  }

  /** Returns once the process listens on {@code address}, has exited or has timed out. */
  Optional<Process> startProcess(Launcher launcher, InetSocketAddress address)
      throws IOException, InterruptedException {
    permits.acquire();
    try {
      Optional<Process> process = launcher.launchProcess();
      long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
      while (process.filter(Process::isAlive).isPresent()
          && System.nanoTime() - deadlineNanos < 0
          && !isListening(address)) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      return process;
    } finally {
      permits.release();
    }
  }

  private static boolean isListening(InetSocketAddress address) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHostString(), address.getPort()), POLL_INTERVAL_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
