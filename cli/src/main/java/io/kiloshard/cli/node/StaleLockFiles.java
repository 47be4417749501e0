package io.kiloshard.cli.node;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Deletes a crashed server's lock files if another process has reused its PID, as after a reboot.
 * PostgreSQL would refuse to start while a process of its account has that PID. Without the files,
 * it still refuses to start beside a backend that is attached to the old shared memory.
 */
final class StaleLockFiles {
  private StaleLockFiles() {}

  static void deleteFiles(ClusterConfig config, NodeConfig node) throws IOException {
    Path dataDirectory = config.getNodeDirectory(node.name());
    for (Path lockFile :
        List.of(
            dataDirectory.resolve("postmaster.pid"),
            config.getSocketDirectory().resolve(".s.PGSQL." + node.port() + ".lock"))) {
      if (hasReusedPid(lockFile, dataDirectory)) {
        Files.deleteIfExists(lockFile);
      }
    }
  }

  /** A server changes to {@code dataDirectory} before it creates its lock files. */
  private static boolean hasReusedPid(Path lockFile, Path dataDirectory) {
    try {
      String pid = Files.readString(lockFile).lines().findFirst().orElse("");
      return pid.matches("\\d+") && !Files.isSameFile(Path.of("/proc", pid, "cwd"), dataDirectory);
    } catch (IOException e) {
      // The file or the process is absent, or the process is unreadable and may be the server.
      return false;
    }
  }
}
