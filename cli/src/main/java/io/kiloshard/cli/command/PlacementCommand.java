package io.kiloshard.cli.command;

import io.kiloshard.controller.admin.AdminRequests.CancelPlacementChange;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "placement", description = "Cancel the placement change of a table.")
final class PlacementCommand {
  @Command(
      name = "cancel",
      description = "Stop the change and delete its copies, unless its cutover is committing.")
  void cancelChange(
      @Parameters(paramLabel = "TABLE", description = "As 'status' prints it.") String table,
      @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      job.getController()
          .sendRequest(CancelPlacementChange.METHOD, new CancelPlacementChange(table));
    }
  }
}
