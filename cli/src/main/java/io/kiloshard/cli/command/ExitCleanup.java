package io.kiloshard.cli.command;

import java.io.IOException;
import org.slf4j.LoggerFactory;

/** Runs an action once: when closed, or when a signal ends the JVM first. */
final class ExitCleanup implements AutoCloseable {
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  private final Action action;
  private boolean isPending = true;

  ExitCleanup(Action action) {
    this.action = action;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "exit-cleanup"));
  }

  synchronized void cancel() {
    isPending = false;
  }

  @Override
  public synchronized void close() {
    if (!isPending) {
      return;
    }
    isPending = false;
    try {
      action.run();
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(ExitCleanup.class).error("Cleanup failed", e);
    }
  }
}
