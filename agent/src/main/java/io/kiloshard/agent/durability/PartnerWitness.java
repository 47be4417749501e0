package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Makes each shard a witness of its partners in cross-shard commits, which outlasts the loss of all
 * processes. A commit stores its partners' commit counters. Before an agent first serves a shard,
 * it exchanges the stored counters with the other agents. Thread-safe.
 */
final class PartnerWitness {
  private static final String EXCHANGE_METHOD = "witness.exchange_counters";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * After this a shard serves without an unavailable witness. That witness has the shard checked
   * before it serves its own part of any transaction.
   */
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(5);

  private static final String SELECT_HIGHEST =
      """
      SELECT shard_id, max(commit_counter)
        FROM (TABLE kiloshard.partner_commits
              UNION ALL SELECT pg_catalog.unnest(shard_ids), pg_catalog.unnest(commit_counters) FROM kiloshard.decisions) AS stored
       GROUP BY shard_id
      """;

  /** What the shards {@code witnessIds} have stored. */
  private record Report(Set<Integer> witnessIds, Map<Integer, Long> counters) {}

  private final AgentContext agent;
  private final BiConsumer<Integer, Long> counterListener;
  private final Set<Integer> loadedShardIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> reportedShardIds = ConcurrentHashMap.newKeySet();
  private final Map<Address, Set<Integer>> deliveredShardIds = new ConcurrentHashMap<>();
  private final Set<Address> pendingCalls = ConcurrentHashMap.newKeySet();

  /** {@code counterListener} gets each shard ID and counter that a witness reports. */
  PartnerWitness(AgentContext agent, BiConsumer<Integer, Long> counterListener) {
    this.agent = agent;
    this.counterListener = counterListener;
  }

  Thread start() {
    agent
        .getControlMethods()
        .registerMethod(
            EXCHANGE_METHOD,
            Report.class,
            report -> {
              acceptReport(report);
              return createReport();
            });
    return new PeriodicTask(POLL_INTERVAL.multipliedBy(5), this::startExchanges)
        .startThread("partner-witness");
  }

  /** Reports what the shard has stored, and waits for what the other shards have stored of it. */
  void exchangeCounters(ShardRuntime runtime, boolean isNewShard)
      throws SQLException, InterruptedException {
    Map<Integer, Long> stored = runtime.withConnection(PartnerWitness::readCounters);
    acceptReport(new Report(Set.of(runtime.getShardId()), stored));
    boolean isFirstActivation = loadedShardIds.add(runtime.getShardId());

    // The controller has compared the disk of a replicated shard with those of its standbys.
    if (isFirstActivation && !isNewShard && !runtime.getInfo().replicated()) {
      long deadlineNanos = System.nanoTime() + EXCHANGE_TIMEOUT.toNanos();
      while (startExchanges() && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns whether a shard has not reported yet, or its agent lacks this agent's report. */
  private boolean startExchanges() {
    RoutingTable table = agent.getRoutingTable();
    Set<Integer> witnessIds = Set.copyOf(loadedShardIds);
    boolean isIncomplete = false;
    for (ShardInfo shard : table.shards()) {
      // Version 0 comes from the configuration, and lists every shard as being created.
      if (witnessIds.isEmpty()
          || (shard.state() == ShardInfo.State.CREATING && table.version() > 0)) {
        continue;
      }
      Address address = shard.getPrimaryNode().agentAddress();
      boolean isLocal = shard.getPrimaryNode().agentName().equals(agent.getName());
      if (!reportedShardIds.contains(shard.id())
          || (!isLocal && !witnessIds.equals(deliveredShardIds.get(address)))) {
        isIncomplete = true;
        if (!isLocal && pendingCalls.add(address)) {
          sendReport(address);
        }
      }
    }
    return isIncomplete;
  }

  private void sendReport(Address address) {
    Report report = createReport();
    agent
        .getControlClient()
        .callAsync(address.toSocketAddress(), EXCHANGE_METHOD, report, Report.class, CALL_TIMEOUT)
        .thenAccept(
            reply -> {
              acceptReport(reply);
              deliveredShardIds.put(address, report.witnessIds());
            })
        .whenComplete((_, _) -> pendingCalls.remove(address));
  }

  /** A shard's ID is added after its counters, and so must be read before them. */
  private Report createReport() {
    return new Report(Set.copyOf(loadedShardIds), agent.getPartnerCounters().copyCounters());
  }

  private void acceptReport(Report report) {
    report.counters().forEach(agent.getPartnerCounters()::addCounter);
    report.counters().forEach(counterListener);
    reportedShardIds.addAll(report.witnessIds());
  }

  private static Map<Integer, Long> readCounters(Connection connection) throws SQLException {
    var counters = new HashMap<Integer, Long>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(SELECT_HIGHEST)) {
      while (rows.next()) {
        counters.put(rows.getInt(1), rows.getLong(2));
      }
    }
    return counters;
  }
}
