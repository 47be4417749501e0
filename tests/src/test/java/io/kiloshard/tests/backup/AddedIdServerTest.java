package io.kiloshard.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.EmptyCluster;
import io.kiloshard.tests.harness.MetadataRecords;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddedIdServerTest {
  @TempDir Path directory;

  @Test
  void addedServersAvoidTheNumbersOfRelatedClusters() throws Exception {
    Path archive = directory.resolve("archive");
    EmptyCluster empty = EmptyCluster.create();
    try (PortBlock ports = PortBlock.reserve();
        TestCluster restored = empty.cluster()) {
      try (TestCluster original =
          TestCluster.builder()
              .withRedundantControlNodes()
              .withShards(1)
              .withAgents(1)
              .withProxies(1)
              .start()) {
        original.runCommand("backup", "create", "--to=" + archive);
        original.runCommand("backup", "stop");
        restored.runCommand(
            "backup", "restore", "--from=" + archive, "--port=" + empty.firstPort());

        assertThat(IdServers.tryAddServer(original, ports)).as("number 3 of the restore").isFalse();
      }
      restored.runCommand("up");
      Files.createFile(archive.resolve("id-numbers/7-other"));

      assertThat(IdServers.tryAddServer(restored, ports)).as("the free number 6").isTrue();
      assertThat(archive.resolve("id-numbers")).isDirectoryContaining("glob:**/6-*");
      assertThat(IdServers.tryAddServer(restored, ports))
          .as("number 7 of another restore")
          .isFalse();
      assertThat(IdServers.tryAddServer(restored, ports)).as("number 0 of the original").isFalse();

      Files.move(archive, directory.resolve("unmounted"));
      Polling.waitUntil(
          "the server names the absent archive",
          () -> restored.readLog("id-server-4").contains("cannot reach the archives [" + archive));
      Path confirmationFile =
          restored.getConfig().getNodeDirectory("id-server-5").resolve("confirmed-number-0");
      assertThat(restored.readLog("id-server-5")).contains(confirmationFile.toString());
      Files.createFile(confirmationFile);
      Polling.waitUntil("the confirmed server is ready", () -> restored.isReady("id-server-5"));
      assertThat(restored.isReady("id-server-4")).isFalse();

      restored.stopNode("id-server-3");
      MetadataRecords.deleteRecord(restored.getConfig(), "id-ceilings/6");
      restored.startNode("id-server-3");
      Polling.waitUntil(
          "a server that has had a lease needs no archive", () -> restored.isReady("id-server-3"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAvoidsTheNumberOfAServerThatTheControllersFileLacks(boolean isAdded)
      throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster =
            TestCluster.builder()
                .withRedundantControlNodes()
                .withShards(1)
                .withAgents(1)
                .withProxies(1)
                .start();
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
