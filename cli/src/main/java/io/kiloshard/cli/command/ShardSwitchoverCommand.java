package io.kiloshard.cli.command;

import io.kiloshard.controller.replication.PrimaryChange;
import io.kiloshard.controller.status.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "switchover",
    description = "Make a standby the primary of its shard, and print its name.")
final class ShardSwitchoverCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Mixin ClusterOptions options;

  @Parameters(paramLabel = "NAME", description = "The shard.")
  String shardName;

  @Option(
      names = "--to",
      paramLabel = "NODE",
      description = "The new primary (default: any promotable standby).")
  @Nullable String target;

  @Option(
      names = "--force",
      description =
          "Promote NODE although it may lack acknowledged writes. The primary must be down for good.")
  boolean force;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (force && target == null) {
      throw new IllegalArgumentException("--force requires --to");
    }
    try (AdminJob job = AdminJob.connect(options)) {
      ClusterStatus.Shard before = job.getInitialStatus().getShard(shardName);
      if (before.nodes().size() == 1 && !force) {
        throw new IllegalArgumentException(
            shardName + " has no standby; 'kiloshard shard add-standby' adds one");
      }
      ClusterStatus after = switchPrimary(job, before, target, force, /* isRestart= */ false);
      options.getOutput().println(after.getShard(shardName).primary());
    }
    return ExitCode.OK;
  }

  /** Returns once the new primary serves and its standbys have caught up. */
  static ClusterStatus switchPrimary(
      AdminJob job,
      ClusterStatus.Shard before,
      @Nullable String target,
      boolean force,
      boolean isRestart)
      throws IOException, InterruptedException {
    job.getController()
        .sendRequest(
            PrimaryChange.METHOD,
            new PrimaryChange(before.id(), before.term(), target, force, isRestart));
    int expectedCount = force ? 0 : before.promotableStandbys().size();
    return job.waitForStatus(
            TIMEOUT,
            status -> {
              ClusterStatus.Shard shard = status.getShard(before.name());
              return shard.term() > before.term()
                  && (force || shard.serving())
                  && shard.promotableStandbys().size()
                      >= Math.min(expectedCount, countFastStandbys(status, shard));
            })
        .orElseThrow(
            () ->
                new IOException(
                    before.name()
                        + " has not recovered from the switchover; see 'kiloshard status'"));
  }

  /** A standby on a slow machine may be left out for as long as that stays slow. */
  private static long countFastStandbys(ClusterStatus status, ClusterStatus.Shard shard) {
    return shard.nodes().stream()
        .filter(node -> !node.equals(shard.primary()))
        .filter(
            node -> status.slowMachines().stream().noneMatch(slow -> slow.nodes().contains(node)))
        .count();
  }
}
