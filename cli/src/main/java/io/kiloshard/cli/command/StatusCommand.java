package io.kiloshard.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.cli.local.ProcessIdentity;
import io.kiloshard.controller.ControllerClient;
import io.kiloshard.controller.backup.BackupService;
import io.kiloshard.controller.backup.BackupState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.clock.ClockStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.replication.WitnessWait;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.SnapshotErrors;
import io.kiloshard.core.zone.Zones;
import io.kiloshard.proxy.frontend.ScatteredStatement;
import io.kiloshard.proxy.registry.RegisteredProxy;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description =
        "Show nodes, shards, slow machines, bucket moves, hot rows, replication slots, and old and unresolved transactions.")
final class StatusCommand implements Callable<Integer> {
  private static final ClusterStatus UNKNOWN_STATUS =
      new ClusterStatus(
          false,
          0,
          List.of(),
          MovePlan.EMPTY,
          List.of(),
          List.of(),
          Map.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of());

  @Mixin ClusterOptions options;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  /** {@code pid} is null unless this host's supervisor runs the node. */
  record NodeStatus(
      String name,
      Role role,
      String host,
      @Nullable String zone,
      int port,
      int httpPort,
      @Nullable Long pid,
      String state,
      String dataDir) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    CompletableFuture<List<NodeConfig>> registeredProxies =
        CompletableFuture.supplyAsync(
            () ->
                NodeCalls.fetchProxyDirectory(cluster.getConfig()).registered().stream()
                    .map(RegisteredProxy::toNode)
                    .distinct()
                    .toList());
    CompletableFuture<List<NodeStatus>> nodes =
        CompletableFuture.supplyAsync(() -> probeNodes(cluster, cluster.getConfig().nodes()))
            .thenCombine(
                registeredProxies.thenApply(proxies -> probeNodes(cluster, proxies)),
                (configured, registered) ->
                    Stream.concat(configured.stream(), registered.stream()).toList());
    CompletableFuture<List<ScatteredStatement>> scattered =
        CompletableFuture.supplyAsync(
                () ->
                    ScatterReport.fetchStatements(
                        cluster.getConfig(), cluster.getConfig().getNodes(Role.PROXY)))
            .thenCombine(
                registeredProxies.thenApply(
                    proxies -> ScatterReport.fetchStatements(cluster.getConfig(), proxies)),
                ScatterReport::selectStatements);
    CompletableFuture<List<WitnessWait>> witnessWaits =
        CompletableFuture.supplyAsync(
            () -> WitnessWaits.callNodes(cluster.getConfig(), WitnessWait.LIST_METHOD));
    CompletableFuture<List<ClockStatus>> clocks =
        CompletableFuture.supplyAsync(
            () ->
                NodeCalls.collectReplies(
                    cluster.getConfig(),
                    Set.of(Role.AGENT, Role.PROXY),
                    ClockStatus.METHOD,
                    ClockStatus.class));
    CompletableFuture<Map<String, String>> snapshotErrors =
        CompletableFuture.supplyAsync(() -> fetchSnapshotErrors(cluster.getConfig()));
    ClusterStatus status = fetchStatus(cluster.getConfig());
    BackupState backup =
        status.shards().isEmpty() ? BackupState.NONE : fetchBackupState(cluster.getConfig());
    List<String> urls = cluster.getConfig().formatProxyUrls();
    List<String> zoneWarnings = Zones.listWarnings(cluster.getConfig());
    if (json) {
      ObjectNode root = Json.MAPPER.valueToTree(status);
      root.putPOJO("backup", backup)
          .putPOJO("urls", urls)
          .putPOJO("nodes", nodes.join())
          .putPOJO("zone_warnings", zoneWarnings)
          .putPOJO("clocks", clocks.join())
          .putPOJO("snapshot_errors", snapshotErrors.join())
          .putPOJO("witness_waits", witnessWaits.join())
          .putPOJO("scattered_statements", scattered.join());
      options
          .getOutput()
          .println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(root));
    } else {
      printNodes(nodes.join());
      printClusterStatus(status);
      witnessWaits.join().forEach(wait -> options.getOutput().println(wait.formatMessage()));
      ScatterReport.printStatements(options.getOutput(), scattered.join());
      printMissingClocks(clocks.join());
      zoneWarnings.forEach(warning -> options.getOutput().println("warning: " + warning));
      snapshotErrors
          .join()
          .forEach(
              (shard, error) ->
                  options
                      .getOutput()
                      .printf(
                          "%s cannot construct snapshots, so its reads use cuts: %s%n",
                          shard, error));
      printBackupState(backup);
      urls.forEach(options.getOutput()::println);
    }
    return ExitCode.OK;
  }

  private ClusterStatus fetchStatus(ClusterConfig config) throws InterruptedException {
    try (var controller = new ControllerClient(config, Duration.ZERO)) {
      return controller.getStatus();
    } catch (SqlException e) {
      options
          .getProgressOutput()
          .println("warning: shards and moves are unknown: " + e.getMessage());
      return UNKNOWN_STATUS;
    }
  }

  private static BackupState fetchBackupState(ClusterConfig config) throws InterruptedException {
    try (var controller = new ControllerClient(config, Duration.ZERO)) {
      return controller.call(BackupService.STATE_METHOD, new Empty(), BackupState.class);
    }
  }

  private static Map<String, String> fetchSnapshotErrors(ClusterConfig config) {
    var errorsByShardName = new TreeMap<String, String>();
    NodeCalls.collectReplies(
            config, Set.of(Role.AGENT), SnapshotErrors.METHOD, SnapshotErrors.class)
        .forEach(reply -> errorsByShardName.putAll(reply.errorsByShardName()));
    return errorsByShardName;
  }

  private void printMissingClocks(List<ClockStatus> clocks) {
    List<String> nodes =
        clocks.stream()
            .filter(clock -> clock.widthMicros() == null)
            .map(ClockStatus::node)
            .toList();
    if (!nodes.isEmpty()) {
      options.getOutput().println("Without a cluster clock: " + String.join(", ", nodes));
    }
  }

  private void printBackupState(BackupState backup) {
    if (backup.directory() != null) {
      options
          .getOutput()
          .printf(
              "Backup in %s; last restore point: %s%s%n",
              backup.directory(),
              backup.lastPointMillis() == 0
                  ? "none"
                  : Instant.ofEpochMilli(backup.lastPointMillis()),
              backup.error() == null ? "" : "; archiving fails: " + backup.error());
    }
  }

  private static List<NodeStatus> probeNodes(LocalCluster cluster, List<NodeConfig> nodes) {
    ClusterConfig config = cluster.getConfig();
    Set<NodeConfig> unreadyNodes = Set.copyOf(NodeProbe.findUnreadyNodes(config, nodes));
    Zones zones = Zones.from(config);
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeConfig node : nodes) {
      Long pid =
          cluster.getRunDirectory().findProcess(node.name()).map(ProcessIdentity::pid).orElse(null);
      String unreadyState = pid == null ? "down" : "unready";
      statuses.add(
          new NodeStatus(
              node.name(),
              node.role(),
              node.host(),
              zones.findZone(node.name()),
              node.listPorts().getFirst(),
              node.httpPort(),
              pid,
              unreadyNodes.contains(node) ? unreadyState : "up",
              config.getNodeDirectory(node.name()).toString()));
    }
    return statuses;
  }

  private void printNodes(List<NodeStatus> nodes) {
    TextTable.printTable(
        options.getOutput(),
        List.of("NODE", "ROLE", "ADDRESS", "HTTP", "PID", "STATE"),
        nodes,
        node ->
            List.of(
                node.name(),
                node.role(),
                node.host() + ":" + node.port(),
                node.httpPort() == 0 ? "-" : node.httpPort(),
                Objects.toString(node.pid(), "-"),
                node.state()));
  }

  private void printClusterStatus(ClusterStatus status) {
    PrintWriter output = options.getOutput();
    TextTable.printTable(
        output,
        List.of(
            "SHARD",
            "STATE",
            "PRIMARY",
            "BUCKETS",
            "STATEMENTS/S",
            "CAPACITY",
            "LOAD",
            "DATA MB",
            "FREE MB",
            "XID AGE",
            "LAST MOVE ERROR"),
        status.shards(),
        shard ->
            List.of(
                shard.name(),
                shard.state()
                    + (shard.serving() ? "" : ", not serving")
                    + (shard.degraded() ? ", degraded" : ""),
                shard.primary(),
                shard.buckets().size(),
                Math.round(shard.load().statementsPerSecond()),
                "%.2f".formatted(shard.load().capacity()),
                "%.2f".formatted(shard.load().relativeLoad()),
                shard.load().dataBytes() >> 20,
                shard.load().freeBytes() == null ? "-" : shard.load().freeBytes() >> 20,
                shard.load().xidAge(),
                Objects.toString(shard.lastMoveError(), "-")));
    TextTable.printTable(
        output,
        List.of("SLOW MACHINE", "NODES", "REASON", "DETAIL"),
        status.slowMachines(),
        machine ->
            List.of(
                machine.agent(),
                String.join(",", machine.nodes()),
                machine.reason(),
                machine.detail()));
    TextTable.printTable(
        output,
        List.of("SLOT", "STATE", "LAG"),
        status.slots(),
        slot ->
            List.of(
                slot.name(),
                slot.lossReason() != null
                    ? "lost: " + slot.lossReason()
                    : slot.processId() != null ? "active" : "inactive",
                slot.lagMicros() == null ? "" : "%.1f s".formatted(slot.lagMicros() / 1e6)));
    TextTable.printTable(
        output,
        List.of("MOVE FROM", "TO", "BUCKETS", "PHASE", "ROWS COPIED"),
        status.moves(),
        move ->
            List.of(
                move.source(),
                move.target(),
                move.buckets().size(),
                move.phase(),
                move.copiedRowCount()));
    TextTable.printTable(
        output,
        List.of("PLACEMENT CHANGE", "TO", "PHASE", "PAGES READ", "ROWS COPIED"),
        status.placementChanges(),
        change ->
            List.of(
                change.table(),
                change.options(),
                change.errorFields() == null ? change.phase() : "STOPPING",
                change.percent() + "%",
                change.copiedRowCount()));
    TextTable.printTable(
        output,
        List.of("PINNED BUCKET", "SHARD", "ITS BUCKETS"),
        status.shards().stream()
            .flatMap(
                shard ->
                    shard.buckets().stream()
                        .filter(status.plan().pinnedBuckets()::contains)
                        .map(
                            bucket ->
                                List.<Object>of(bucket, shard.name(), shard.buckets().size())))
            .toList(),
        row -> row);
    TextTable.printTable(
        output,
        List.of("UNRESOLVED TRANSACTION", "SHARD", "DECISION SHARD"),
        status.unresolvedTransactions(),
        transaction -> List.of(transaction.id(), transaction.shard(), transaction.decisionShard()));
    status.listObstacles().forEach(obstacle -> output.println("Not progressing: " + obstacle));
    TextTable.printTable(
        output,
        List.of("OLD TRANSACTION", "SHARD", "AGE", "USER", "STATE", "BLOCKED BY", "QUERY"),
        status.oldTransactions(),
        transaction ->
            List.of(
                transaction.id(),
                transaction.shard(),
                transaction.ageMillis() / 1000 + " s",
                transaction.user(),
                transaction.state(),
                transaction.blockedBy().isEmpty() ? "-" : String.join(",", transaction.blockedBy()),
                transaction.query()));
    printHotRows(output, status.hotRows());
    if (!status.shards().isEmpty()) {
      output.printf(
          "Routing version %d%s; %d buckets to move%s; %d unresolved transactions%n",
          status.routingVersion(),
          status.current() ? "" : " (cached: ZooKeeper is unavailable)",
          status.plan().targetsByBucket().size(),
          status.plan().paused() ? " (paused)" : "",
          status.unresolvedTransactions().size());
    }
  }

  private static void printHotRows(PrintWriter output, List<ClusterStatus.HotRow> rows) {
    TextTable.printTable(
        output,
        List.of("HOT ROW", "TABLE", "SHARD", "WAITS/S", "WAITERS", "ESCROW WOULD HELP"),
        rows,
        row ->
            List.of(
                row.key(),
                row.table(),
                row.shard(),
                Math.round(row.waitsPerSecond()),
                "%.1f".formatted(row.meanWaiterCount()),
                row.escrowCandidates().isEmpty() ? "-" : String.join(",", row.escrowCandidates())));
  }
}
