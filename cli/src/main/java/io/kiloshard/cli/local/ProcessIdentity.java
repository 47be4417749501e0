package io.kiloshard.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Identifies a Linux process even after its pid is reused or the host reboots. */
public record ProcessIdentity(long pid, String startTicks, String bootId) {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  // Indexes into the fields of /proc/PID/stat that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;

  /** Returns the identity of process {@code pid}, or empty if it has exited. */
  static Optional<ProcessIdentity> findProcess(long pid) {
    try {
      String[] fields = readStatFields(pid);
      // The main thread is a zombie while the other threads still hold the sockets.
      if (fields[STATE_INDEX].equals("Z") && fields[THREAD_COUNT_INDEX].equals("1")) {
        return Optional.empty();
      }
      return Optional.of(
          new ProcessIdentity(
              pid, fields[START_TICKS_INDEX], Files.readAllLines(BOOT_ID_FILE).getFirst()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public boolean isAlive() {
    return findProcess(pid).filter(this::equals).isPresent();
  }

  /** Returns whether a signal has suspended the process. */
  boolean isPaused() {
    try {
      return readStatFields(pid)[STATE_INDEX].equals("T");
    } catch (IOException e) {
      return false;
    }
  }

  private static String[] readStatFields(long pid) throws IOException {
    String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
  }
}
