package io.kiloshard.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.backup.Archive;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreStagingTest {
  @TempDir Path directory;

  @Test
  void deletesOnlyTheFilesOfAnInterruptedRestore() throws IOException {
    Path root = directory.resolve("root");
    Path interruptedRoot = directory.resolve("interrupted");
    LocalTopology topology = LocalTopology.create(6432, 1, 1);
    topology.addShard(0, false);
    ClusterConfig config = topology.createConfig(root);
    Files.write(directory.resolve("cluster.json"), Json.encode(config));
    Archive archive = Archive.open(directory);
    try (RestoreStaging staging = RestoreStaging.open(root, archive)) {
      Path configFile = root.resolve("cluster.yaml");
      staging.installDirectory(staging.begin(config, config.nodes(), configFile), "shard-0");
      ConfigFile.writeConfig(configFile, config);
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.toList()) {
          Files.copy(file, interruptedRoot.resolve(root.relativize(file)));
        }
      }
    }
    Path operatorDirectory = Files.createDirectory(interruptedRoot.resolve("agent-0"));

    RestoreStaging.open(interruptedRoot, archive).close();

    try (Stream<Path> files = Files.list(interruptedRoot)) {
      assertThat(files).containsExactly(operatorDirectory);
    }
  }
}
