package io.kiloshard.controller.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
  @Test
  void creationCanBeRepeatedAfterAFailure(@TempDir Path directory) throws IOException {
    try (PortBlock ports = PortBlock.reserve()) {
      ClusterConfig config = TestConfigs.createConfig(ports, directory, 1, Role.METADATA);
      Path archive = directory.resolve("archive");
      Files.createDirectories(archive.resolve("shards"));
      Files.createFile(archive.resolve(".cluster.json1.tmp"));
      Path otherFile = Files.createDirectories(archive.resolve("points/other"));
      assertThatThrownBy(() -> Archive.create(archive, config))
          .hasMessageContaining("neither empty nor a backup");
      Files.delete(otherFile);

      Archive.create(archive, config);

      assertThat(Archive.open(archive).readConfig().nodes()).isEqualTo(config.nodes());
    }
  }
}
