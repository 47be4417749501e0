package io.kiloshard.proxy.stream;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.stream.ChangeLogCalls;
import io.kiloshard.core.stream.ChangeLogCalls.Page;
import io.kiloshard.core.stream.ChangeLogCalls.Read;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.proxy.transport.ClusterView;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sends {@link ChangeLogCalls} to the shards' agents. Most methods block. Thread-safe. */
record ChangeLogClient(ClusterView view, MetadataStore metadata, ControlClient client) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** How long the creation of a slot waits for a shard that is not being served. */
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Makes every shard log its changes, and returns a timestamp above which all logs are complete.
   * It is at least that of each acknowledged commit, and all later commits exceed it.
   *
   * @param cancellationCheck throws to end the wait for the shards' open write transactions
   */
  long startLogs(Runnable cancellationCheck) throws InterruptedException {
    return callStart(callStart(0, cancellationCheck), cancellationCheck);
  }

  private long callStart(long timestamp, Runnable cancellationCheck) throws InterruptedException {
    long servedNanos = Environment.getNanos();
    while (true) {
      cancellationCheck.run();
      try {
        // A shard that a later routing table adds finds the slot when it is activated.
        List<Long> timestamps =
            List.copyOf(
                callShards(readRoutingTable().shards(), shard -> startLog(shard, timestamp))
                    .values());
        if (!timestamps.contains(0L)) {
          return timestamp != 0 ? timestamp : timestamps.stream().reduce(0L, Math::max);
        }
        servedNanos = Environment.getNanos();
      } catch (SqlException e) {
        if (Environment.getNanos() - servedNanos > UNAVAILABLE_TIMEOUT.toNanos()) {
          throw new SqlException(
              SqlState.UNAVAILABLE, "a new replication slot needs all shards: " + e.getMessage());
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private CompletableFuture<Long> startLog(ShardInfo shard, long timestamp) {
    CompletableFuture<Long> reply =
        callShard(
            shard,
            ChangeLogCalls.START_METHOD,
            new ChangeLogCalls.Start(shard.id(), timestamp),
            Long.class);
    boolean mayHaveRows =
        shard.state() != ShardInfo.State.CREATING
            || view.getCatalog().shardIds().contains(shard.id());
    return mayHaveRows ? reply : reply.exceptionally(_ -> 1L);
  }

  /** Returns at least the timestamp of each acknowledged commit. */
  long readCurrentTimestamp() {
    if (view.readClusterTime().isKnown()) {
      return view.readClusterTime().latest();
    }
    return callShards(
            listShards(view.getRoutingTable(), Set.of()),
            shard ->
                callShard(shard, ChangeLogCalls.CLOCK_METHOD, shard.id(), Long.class)
                    .exceptionally(_ -> 0L))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  RoutingTable readRoutingTable() {
    if (metadata.isConnected()) {
      metadata.readRoutingTable().ifPresent(view::updateRouting);
    }
    return view.getRoutingTable();
  }

  /** Returns the shard that stores each log. An heir's copy outlasts the original. */
  Map<Integer, ShardInfo> locateLogs(RoutingTable table, Set<Integer> memberIds) {
    var holders = new HashMap<Integer, ShardInfo>();
    callShards(
            listShards(table, memberIds),
            shard -> callShard(shard, ChangeLogCalls.LIST_METHOD, shard.id(), int[].class))
        .forEach(
            (shard, logIds) -> {
              for (int logId : logIds) {
                holders.merge(logId, shard, (known, _) -> known.id() == logId ? shard : known);
              }
            });
    return holders;
  }

  /** The timeout grows with {@code failureCount}, because a slow network may be the cause. */
  CompletableFuture<Page> readLog(ShardInfo holder, Read request, int failureCount) {
    return client.callAsync(
        getAgentAddress(holder),
        ChangeLogCalls.READ_METHOD,
        request,
        Page.class,
        CALL_TIMEOUT.multipliedBy(1 + Math.min(failureCount, 9)));
  }

  private static InetSocketAddress getAgentAddress(ShardInfo shard) {
    return shard.getPrimaryNode().agentAddress().toSocketAddress();
  }

  private static List<ShardInfo> listShards(RoutingTable table, Set<Integer> memberIds) {
    return table.shards().stream()
        .filter(
            shard ->
                shard.state() != ShardInfo.State.CREATING
                    || memberIds.contains(shard.id())
                    || !table.getBuckets(shard.id()).isEmpty())
        .toList();
  }

  private <R> CompletableFuture<R> callShard(
      ShardInfo shard, String method, Object request, Class<R> replyType) {
    return client.callAsync(getAgentAddress(shard), method, request, replyType, CALL_TIMEOUT);
  }

  private static <R> Map<ShardInfo, R> callShards(
      List<ShardInfo> shards, Function<ShardInfo, CompletableFuture<R>> call) {
    Map<ShardInfo, CompletableFuture<R>> replies =
        shards.stream().collect(Collectors.toMap(shard -> shard, call));
    try {
      return replies.entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, reply -> reply.getValue().join()));
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}
