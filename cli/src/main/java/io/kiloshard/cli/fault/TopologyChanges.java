package io.kiloshard.cli.fault;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.bench.verify.VerificationReport;
import io.kiloshard.bench.verify.VerificationRound;
import io.kiloshard.controller.ControllerClient;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.Buckets;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Changes the topology with the operator's commands. Each method returns whether it succeeded. */
final class TopologyChanges {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private static final int PLACEMENT_TIMEOUT_SECONDS = 60;

  /** Each can follow any other, and none names a column that the workloads update. */
  private static final List<String> PLACEMENT_CHANGES =
      List.of(
          "verify_sharded_counters SET (shard_key = 'group_key')",
          "verify_sharded_counters SET (shard_key = 'counter_key')",
          "verify_unsharded_counters SET (shard_key = 'group_key')",
          "verify_unsharded_counters SET (reference = false)",
          "verify_accounts SET (reference = false)",
          "verify_accounts SET (shard_key = 'account')",
          "verify_entries SET (shard_key = 'transfer_id')",
          "verify_entries SET (shard_key = 'account')",
          "verify_unique SET (shard_key = 'token')",
          "verify_unique SET (shard_key = 'owner')");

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

  /** A change whose client is disconnected continues, and is not counted. */
  boolean changePlacement(ClusterConfig config, RandomGenerator random, VerificationReport report)
      throws InterruptedException, IOException {
    List<String> urls = config.formatProxyUrls();
    Endpoint endpoint = Endpoint.parse(urls.get(random.nextInt(urls.size())));
    String change = PLACEMENT_CHANGES.get(random.nextInt(PLACEMENT_CHANGES.size()));
    try (Connection connection = endpoint.openConnection(PLACEMENT_TIMEOUT_SECONDS)) {
      String optionsSql = "SELECT options::text FROM kiloshard.tables WHERE table_name = ?";
      String table = change.substring(0, change.indexOf(' '));
      String oldOptions = Queries.queryValue(connection, String.class, optionsSql, table);
      Queries.execute(connection, "ALTER TABLE " + change);
      if (oldOptions.equals(Queries.queryValue(connection, String.class, optionsSql, table))) {
        return false;
      }
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches("(08|40|5[357]).*")) {
        throw new IOException("ALTER TABLE " + change + " failed: " + e.getMessage(), e);
      }
      Thread.sleep(RETRY_INTERVAL);
      return false;
    }
    report.addTopologyChange("placement change");
    return true;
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
