package io.kiloshard.cli.command;

import io.kiloshard.cli.local.Supervisor;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "supervise", hidden = true, description = "Run the supervisor that 'up' starts.")
final class SuperviseCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Supervisor(options.openCluster()).superviseNodes();
    return ExitCode.OK;
  }
}
