package io.kiloshard.cli.command;

import io.kiloshard.controller.admin.AdminRequests.CancelAllMoves;
import io.kiloshard.controller.admin.AdminRequests.PauseMoves;
import io.kiloshard.controller.admin.AdminRequests.ThrottleMoves;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "moves", description = "Pause, resume, throttle or cancel bucket moves.")
final class MovesCommand {
  @Command(name = "pause", description = "Abandon the running attempts and start no new ones.")
  void pauseMoves(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    sendRequest(options, PauseMoves.METHOD, new PauseMoves(true));
  }

  @Command(name = "resume", description = "Continue with the buckets that have not moved yet.")
  void resumeMoves(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    sendRequest(options, PauseMoves.METHOD, new PauseMoves(false));
  }

  @Command(name = "throttle", description = "Limit the copy rate of each pair of shards.")
  void throttleMoves(
      @Parameters(paramLabel = "ROWS_PER_SECOND", description = "0 removes the limit.")
          int rowsPerSecond,
      @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    ClusterOptions.checkRange("ROWS_PER_SECOND", rowsPerSecond, 0, Integer.MAX_VALUE);
    sendRequest(options, ThrottleMoves.METHOD, new ThrottleMoves(rowsPerSecond));
  }

  @Command(name = "cancel", description = "Drop all requested moves. Completed moves stay.")
  void cancelMoves(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    sendRequest(options, CancelAllMoves.METHOD, new CancelAllMoves());
  }

  private static void sendRequest(ClusterOptions options, String method, Object request)
      throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      job.getController().sendRequest(method, request);
    }
  }
}
