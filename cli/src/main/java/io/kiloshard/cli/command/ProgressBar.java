package io.kiloshard.cli.command;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;

/** Redraws one line on a terminal. Elsewhere it prints a line every few seconds. */
final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 30;
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);
  private static final String CLEAR_LINE = "\r\u001b[K";

  private final PrintWriter output;
  private final String label;
  private final boolean isTerminal;
  private long lastPrintNanos = System.nanoTime();
  private String line = "";

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null when a stream is redirected.
  ProgressBar(PrintWriter output, String label) {
    this.output = output;
    this.label = label;
    Console console = System.console();
    this.isTerminal = console != null && console.isTerminal();
  }

  void updateProgress(long completedCount, long totalCount, String detail) {
    int filledWidth =
        totalCount == 0 ? 0 : Math.clamp(BAR_WIDTH * completedCount / totalCount, 0, BAR_WIDTH);
    line =
        "%s [%s%s] %d/%d %s"
            .formatted(
                label,
                "#".repeat(filledWidth),
                ".".repeat(BAR_WIDTH - filledWidth),
                completedCount,
                totalCount,
                detail);
    if (isTerminal) {
      output.print(CLEAR_LINE + line);
    } else if (System.nanoTime() - lastPrintNanos > LOG_INTERVAL.toNanos()) {
      lastPrintNanos = System.nanoTime();
      output.println(line);
    }
    output.flush();
  }

  @Override
  public void close() {
    if (!line.isEmpty()) {
      output.println(isTerminal ? "" : line);
    }
  }
}
