package io.kiloshard.controller.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

  @Test
  void pruningKeepsAShardWithTheIdOfARemovedOne(@TempDir Path directory) throws IOException {
    Files.createDirectories(directory.resolve("points"));
    Files.createFile(directory.resolve("cluster.json"));
    Archive archive = Archive.open(directory);
    archive.writePoint(createPoint(1, Map.of(7, createPosition(1))));
    archive.writePoint(createPoint(2, Map.of()));
    archive.writePoint(createPoint(3, Map.of(7, createPosition(3))));
    Path chainDirectory = Files.createDirectories(archive.getChain(7, 3).directory());

    archive.deleteBefore(2);

    assertThat(chainDirectory).exists();
    assertThat(archive.listPoints()).containsExactly(2L, 3L);
  }

  private static RestorePoint createPoint(long timeMillis, Map<Integer, WalPosition> positions) {
    RoutingTable table =
        RoutingTable.createInitial(List.of(ShardInfo.createInitial(0, "shard-0", "", List.of())));
    return new RestorePoint(1, "point", timeMillis, table, MovePlan.EMPTY, 0, positions);
  }

  private static WalPosition createPosition(long chainMillis) {
    return new WalPosition(chainMillis, chainMillis, 0, "", 0, 0);
  }
}
