package io.kiloshard.controller.status;

import io.kiloshard.controller.placement.ClusterLoad;
import io.kiloshard.controller.placement.LoadMonitor;
import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardCapacity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Combines the stored state with the agents' live reports. */
public final class StatusCollector {
  /** A younger prepared transaction is an ordinary commit in progress. */
  private static final long MIN_UNRESOLVED_AGE_MILLIS = 1000;

  private static final int MAX_HOT_ROW_COUNT = 10;

  private final ClusterState state;
  private final AgentClient agents;
  private final LoadMonitor loadMonitor;

  public StatusCollector(ClusterState state, AgentClient agents, LoadMonitor loadMonitor) {
    this.loadMonitor = loadMonitor;
    this.state = state;
    this.agents = agents;
  }

  public ClusterStatus collectStatus() {
    boolean isConnected = state.isConnected();
    // The plan is read first: a move leaves the plan after the table shows its result.
    MovePlan plan = isConnected ? state.readPlan() : state.getCachedPlan();
    RoutingTable storedTable =
        state.getCachedTable().filter(_ -> !isConnected).orElseGet(state::readTable);
    Map<Integer, BucketReport> reports = agents.fetchBucketReports(storedTable);
    RoutingTable table =
        storedTable.withOwners(
            reports.values().stream().flatMap(report -> report.owned().stream()).toList());
    Map<Integer, ClusterStatus.Load> loads = describeLoads(table);
    return new ClusterStatus(
        isConnected,
        table.version(),
        table.shards().stream()
            .map(
                shard ->
                    describeShard(
                        table,
                        shard,
                        reports.get(shard.id()),
                        Objects.requireNonNull(loads.get(shard.id()))))
            .toList(),
        plan,
        describeMoves(table, reports),
        (isConnected ? state.readPlacementJobs() : state.getCachedPlacementJobs()).listUnfinished(),
        state.getCachedJobErrors(),
        listTransactions(table),
        listOldTransactions(table),
        (isConnected ? state.readSlots() : state.getCachedSlots())
            .describeSlots(System.currentTimeMillis()),
        listHotRows(table),
        listSlowMachines(table));
  }

  private List<ClusterStatus.SlowMachine> listSlowMachines(RoutingTable table) {
    return state.getCachedSlowMachines().reasonsByAgent().entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(
            machine ->
                new ClusterStatus.SlowMachine(
                    machine.getKey(),
                    table.shards().stream()
                        .flatMap(shard -> shard.nodes().stream())
                        .filter(node -> node.agentName().equals(machine.getKey()))
                        .map(ShardNode::name)
                        .toList(),
                    machine.getValue().slowness().toString(),
                    machine.getValue().formatMessage()))
        .toList();
  }

  private ClusterStatus.Shard describeShard(
      RoutingTable table, ShardInfo shard, @Nullable BucketReport report, ClusterStatus.Load load) {
    List<String> promotable = state.readPromotableStandbys(shard);
    return new ClusterStatus.Shard(
        shard.id(),
        shard.name(),
        formatConstant(shard.state()),
        report != null,
        shard.primary(),
        shard.term(),
        shard.nodes().stream().map(ShardNode::name).toList(),
        promotable,
        promotable.size() < shard.nodes().size() - 1,
        table.getBuckets(shard.id()).stream().boxed().toList(),
        report == null ? 0 : report.foreign().size(),
        report == null ? null : report.lastError(),
        load);
  }

  private Map<Integer, ClusterStatus.Load> describeLoads(RoutingTable table) {
    ClusterLoad load = loadMonitor.getLoad();
    Map<Integer, Double> relativeLoads = load.computeRelativeLoads(table);
    Map<Integer, ClusterStatus.Load> loads = new HashMap<>();
    load.computeCapacities(table)
        .forEach(
            (id, capacity) -> {
              ShardCapacity report = load.reports().get(id);
              loads.put(
                  id,
                  new ClusterStatus.Load(
                      load.computeRate(table.getBuckets(id)),
                      capacity,
                      relativeLoads.getOrDefault(id, 0.0),
                      report == null ? 0 : report.dataBytes(),
                      report == null || report.volume() == null
                          ? null
                          : report.volume().freeBytes(),
                      report == null ? 0 : report.xidAge(),
                      report == null ? 0 : report.multixactAge()));
            });
    return loads;
  }

  private static List<ClusterStatus.Move> describeMoves(
      RoutingTable table, Map<Integer, BucketReport> reports) {
    List<ClusterStatus.Move> moves = new ArrayList<>();
    reports.forEach(
        (shardId, report) -> {
          for (BucketReport.Progress attempt : report.moves()) {
            moves.add(
                new ClusterStatus.Move(
                    getShardName(table, shardId),
                    getShardName(table, attempt.targetShardId()),
                    attempt.buckets().stream().boxed().toList(),
                    formatConstant(attempt.phase()),
                    attempt.copiedRowCount(),
                    attempt.waitReason()));
          }
        });
    return moves;
  }

  private List<ClusterStatus.Transaction> listTransactions(RoutingTable table) {
    List<ClusterStatus.Transaction> transactions = new ArrayList<>();
    agents
        .fetchPreparedTransactions(table)
        .forEach(
            (shardId, names) -> {
              for (PreparedName name : names) {
                long ageMillis = System.currentTimeMillis() - name.transactionId().startMillis();
                if (Math.abs(ageMillis) < MIN_UNRESOLVED_AGE_MILLIS) {
                  continue;
                }
                transactions.add(
                    new ClusterStatus.Transaction(
                        name.transactionId().toString(),
                        getShardName(table, shardId),
                        name.decisionShardIds().stream()
                            .map(id -> getShardName(table, id))
                            .collect(Collectors.joining(","))));
              }
            });
    return transactions;
  }

  private List<ClusterStatus.OldTransaction> listOldTransactions(RoutingTable table) {
    List<ClusterStatus.OldTransaction> transactions = new ArrayList<>();
    agents
        .fetchOldTransactions(table)
        .forEach(
            (shardId, entries) -> {
              for (OldTransactions.Entry entry : entries) {
                transactions.add(
                    new ClusterStatus.OldTransaction(
                        entry.id(),
                        getShardName(table, shardId),
                        entry.ageMillis(),
                        entry.user(),
                        entry.state(),
                        entry.blockedBy(),
                        entry.query()));
              }
            });
    transactions.sort(Comparator.comparingLong(ClusterStatus.OldTransaction::ageMillis).reversed());
    return transactions;
  }

  private List<ClusterStatus.HotRow> listHotRows(RoutingTable table) {
    return agents.fetchHotRows(table).entrySet().stream()
        .flatMap(
            shard ->
                shard.getValue().stream()
                    .map(
                        entry ->
                            new ClusterStatus.HotRow(
                                entry.table(),
                                entry.key(),
                                getShardName(table, shard.getKey()),
                                entry.waitsPerSecond(),
                                entry.meanWaiterCount(),
                                entry.escrowCandidates())))
        .sorted(Comparator.comparingDouble(ClusterStatus.HotRow::meanWaiterCount).reversed())
        .limit(MAX_HOT_ROW_COUNT)
        .toList();
  }

  private static String getShardName(RoutingTable table, int shardId) {
    return table.findShard(shardId).map(ShardInfo::name).orElse("shard ID " + shardId);
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
