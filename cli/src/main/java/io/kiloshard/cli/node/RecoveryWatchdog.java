package io.kiloshard.cli.node;

import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a server in recovery that has run out of WAL before accepting connections, and requests an
 * offline recovery. That happens after a crash if a transaction had over 64 subtransactions from
 * the last checkpoint on. Without a connection, progress is visible only in the process titles.
 */
public final class RecoveryWatchdog {
  /** In the data directory. Its presence requests an offline recovery before the next start. */
  public static final String REQUEST_FILE_NAME = "offline-recovery.signal";

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryWatchdog.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_IDLE_POLL_COUNT = 5;
  private static final Pattern REPLAY_TITLE = Pattern.compile(": startup .*([0-9A-F]{16})");

  private final Process server;
  private final Path directory;
  private String lastSegment = "";
  private long receiverPid;
  private String receiverTitle = "";

  private RecoveryWatchdog(Process server, Path directory) {
    this.server = server;
    this.directory = directory;
  }

  /** Returns once {@code server}, in {@code directory}, accepts connections or is exiting. */
  public static void watchStartup(Process server, Path directory) throws InterruptedException {
    try {
      new RecoveryWatchdog(server, directory).pollUntilStarted();
    } catch (IOException e) {
      LOG.warn("Cannot watch the recovery in {}: {}", directory, e.toString());
    }
  }

  private void pollUntilStarted() throws IOException, InterruptedException {
    int idlePollCount = 0;
    while (!server.waitFor(POLL_INTERVAL) && Files.exists(directory.resolve("standby.signal"))) {
      idlePollCount = detectProgress() ? 0 : idlePollCount + 1;
      if (lastSegment.isEmpty()) {
        // The server is still synchronizing its files, and postmaster.pid may be stale.
        continue;
      }
      if (Files.readAllLines(directory.resolve("postmaster.pid")).stream()
          .noneMatch("starting"::equals)) {
        return;
      }
      if (idlePollCount >= MAX_IDLE_POLL_COUNT) {
        LOG.warn("Recovery in {} stalled before accepting connections", directory);
        DurableFiles.writeAtomically(directory.resolve(REQUEST_FILE_NAME), "");
        Signals.sendSignal("INT", List.of(server.pid()));
        return;
      }
    }
  }

  private boolean detectProgress() {
    boolean progressed = false;
    for (ProcessHandle child : server.children().toList()) {
      String title = readTitle(child);
      Matcher replay = REPLAY_TITLE.matcher(title);
      if (replay.find() && replay.group(1).compareTo(lastSegment) > 0) {
        lastSegment = replay.group(1);
        progressed = true;
      } else if (title.contains(": walreceiver streaming")) {
        // A diverged server also receives WAL, but restarts its receiver each time.
        progressed |= child.pid() == receiverPid && !title.equals(receiverTitle);
        receiverPid = child.pid();
        receiverTitle = title;
      }
    }
    return progressed;
  }

  private static String readTitle(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
    } catch (IOException e) {
      // The process has exited.
      return "";
    }
  }
}
