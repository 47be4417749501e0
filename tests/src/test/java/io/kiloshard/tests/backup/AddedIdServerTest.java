package io.kiloshard.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddedIdServerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAvoidsTheNumberOfAServerThatTheControllersFileLacks(boolean isAdded)
      throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster =
            TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start();
        MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil("all ceilings exist", () -> store.listRecords("id-ceilings").size() == 3);
      ClusterConfig config = cluster.getConfig();
      if (isAdded) {
        // A fourth server stores this record before its first ID.
        store.createRecord("id-ceilings/3", Map.of("format_version", 1, "ceiling_millis", 1));
      } else {
        ConfigFile.writeConfig(
            cluster.getConfigFile(),
            config.withNodes(
                config.nodes().stream()
                    .filter(node -> !node.name().equals("id-server-1"))
                    .toList()));
      }
      cluster.runCommand("backup", "create", "--to=" + archive);
      cluster.runCommand("backup", "stop");
      // The archive of this moment stays, while the complete file lets every node stop.
      Files.move(archive, directory.resolve("moved"));
      ConfigFile.writeConfig(cluster.getConfigFile(), config);
    }

    Path restored = directory.resolve("restored");
    CommandResult result =
        CommandResult.executeCommand(
            "backup", "restore", "--from=" + directory.resolve("moved"), "--data-dir=" + restored);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(
            ConfigFile.readConfig(restored.resolve("cluster.yaml"))
                .getInt(Setting.FIRST_ID_SERVER_NUMBER))
        .isEqualTo(isAdded ? 4 : 3);
  }
}
