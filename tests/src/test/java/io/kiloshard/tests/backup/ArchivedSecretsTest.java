package io.kiloshard.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivedSecretsTest {
  @TempDir Path directory;

  @Test
  void archiveRestoresWithoutTheSecretsOfTheDataDirectory() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withStandbys(1)
            .withAgents(1)
            .withProxies(1)
            .start()) {
      Path shard = cluster.getDirectory().resolve("shard-0");
      assertThat(shard.resolve(Replication.PASSWORD_FILE)).exists();
      Files.writeString(shard.resolve("server.key"), "as with internal TLS");
      cluster.runCommand("backup", "create", "--to=" + archive);
      assertCancelledBackupLeavesNoFile(cluster, archive);
    }

    try (Stream<Path> paths = Files.walk(archive)) {
      assertThat(paths.map(path -> path.getFileName().toString()))
          .contains("backup_manifest")
          .doesNotContain(Replication.PASSWORD_FILE, "server.key");
    }
    CommandResult result =
        CommandResult.executeCommand(
            "backup",
            "restore",
            "--from=" + archive,
            "--data-dir=" + directory.resolve("restored"));
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  /** The base backup waits for a checkpoint, after it has created its directory. */
  private static void assertCancelledBackupLeavesNoFile(TestCluster cluster, Path archive)
      throws SQLException {
    List<Long> checkpointerPids =
        cluster
            .queryShards("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
            .stream()
            .map(row -> Long.valueOf(row.getFirst()))
            .toList();
    Signals.sendSignal("STOP", checkpointerPids);
    try {
      var creation =
          CompletableFuture.runAsync(
              () -> cluster.tryCommand("backup", "create", "--to=" + archive));
      Polling.waitUntil("the base backup has begun", () -> hasPartialBackup(archive));
      cluster.runCommand("backup", "stop");
      creation.join();
      Polling.waitUntil("its directory is deleted", () -> !hasPartialBackup(archive));
    } finally {
      Signals.sendSignal("CONT", checkpointerPids);
    }
  }

  private static boolean hasPartialBackup(Path archive) throws IOException {
    try (Stream<Path> paths = Files.walk(archive)) {
      return paths.anyMatch(path -> path.getFileName().toString().startsWith("partial-"));
    }
  }
}
