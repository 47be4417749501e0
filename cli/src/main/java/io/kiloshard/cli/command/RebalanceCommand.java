package io.kiloshard.cli.command;

import io.kiloshard.controller.admin.AdminRequests.PlannedMove;
import io.kiloshard.controller.admin.AdminRequests.Rebalance;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rebalance", description = "Even out the buckets with the fewest moves.")
final class RebalanceCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Option(names = "--dry-run", description = "Print the moves without making them.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      PlannedMove[] moves =
          job.getController().call(Rebalance.METHOD, new Rebalance(dryRun), PlannedMove[].class);
      if (!dryRun) {
        job.waitUntil(status -> !status.plan().hasWork());
      }
      for (PlannedMove move : moves) {
        options
            .getOutput()
            .printf("bucket %d: %s -> %s%n", move.bucket(), move.source(), move.target());
      }
      options.getOutput().printf("Buckets %s: %d%n", dryRun ? "to move" : "moved", moves.length);
    }
    return ExitCode.OK;
  }
}
