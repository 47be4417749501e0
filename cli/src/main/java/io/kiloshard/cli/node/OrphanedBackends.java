package io.kiloshard.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Ends the backends that outlived a killed postmaster. One that waits for a lock of a killed
 * process never exits, and PostgreSQL refuses to start while it is attached to the old shared
 * memory.
 */
final class OrphanedBackends {
  private OrphanedBackends() {}

  /** Does nothing if the server in {@code dataDirectory} is running or has shut down cleanly. */
  static void killOrphans(Path dataDirectory) throws IOException {
    Path pidFile = dataDirectory.resolve("postmaster.pid");
    if (Files.notExists(pidFile)) {
      return;
    }
    String postmasterPid = Files.readString(pidFile).lines().findFirst().orElse("");
    List<ProcessHandle> processes =
        ProcessHandle.allProcesses()
            .filter(process -> isServerProcess(process, dataDirectory))
            .toList();
    if (processes.stream()
        .noneMatch(process -> postmasterPid.equals(Long.toString(process.pid())))) {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static boolean isServerProcess(ProcessHandle process, Path dataDirectory) {
    Path entry = Path.of("/proc", Long.toString(process.pid()));
    try {
      return Files.isSameFile(entry.resolve("cwd"), dataDirectory)
          && Files.readString(entry.resolve("comm")).strip().equals("postgres");
    } catch (IOException e) {
      // The process has exited or belongs to another user.
      return false;
    }
  }
}
