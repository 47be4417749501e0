package io.kiloshard.metadata;

import static io.kiloshard.core.testing.Polling.waitUntil;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestConfigs;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Metadata members in the test's process. */
final class TestEnsemble implements AutoCloseable {
  private final PortBlock ports = PortBlock.reserve();
  private final Map<Integer, MetadataServer> members = new HashMap<>();
  final ClusterConfig config;

  TestEnsemble(Path directory, int memberCount) {
    config = TestConfigs.createConfig(ports, directory, memberCount, Role.METADATA);
  }

  void startMembers(int... indexes) {
    for (int index : indexes) {
      members.put(index, MetadataServer.start(config, "metadata-" + index));
    }
  }

  void stopMembers(int... indexes) {
    for (int index : indexes) {
      members.remove(index).close();
    }
  }

  boolean isAnyServing() {
    return members.values().stream().anyMatch(MetadataServer::isServing);
  }

  /** Connects once all started members serve and a write succeeds. */
  MetadataStore connectStore() {
    waitUntil(
        "all members serve", () -> members.values().stream().allMatch(MetadataServer::isServing));
    var store = MetadataStore.connect(config);
    waitUntil("a write succeeds", () -> store.readLeaderClockMillis() > 0);
    return store;
  }

  @Override
  public void close() {
    members.values().forEach(MetadataServer::close);
    ports.close();
  }
}
