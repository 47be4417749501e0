package io.kiloshard.tests.fault;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;

/** Replaces a shard's data directory with an earlier copy. */
final class OldDisks {
  interface Changes {
    void apply() throws SQLException;
  }

  private OldDisks() {}

  /**
   * Gives {@code nodeName} the disk that it had before {@code changes}, and waits until that is
   * refused.
   */
  static void restoreDiskAfter(TestCluster cluster, String nodeName, Changes changes)
      throws Exception {
    Path oldCopy = copyDisk(cluster, nodeName, ".old");
    changes.apply();
    restoreDisk(cluster, nodeName, oldCopy);
    waitUntilStale(cluster, nodeName);
  }

  static Path copyDisk(TestCluster cluster, String nodeName, String suffix) throws Exception {
    Path directory = cluster.getConfig().getNodeDirectory(nodeName);
    Path copy = directory.resolveSibling(nodeName + suffix);
    cluster.pauseNode(nodeName);
    PostgresInstallation.runToCompletion(
        new ProcessBuilder("cp", "-a", directory.toString(), copy.toString()), "");
    cluster.resumeNode(nodeName);
    return copy;
  }

  static void restoreDisk(TestCluster cluster, String nodeName, Path copy) throws Exception {
    Path directory = cluster.getConfig().getNodeDirectory(nodeName);
    cluster.stopNode(nodeName);
    DurableFiles.deleteTree(directory);
    Files.move(copy, directory);
    cluster.startNode(nodeName);
  }

  static void waitUntilStale(TestCluster cluster, String nodeName) {
    String agentName = cluster.getConfig().getNode(nodeName).agent();
    Polling.waitUntil(
        "the agent refuses the disk",
        () -> cluster.readLog(agentName).contains(nodeName + " lacks acknowledged commits"));
  }
}
