package io.kiloshard.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop every node on this host and keep the data.")
final class DownCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.openCluster().stopCluster();
    options.getProgressOutput().println("Stopped");
    return ExitCode.OK;
  }
}
