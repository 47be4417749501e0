package io.kiloshard.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedIdServerTest {
  @TempDir Path directory;

  @Test
  void restoreAvoidsTheNumberOfAServerThatTheControllersDoNotKnow() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster =
            TestCluster.builder().withShards(1).withAgents(1).withProxies(1).start();
        MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      Polling.waitUntil("all ceilings exist", () -> store.listRecords("id-ceilings").size() == 3);
      // A fourth server stores this record before its first ID.
      store.createRecord("id-ceilings/3", Map.of("format_version", 1, "ceiling_millis", 1));
      cluster.runCommand("backup", "create", "--to=" + archive);
    }

    Path restored = directory.resolve("restored");
    CommandResult result =
        CommandResult.executeCommand(
            "backup", "restore", "--from=" + archive, "--data-dir=" + restored);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(
            ConfigFile.readConfig(restored.resolve("cluster.yaml"))
                .getInt(Setting.FIRST_ID_SERVER_NUMBER))
        .isEqualTo(4);
  }
}
