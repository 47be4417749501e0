package io.kiloshard.controller.shard;

import io.kiloshard.controller.backup.BackupSlots;
import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MembershipChange;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.InitializeShard;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.stream.ChangeLogCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes CREATING shards to ACTIVE, and drops DRAINING shards once nothing depends on them. */
public final class ShardLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLifecycle.class);

  /** Joining copies the reference tables. */
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(10);

  /** How long ready shards wait for those that are still starting, so that all join together. */
  private static final Duration MAX_JOIN_DELAY = Duration.ofSeconds(20);

  /**
   * How long a removal waits for an agent that may be serving transactions although it is silent.
   */
  private static final Duration SILENT_AGENT_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterConfig config;
  private final ClusterState state;
  private final AgentClient agents;
  private final ControlClient client;
  private final AtomicInteger proxyIndex = new AtomicInteger();
  private final Map<Integer, Long> silenceStartNanosByShard = new HashMap<>();
  private OptionalLong joinDeadlineNanos = OptionalLong.empty();

  public ShardLifecycle(
      ClusterConfig config, ClusterState state, AgentClient agents, ControlClient client) {
    this.config = config;
    this.state = state;
    this.agents = agents;
    this.client = client;
  }

  /** Activates each CREATING shard that it can, then throws the last failure of the others. */
  public void createShards() {
    if (!state.hasCachedShard(ShardInfo.State.CREATING)) {
      return;
    }
    RoutingTable table = state.readTable();

    Set<Integer> readyShardIds = new HashSet<>();
    List<Integer> joiningShardIds = new ArrayList<>();
    List<SqlException> failures = new ArrayList<>();
    for (var initialization : initializeShards(table).entrySet()) {
      int shardId = initialization.getKey().id();
      try {
        initialization.getValue().join();
        // A founding shard owns buckets and is a member from the start.
        (table.getBuckets(shardId).isEmpty() ? joiningShardIds : readyShardIds).add(shardId);
      } catch (RuntimeException e) {
        failures.add(SqlException.from(e));
      }
    }
    if (isJoinDue(!joiningShardIds.isEmpty(), failures.isEmpty())) {
      readyShardIds.addAll(joinShards(joiningShardIds, table, failures));
    }
    state.changeShardStates(
        ShardInfo.State.CREATING,
        ShardInfo.State.ACTIVE,
        (_, shard) -> readyShardIds.contains(shard.id()));
    if (!failures.isEmpty()) {
      throw failures.getLast();
    }
  }

  private boolean isJoinDue(boolean isAnyReady, boolean areAllReady) {
    long nowNanos = System.nanoTime();
    long deadlineNanos = joinDeadlineNanos.orElse(nowNanos + MAX_JOIN_DELAY.toNanos());
    boolean isDelayed = isAnyReady && !areAllReady && nowNanos - deadlineNanos < 0;
    joinDeadlineNanos = isDelayed ? OptionalLong.of(deadlineNanos) : OptionalLong.empty();
    return isAnyReady && !isDelayed;
  }

  /**
   * Returns the shards that joined. Each catalog change commits on every shard, so they join
   * together, and one at a time only if that fails.
   */
  private List<Integer> joinShards(
      List<Integer> shardIds, RoutingTable table, List<SqlException> failures) {
    try {
      changeMembership(MembershipChange.ADD_METHOD, shardIds, table);
      return shardIds;
    } catch (SqlException e) {
      if (shardIds.size() == 1) {
        failures.add(e);
        return List.of();
      }
      return shardIds.stream()
          .flatMap(shardId -> joinShards(List.of(shardId), table, failures).stream())
          .toList();
    }
  }

  public void removeDrainedShards() {
    if (!state.hasCachedShard(ShardInfo.State.DRAINING)) {
      return;
    }
    RoutingTable table = state.readTable();
    var failures = new ArrayList<SqlException>();
    for (ShardInfo shard : ClusterState.listShards(table, ShardInfo.State.DRAINING)) {
      try {
        removeIfDrained(table, shard);
      } catch (SqlException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getLast();
    }
  }

  private void removeIfDrained(RoutingTable table, ShardInfo shard) {
    if (table.getBuckets(shard.id()).isEmpty() && isDrained(table, shard.id())) {
      changeMembership(MembershipChange.REMOVE_METHOD, List.of(shard.id()), table);
      // The catalog change aborts any move that a deposed leader started after the first check.
      // A transaction that has ended on the shard has prepared all its parts, or never commits.
      if (isDrained(table, shard.id())
          && !mayHaveWriter(shard)
          && !mayHoldNeededDecision(table, shard.id())) {
        handOverChangeLogs(table, shard);
        BackupSlots.tryDropSlot(config, shard);
        state.updateTable(current -> current.withoutShard(shard.id()));
        LOG.info("Removed shard {}", shard.name());
      }
    }
  }

  /** A slot that still needs the log of a silent shard is lost. */
  private void handOverChangeLogs(RoutingTable table, ShardInfo shard) {
    if (!state.hasUsableSlot()) {
      return;
    }
    ShardInfo heir = table.findShard(table.getOwner(Buckets.HOME_BUCKET).shardId()).orElseThrow();
    boolean isSilent = silenceStartNanosByShard.containsKey(shard.id());
    client.call(
        (isSilent ? heir : shard).getPrimaryNode().agentAddress().toSocketAddress(),
        isSilent ? ChangeLogCalls.RECORD_LOSS_METHOD : ChangeLogCalls.HAND_OVER_METHOD,
        new ChangeLogCalls.Handover(shard.id(), heir.id()),
        Empty.class,
        MEMBERSHIP_TIMEOUT);
  }

  /** Once the cluster serves clients, each agent initializes one shard at a time. */
  private Map<ShardInfo, CompletableFuture<Empty>> initializeShards(RoutingTable table) {
    boolean isFounded = ClusterState.isFounded(table);
    Map<ShardInfo, CompletableFuture<Empty>> initializations = new LinkedHashMap<>();
    Map<String, CompletableFuture<?>> predecessorsByAgent = new HashMap<>();
    for (ShardInfo shard : ClusterState.listShards(table, ShardInfo.State.CREATING)) {
      String agentName = shard.getPrimaryNode().agentName();
      CompletableFuture<Empty> initialization =
          predecessorsByAgent
              .getOrDefault(agentName, CompletableFuture.allOf())
              .thenCompose(_ -> initializeShard(table, shard));
      initializations.put(shard, initialization);
      if (isFounded) {
        predecessorsByAgent.put(agentName, initialization.handle((_, _) -> true));
      }
    }
    return initializations;
  }

  private CompletableFuture<Empty> initializeShard(RoutingTable table, ShardInfo shard) {
    List<Integer> memberIds = Arrays.stream(table.owners()).distinct().sorted().boxed().toList();
    return agents.sendCommand(
        shard,
        InitializeShard.METHOD,
        new InitializeShard(shard, table.getBuckets(shard.id()), Catalog.createInitial(memberIds)));
  }

  /** Requires the other shards' own confirmation that they hold every bucket. */
  private boolean isDrained(RoutingTable table, int shardId) {
    Map<Integer, BucketReport> reports = new HashMap<>(agents.fetchBucketReports(table));
    BucketReport ownReport = reports.remove(shardId);
    if (ownReport != null && !(ownReport.owned().isEmpty() && ownReport.foreign().isEmpty())) {
      return false;
    }
    long ownedBucketCount =
        reports.values().stream()
            .flatMap(report -> report.owned().stream())
            .map(BucketOwner::bucket)
            .distinct()
            .count();
    return ownedBucketCount == Buckets.COUNT
        && reports.values().stream()
            .flatMap(report -> report.moves().stream())
            .noneMatch(move -> move.targetShardId() == shardId);
  }

  /**
   * A shard that has left the catalog admits no new transaction. Throws the reason for a long wait.
   */
  private boolean mayHaveWriter(ShardInfo shard) {
    Optional<Boolean> hasWriter = agents.fetchHasWriter(shard);
    if (hasWriter.isEmpty()) {
      long startNanos =
          silenceStartNanosByShard.computeIfAbsent(shard.id(), _ -> System.nanoTime());
      return System.nanoTime() - startNanos < SILENT_AGENT_TIMEOUT.toNanos();
    }
    silenceStartNanosByShard.remove(shard.id());
    if (hasWriter.get()) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "a transaction that has written on " + shard.name() + " must end first");
    }
    return false;
  }

  private boolean mayHoldNeededDecision(RoutingTable table, int shardId) {
    Map<Integer, List<PreparedName>> namesByShard = agents.fetchPreparedTransactions(table);
    for (ShardInfo other : table.shards()) {
      if (other.id() != shardId && !namesByShard.containsKey(other.id())) {
        throw new SqlException(
            SqlState.UNAVAILABLE,
            other.name() + " must serve, or be removed, before another shard can be removed");
      }
    }
    return !namesByShard.getOrDefault(shardId, List.of()).isEmpty()
        || namesByShard.values().stream()
            .flatMap(List::stream)
            .anyMatch(name -> name.decisionShardIds().contains(shardId));
  }

  /** After a failure, the next call uses the next proxy. */
  private void changeMembership(String method, List<Integer> shardIds, RoutingTable table) {
    List<NodeConfig> proxies = config.getNodes(Role.PROXY);
    NodeConfig proxy = proxies.get(Math.floorMod(proxyIndex.get(), proxies.size()));
    try {
      client.call(
          proxy.getRpcAddress(),
          method,
          new MembershipChange(shardIds, table),
          MembershipChange.Reply.class,
          MEMBERSHIP_TIMEOUT);
    } catch (SqlException e) {
      proxyIndex.incrementAndGet();
      throw e;
    }
  }
}
