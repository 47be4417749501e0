package io.kiloshard.cli.command;

import io.kiloshard.controller.admin.AdminRequests.PlannedMove;
import io.kiloshard.controller.admin.AdminRequests.Rebalance;
import io.kiloshard.controller.admin.AdminRequests.RebalancePlan;
import io.kiloshard.controller.placement.PlacementPlanner.Criterion;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rebalance", description = "Even out the shards' load with the fewest moves.")
final class RebalanceCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Option(names = "--dry-run", description = "Print the moves without making them.")
  boolean dryRun;

  @Option(
      names = "--by",
      paramLabel = "load|count",
      description = "What to even out (default: load, or bucket counts while there is none).")
  @Nullable Criterion criterion;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      RebalancePlan plan =
          job.getController()
              .call(Rebalance.METHOD, new Rebalance(dryRun, criterion), RebalancePlan.class);
      options
          .getProgressOutput()
          .printf(
              "Planned by %s%s%n",
              plan.criterion().name().toLowerCase(Locale.ROOT),
              plan.isDiskLimited() ? "; some buckets stay because a shard lacks disk space" : "");
      if (!dryRun) {
        job.waitUntil(status -> !status.plan().hasWork());
      }
      for (PlannedMove move : plan.moves()) {
        options
            .getOutput()
            .printf("bucket %d: %s -> %s%n", move.bucket(), move.source(), move.target());
      }
      options
          .getOutput()
          .printf("Buckets %s: %d%n", dryRun ? "to move" : "moved", plan.moves().size());
    }
    return ExitCode.OK;
  }
}
