package io.kiloshard.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.tests.harness.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedStartTest {
  @TempDir Path directory;
  @AutoClose private final PortBlock ports = PortBlock.reserve();

  @Test
  void namesOccupiedPortAndCreatesNothing() throws IOException {
    try (var _ = new ServerSocket(ports.getPort(1), 1, InetAddress.getLoopbackAddress())) {
      CommandResult result = runUp("--proxies=2");

      assertThat(result.exitCode()).isOne();
      assertThat(result.errorOutput())
          .contains("node proxy-1 cannot listen on 127.0.0.1:" + ports.getPort(1));
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void namesInvalidOptionAndCreatesNothing() {
    assertThat(runUp("--proxies=0").errorOutput()).contains("--proxies must be in 1..");
    assertThat(runUp("--set=proxy_event_loops=many").errorOutput())
        .contains("proxy_event_loops must be an integer");
    assertThat(runUp("--postgresql=fsync=off").errorOutput())
        .contains("'fsync' cannot be overridden");
    assertThat(runUp("--postgresql=full_page_writes=off").errorOutput())
        .contains("'full_page_writes' must be on");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void showsLogOfFailedNodeAndLeavesNoProcess() throws IOException {
    CommandResult result = runUp("--postgresql=work_mem=invalid");

    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).isEmpty();
    assertThat(result.errorOutput()).contains("node shard-0 failed to start", "work_mem");
    LocalCluster cluster = LocalCluster.open(directory.resolve("cluster.yaml"));
    assertThat(cluster.getLocalNodes()).noneMatch(cluster::isRunning);
    assertThat(cluster.getRunDirectory().findProcess("_supervisor")).isEmpty();
    NodeProbe.checkPortsFree(cluster.getLocalNodes());
  }

  private CommandResult runUp(String option) {
    return CommandResult.executeCommand(
        "up", "--shards=1", "--port=" + ports.getPort(0), "--data-dir=" + directory, option);
  }
}
