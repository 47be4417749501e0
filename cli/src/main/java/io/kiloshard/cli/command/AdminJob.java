package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.controller.ControllerClient;
import io.kiloshard.controller.status.ClusterStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Submits a request to the controllers and follows it. The job continues if the command ends. */
final class AdminJob implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A status queries every shard, which must not load the agents during a long job. */
  private static final Duration POLL_INTERVAL_PER_SHARD = Duration.ofMillis(10);

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  private final ControllerClient controller;
  private final PrintWriter progressOutput;
  private final ClusterStatus initialStatus;

  private AdminJob(ControllerClient controller, PrintWriter progressOutput)
      throws InterruptedException {
    this.controller = controller;
    this.progressOutput = progressOutput;
    this.initialStatus = controller.getStatus();
  }

  static AdminJob connect(ClusterOptions options) throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    if (options.configFile == null
        && cluster.getLocalNodes().stream().noneMatch(cluster::isRunning)) {
      throw new IOException("the cluster is down; 'kiloshard up' starts it");
    }
    var controller = new ControllerClient(cluster.getConfig(), RETRY_TIMEOUT);
    try {
      return new AdminJob(controller, options.getProgressOutput());
    } catch (RuntimeException e) {
      controller.close();
      throw e;
    }
  }

  ControllerClient getController() {
    return controller;
  }

  ClusterStatus getInitialStatus() {
    return initialStatus;
  }

  /**
   * Shows the progress of the bucket moves until {@code isComplete} holds.
   *
   * @throws IOException if the moves are cancelled first
   */
  ClusterStatus waitUntil(Predicate<ClusterStatus> isComplete)
      throws IOException, InterruptedException {
    return waitUntil(isComplete, _ -> false);
  }

  ClusterStatus waitForRemoval(String shardName) throws IOException, InterruptedException {
    // A cancellation makes the shard active again only if it still owns buckets.
    return waitUntil(
        status -> status.findShard(shardName).isEmpty(),
        status ->
            status
                .findShard(shardName)
                .map(shard -> shard.state().equals("draining"))
                .orElse(true));
  }

  /** Ignores a cancellation of the moves while {@code continuesAfterCancel} holds. */
  private ClusterStatus waitUntil(
      Predicate<ClusterStatus> isComplete, Predicate<ClusterStatus> continuesAfterCancel)
      throws IOException, InterruptedException {
    try (var progress = new ProgressBar(progressOutput, "Moving")) {
      int totalCount = 0;
      var rowCountsByBuckets = new HashMap<List<Integer>, Long>();
      while (true) {
        ClusterStatus status = controller.getStatus();
        if (status.plan().cancelCount() > initialStatus.plan().cancelCount()
            && !continuesAfterCancel.test(status)) {
          throw new IOException("the bucket moves were cancelled");
        }
        int pendingCount = status.plan().targetsByBucket().size();
        totalCount = Math.max(totalCount, pendingCount);
        // A finished move is no longer in the status.
        status
            .moves()
            .forEach(
                move -> rowCountsByBuckets.merge(move.buckets(), move.copiedRowCount(), Math::max));
        long copiedRowCount = rowCountsByBuckets.values().stream().mapToLong(Long::longValue).sum();
        boolean complete = status.current() && isComplete.test(status);
        if (totalCount > 0 || !complete) {
          progress.updateProgress(
              totalCount - pendingCount,
              totalCount,
              "buckets" + (complete ? "" : describeActivity(status, copiedRowCount)));
        }
        if (complete) {
          return status;
        }
        Thread.sleep(
            POLL_INTERVAL.plus(POLL_INTERVAL_PER_SHARD.multipliedBy(status.shards().size())));
      }
    }
  }

  /**
   * Returns the first status that satisfies {@code condition}, or nothing after {@code timeout}.
   */
  Optional<ClusterStatus> waitForStatus(Duration timeout, Predicate<ClusterStatus> condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) < 0) {
      ClusterStatus status = controller.getStatus();
      if (status.current() && condition.test(status)) {
        return Optional.of(status);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return Optional.empty();
  }

  /** Returns a status that is not from a controller's cache. */
  ClusterStatus readCurrentStatus() throws IOException, InterruptedException {
    return waitForStatus(RETRY_TIMEOUT, _ -> true)
        .orElseThrow(() -> new IOException("ZooKeeper is unavailable; repeat the command later"));
  }

  @Override
  public void close() {
    controller.close();
  }

  private static String describeActivity(ClusterStatus status, long copiedRowCount) {
    List<String> obstacles = status.listObstacles();
    if (!obstacles.isEmpty()) {
      return ", " + obstacles.getFirst().lines().findFirst().orElseThrow();
    }
    for (ClusterStatus.Shard shard : status.shards()) {
      if (!shard.serving() || shard.state().equals("creating")) {
        return ", waiting for " + shard.name();
      }
      if (shard.state().equals("draining") && shard.buckets().isEmpty()) {
        return ", "
            + shard.name()
            + (shard.foreignBucketCount() > 0
                ? " deletes its rows"
                : " waits for prepared transactions");
      }
    }
    return copiedRowCount == 0 ? "" : ", %,d rows copied".formatted(copiedRowCount);
  }
}
