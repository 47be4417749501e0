package io.kiloshard.cli.fault;

import io.kiloshard.bench.verify.VerificationReport;
import io.kiloshard.bench.verify.VerificationRound;
import io.kiloshard.controller.ControllerClient;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Changes the topology with the operator's commands. Each method returns whether it succeeded. */
final class TopologyChanges {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Predicate<List<String>> commandRunner;
  private volatile boolean hasExtraShard;

  TopologyChanges(Predicate<List<String>> commandRunner) {
    this.commandRunner = commandRunner;
  }

  boolean hasExtraShard() {
    return hasExtraShard;
  }

  boolean addShard(VerificationReport report) throws InterruptedException {
    hasExtraShard = runCommand(report, "shard", "add");
    return hasExtraShard;
  }

  boolean removeShard(String name, VerificationReport report) throws InterruptedException {
    while (hasExtraShard) {
      hasExtraShard = !runCommand(report, "shard", "remove", name);
    }
    return true;
  }

  boolean switchPrimary(ClusterConfig config, String shardName, VerificationReport report)
      throws InterruptedException {
    return config.getShardNodes(shardName).size() > 1
        && runCommand(report, "shard", "switchover", shardName);
  }

  boolean moveBusyBucket(
      ClusterConfig config, String target, RandomGenerator random, VerificationReport report)
      throws InterruptedException {
    int bucket =
        random.nextInt(8) == 0
            ? Buckets.HOME_BUCKET
            : Buckets.hashInteger(
                VerificationRound.drawSkewedKey(random, VerificationRound.KEY_COUNT));
    if (!needsMove(config, bucket, target)) {
      return false;
    }
    return runCommand(report, "bucket", "move", Integer.toString(bucket), "--to", target);
  }

  /** Returns false if {@code target} owns {@code bucket}, or if no controller answers. */
  private static boolean needsMove(ClusterConfig config, int bucket, String target)
      throws InterruptedException {
    try (var controller = new ControllerClient(config, RETRY_INTERVAL)) {
      return controller
          .getStatus()
          .findShard(target)
          .filter(shard -> !shard.buckets().contains(bucket))
          .isPresent();
    } catch (SqlException e) {
      if (!e.hasSqlState(SqlState.UNAVAILABLE)) {
        throw e;
      }
      return false;
    }
  }

  private boolean runCommand(VerificationReport report, String... arguments)
      throws InterruptedException {
    if (!commandRunner.test(List.of(arguments))) {
      Thread.sleep(RETRY_INTERVAL);
      return false;
    }
    report.addTopologyChange(arguments[0] + " " + arguments[1]);
    return true;
  }
}
