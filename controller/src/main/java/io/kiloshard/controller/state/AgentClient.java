package io.kiloshard.controller.state;

import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.LoadReport;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.PreparedTransactions;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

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
    Map<Integer, BucketReport> reports = new ConcurrentHashMap<>();
    waitForAll(
        table.shards().stream()
            .map(
                shard ->
                    client
                        .callAsync(
                            getAgentAddress(shard),
                            BucketReport.METHOD,
                            new BucketReport.Request(shard.id()),
                            BucketReport.class,
                            REPORT_TIMEOUT)
                        .thenAccept(report -> reports.put(shard.id(), report))));
    return reports;
  }

  /** Returns the prepared transactions by shard ID. */
  public Map<Integer, List<PreparedName>> fetchPreparedTransactions(RoutingTable table) {
    return fetchFromAgents(
        table,
        PreparedTransactions.METHOD,
        PreparedTransactions.class,
        PreparedTransactions::namesByShard);
  }

  /** Returns the statement counters by shard ID. */
  public Map<Integer, LoadReport.ShardLoad> fetchLoad(RoutingTable table) {
    return fetchFromAgents(table, LoadReport.METHOD, LoadReport.class, LoadReport::loadByShard);
  }

  private <R, V> Map<Integer, V> fetchFromAgents(
      RoutingTable table,
      String method,
      Class<R> replyType,
      Function<R, Map<Integer, V>> getEntries) {
    Map<Integer, V> entries = new ConcurrentHashMap<>();
    waitForAll(
        table.shards().stream()
            .map(AgentClient::getAgentAddress)
            .distinct()
            .map(
                agent ->
                    client
                        .callAsync(agent, method, new Empty(), replyType, REPORT_TIMEOUT)
                        .thenApply(getEntries)
                        .thenAccept(entries::putAll)));
    return entries;
  }

  private static void waitForAll(Stream<CompletableFuture<Void>> calls) {
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
  }

  private static InetSocketAddress getAgentAddress(ShardInfo shard) {
    return shard.getPrimaryNode().agentAddress().toSocketAddress();
  }
}
