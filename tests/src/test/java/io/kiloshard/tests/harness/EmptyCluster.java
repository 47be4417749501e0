package io.kiloshard.tests.harness;

import io.kiloshard.core.testing.PortBlock;
import java.io.IOException;
import java.nio.file.Files;

/** Ports and an empty directory, for a test that supplies the configuration and the data. */
public record EmptyCluster(TestCluster cluster, int firstPort) {
  public static EmptyCluster create() throws IOException {
    PortBlock ports = PortBlock.reserve();
    return new EmptyCluster(
        new TestCluster(ports, Files.createTempDirectory("kiloshard-cluster")), ports.getPort(0));
  }
}
