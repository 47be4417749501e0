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

  /** Each poll lists all processes of the host, and most servers have started before the first. */
  private static final Duration INITIAL_POLL_INTERVAL = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_IDLE_POLL_COUNT = 20;

  /** The limit while replay sleeps, and the server has no upstream or is rejected by it. */
  private static final int MAX_STARVED_POLL_COUNT = 3;

  private static final Pattern REPLAY_TITLE = Pattern.compile(": startup .*([0-9A-F]{16})");

  private final Process server;
  private final Path directory;
  private String lastSegment = "";
  private long receiverPid;
  private String receiverTitle = "";
  private int idlePollCount;
  private int starvedPollCount;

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
    while (!server.waitFor(lastSegment.isEmpty() ? INITIAL_POLL_INTERVAL : POLL_INTERVAL)
        && Files.exists(directory.resolve("standby.signal"))) {
      updatePollCounts();
      if (lastSegment.isEmpty()) {
        // The server is still synchronizing its files, and postmaster.pid may be stale.
        continue;
      }
      if (Files.readAllLines(directory.resolve("postmaster.pid")).stream()
          .noneMatch("starting"::equals)) {
        return;
      }
      if (idlePollCount >= MAX_IDLE_POLL_COUNT || starvedPollCount >= MAX_STARVED_POLL_COUNT) {
        LOG.warn("Recovery in {} stalled before accepting connections", directory);
        DurableFiles.writeAtomically(directory.resolve(REQUEST_FILE_NAME), "");
        Signals.sendSignal("INT", List.of(server.pid()));
        return;
      }
    }
  }

  private void updatePollCounts() {
    boolean progressed = false;
    boolean isReplayAsleep = false;
    boolean hasUpstream = false;
    for (ProcessHandle child : server.children().toList()) {
      String title = readProcessFile(child, "cmdline");
      Matcher replay = REPLAY_TITLE.matcher(title);
      if (replay.find()) {
        isReplayAsleep = readProcessFile(child, "status").contains("State:\tS");
        if (replay.group(1).compareTo(lastSegment) > 0) {
          lastSegment = replay.group(1);
          progressed = true;
        }
      } else if (title.contains(": walreceiver")) {
        // A diverged or rejected server restarts its receiver, which then has another process ID.
        hasUpstream = child.pid() == receiverPid;
        receiverPid = child.pid();
        if (title.contains(": walreceiver streaming")) {
          progressed |= hasUpstream && !title.equals(receiverTitle);
          receiverTitle = title;
        }
      }
    }
    idlePollCount = progressed ? 0 : idlePollCount + 1;
    int previousCount = progressed ? 0 : starvedPollCount;
    starvedPollCount = isReplayAsleep && !hasUpstream ? previousCount + 1 : 0;
  }

  private static String readProcessFile(ProcessHandle process, String fileName) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), fileName));
    } catch (IOException e) {
      // The process has exited.
      return "";
    }
  }
}
