package io.kiloshard.controller.state;

import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.HotRows;
import io.kiloshard.core.shard.LoadReport;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.PreparedTransactions;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Concurrent control calls to the agents. A shard that does not answer is absent from a result. */
public final class AgentClient {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

  private final ControlClient client;

  public AgentClient(ControlClient client) {
    this.client = client;
  }

  /** Sends an idempotent command to the agent of the shard's primary. */
  public CompletableFuture<Empty> sendCommand(ShardInfo shard, String method, Object request) {
    return client.callAsync(getAgentAddress(shard), method, request, Empty.class, COMMAND_TIMEOUT);
  }

  /** Returns the reports by shard ID. */
  public Map<Integer, BucketReport> fetchBucketReports(RoutingTable table) {
    return fetchFromAgents(
        table, BucketReport.METHOD, BucketReport.Reply.class, BucketReport.Reply::reportsByShard);
  }

  /** Returns the prepared transactions by shard ID. */
  public Map<Integer, List<PreparedName>> fetchPreparedTransactions(RoutingTable table) {
    return fetchFromAgents(
        table,
        PreparedTransactions.METHOD,
        PreparedTransactions.class,
        PreparedTransactions::namesByShard);
  }

  /** Tests whether the shard has a write transaction. Returns nothing if its agent is silent. */
  public Optional<Boolean> fetchHasWriter(ShardInfo shard) {
    return client
        .callAsync(
            getAgentAddress(shard),
            PreparedTransactions.METHOD,
            new Empty(),
            PreparedTransactions.class,
            REPORT_TIMEOUT)
        .thenApply(reply -> Optional.of(reply.writingShardIds().contains(shard.id())))
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  /** Blocks for a call that copies the shard's WAL to the backup archive. */
  public <R> R callArchiver(ShardInfo shard, String method, Object request, Class<R> replyType) {
    return client.call(getAgentAddress(shard), method, request, replyType, COMMAND_TIMEOUT);
  }

  /** Returns the old open transactions by shard ID. */
  public Map<Integer, List<OldTransactions.Entry>> fetchOldTransactions(RoutingTable table) {
    return fetchFromAgents(
        table, OldTransactions.METHOD, OldTransactions.class, OldTransactions::entriesByShard);
  }

  /** Returns the rows with the longest lock waits by shard ID. */
  public Map<Integer, List<HotRows.Entry>> fetchHotRows(RoutingTable table) {
    return fetchFromAgents(table, HotRows.METHOD, HotRows.class, HotRows::entriesByShard);
  }

  /** Returns the statement counters by shard ID. */
  public Map<Integer, LoadReport.ShardLoad> fetchLoad(RoutingTable table) {
    return fetchFromAgents(table, LoadReport.METHOD, LoadReport.class, LoadReport::loadByShard);
  }

  /**
   * Ignores what an agent reports about a shard whose primary it no longer has in {@code table}.
   */
  private <R, V> Map<Integer, V> fetchFromAgents(
      RoutingTable table,
      String method,
      Class<R> replyType,
      Function<R, Map<Integer, V>> getEntries) {
    Map<InetSocketAddress, CompletableFuture<Map<Integer, V>>> repliesByAgent = new HashMap<>();
    Map<Integer, CompletableFuture<Map<Integer, V>>> repliesByShard = new HashMap<>();
    for (ShardInfo shard : table.shards()) {
      repliesByShard.put(
          shard.id(),
          repliesByAgent.computeIfAbsent(
              getAgentAddress(shard),
              agent ->
                  client
                      .callAsync(agent, method, new Empty(), replyType, REPORT_TIMEOUT)
                      .thenApply(getEntries)
                      .exceptionally(_ -> Map.of())));
    }
    Map<Integer, V> entries = new HashMap<>();
    repliesByShard.forEach((shardId, reply) -> entries.computeIfAbsent(shardId, reply.join()::get));
    return entries;
  }

  private static InetSocketAddress getAgentAddress(ShardInfo shard) {
    return shard.getPrimaryNode().agentAddress().toSocketAddress();
  }
}
