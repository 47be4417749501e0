package io.kiloshard.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Turns PostgreSQL's smart shutdown, which SIGTERM starts, into a fast one. It would otherwise wait
 * for the connections of the agent and the controller, which never end.
 */
public final class ShutdownWatchdog {
  public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private ShutdownWatchdog() {}

  /** Signals the server {@code pid} if its file in {@code directory} says that it is stopping. */
  public static void finishShutdown(long pid, Path directory) {
    List<String> lines;
    try {
      lines = Files.readAllLines(directory.resolve("postmaster.pid"));
    } catch (IOException e) {
      // The server has not started yet, or has exited.
      return;
    }
    if (lines.contains("stopping") && lines.getFirst().equals(Long.toString(pid))) {
      Signals.sendSignal("INT", List.of(pid));
    }
  }
}
