package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.metadata.MetadataServer;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "metadata", description = "Recover the ZooKeeper ensemble.")
final class MetadataCommand {
  @Command(
      name = "force-start",
      description =
          "Let a waiting member vote without the absent members. Writes that only they hold are lost.")
  void forceStart(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions options)
      throws IOException {
    ClusterConfig config = options.readConfig();
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      boolean wasWaiting =
          client.call(
              config.getNode(name).getRpcAddress(),
              MetadataServer.FORCE_START_METHOD,
              new Empty(),
              Boolean.class);
      options
          .getProgressOutput()
          .println(name + (wasWaiting ? " is starting" : " had already started"));
    }
  }
}
