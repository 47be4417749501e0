package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Makes each shard a witness of its partners in cross-shard commits, which outlasts the loss of all
 * processes. A commit stores its partners' commit counters. Before an agent first serves a shard,
 * it exchanges the stored counters with the other agents. Thread-safe.
 */
final class PartnerWitness {
  private static final String EXCHANGE_METHOD = "witness.exchange_counters";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration EXCHANGE_INTERVAL = Duration.ofMillis(250);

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
  private final Set<Integer> refusedShardIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong reportVersion = new AtomicLong();
  private final Map<Address, Long> deliveredVersions = new ConcurrentHashMap<>();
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
    agent.setRefusalHook(this::loadRefusedDisk);
    return new PeriodicTask(EXCHANGE_INTERVAL, this::startExchanges).startThread("partner-witness");
  }

  /** Reports what the shard has stored. */
  void loadCounters(ShardRuntime runtime) throws SQLException {
    Map<Integer, Long> stored = runtime.withConnection(PartnerWitness::readCounters);
    acceptReport(new Report(Set.of(runtime.getShardId()), stored));
    boolean wasRefused = refusedShardIds.remove(runtime.getShardId());
    if (loadedShardIds.add(runtime.getShardId()) || wasRefused) {
      reportVersion.incrementAndGet();
    }
  }

  /**
   * Reports what is left on a stale, empty or foreign disk, so that no other shard waits for it.
   */
  private void loadRefusedDisk(ShardInfo shard, Connection connection) throws SQLException {
    // After a removal, the table of the configuration gives a node the ID of another shard.
    RoutingTable table = agent.getRoutingTable();
    boolean isPrimary =
        table.version() > 0
            && table
                .findShard(shard.id())
                .filter(stored -> stored.identity().equals(shard.identity()))
                .filter(stored -> stored.getPrimaryNode().equals(shard.getPrimaryNode()))
                .isPresent();
    if (!isPrimary
        || loadedShardIds.contains(shard.id())
        || Queries.queryValue(connection, Boolean.class, "SELECT pg_is_in_recovery()")) {
      return;
    }
    boolean hasCounters =
        Queries.queryValue(
                connection,
                Boolean.class,
                "SELECT to_regclass('kiloshard.partner_commits') IS NOT NULL")
            && Queries.queryValue(connection, String.class, "SELECT identity FROM kiloshard.shard")
                .equals(shard.identity());
    acceptReport(new Report(Set.of(shard.id()), hasCounters ? readCounters(connection) : Map.of()));
    refusedShardIds.add(shard.id());
    loadedShardIds.add(shard.id());
    reportVersion.incrementAndGet();
  }

  /** Returns the shards that have not reported yet, or whose agent lacks this agent's report. */
  List<String> startExchanges() {
    RoutingTable table = agent.getRoutingTable();
    long version = reportVersion.get();
    var pendingNames = new ArrayList<String>();
    for (ShardInfo shard : table.shards()) {
      // Version 0 comes from the configuration, and lists every shard as being created.
      if (version == 0 || (shard.state() == ShardInfo.State.CREATING && table.version() > 0)) {
        continue;
      }
      Address address = shard.getPrimaryNode().agentAddress();
      boolean isLocal = shard.getPrimaryNode().agentName().equals(agent.getName());
      if (!reportedShardIds.contains(shard.id())
          || (!isLocal && deliveredVersions.getOrDefault(address, 0L) < version)) {
        pendingNames.add(shard.name());
        if (!isLocal && pendingCalls.add(address)) {
          sendReport(address, version);
        }
      }
    }
    return pendingNames;
  }

  private void sendReport(Address address, long version) {
    agent
        .getControlClient()
        .callAsync(
            address.toSocketAddress(), EXCHANGE_METHOD, createReport(), Report.class, CALL_TIMEOUT)
        .thenAccept(
            reply -> {
              acceptReport(reply);
              deliveredVersions.merge(address, version, Math::max);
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
