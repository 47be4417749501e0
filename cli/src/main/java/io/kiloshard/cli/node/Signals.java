package io.kiloshard.cli.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends the POSIX signals that {@link ProcessHandle} cannot. */
public final class Signals {
  private static final Duration THROTTLE_STOP_DURATION = Duration.ofMillis(100);
  private static final Duration THROTTLE_RUN_DURATION = Duration.ofMillis(10);

  private Signals() {}

  /** Sends {@code signal}, such as "INT", ignoring processes that have exited. */
  public static void sendSignal(String signal, List<Long> pids) {
    if (pids.isEmpty()) {
      return;
    }
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    pids.forEach(pid -> command.add(pid.toString()));
    try {
      new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends {@code signal} to process {@code pid} and then to its descendants. */
  public static void signalProcessTree(String signal, long pid) {
    sendSignal(signal, listProcessTree(pid));
  }

  /**
   * Stops the processes of {@code pidSource} for about 100 ms of every 110, until {@code isDone}.
   */
  public static void throttleProcesses(Supplier<List<Long>> pidSource, BooleanSupplier isDone)
      throws InterruptedException {
    List<Long> pids = pidSource.get();
    // On a busy host, listing the processes takes longer than a cycle.
    CompletableFuture<List<Long>> refresh = CompletableFuture.completedFuture(pids);
    while (!isDone.getAsBoolean()) {
      if (refresh.isDone()) {
        pids = refresh.join();
        refresh = CompletableFuture.supplyAsync(pidSource, Thread::startVirtualThread);
      }
      sendSignal("STOP", pids);
      try {
        Thread.sleep(THROTTLE_STOP_DURATION);
      } finally {
        sendSignal("CONT", pids);
      }
      Thread.sleep(THROTTLE_RUN_DURATION);
    }
  }

  /** Returns {@code pid}, followed by the pids of its descendants. */
  public static List<Long> listProcessTree(long pid) {
    List<Long> pids = new ArrayList<>(List.of(pid));
    ProcessHandle.of(pid).stream()
        .flatMap(ProcessHandle::descendants)
        .forEach(descendant -> pids.add(descendant.pid()));
    return pids;
  }
}
