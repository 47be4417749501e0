package io.kiloshard.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.replication.Replication;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivedSecretsTest {
  @TempDir Path directory;

  @Test
  void archiveRestoresWithoutTheSecretsOfTheDataDirectory() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster =
        TestCluster.builder().withShards(1).withStandbys(1).withAgents(1).withProxies(1).start()) {
      Path shard = cluster.getDirectory().resolve("shard-0");
      assertThat(shard.resolve(Replication.PASSWORD_FILE)).exists();
      Files.writeString(shard.resolve("server.key"), "as with internal TLS");
      cluster.runCommand("backup", "create", "--to=" + archive);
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
}
