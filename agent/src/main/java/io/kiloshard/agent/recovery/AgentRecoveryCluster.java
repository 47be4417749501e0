package io.kiloshard.agent.recovery;

import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.runtime.TransactionControl.PreparedTransaction;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.PreparedTransactions;
import io.kiloshard.core.shard.TransactionId;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Reaches local shards through JDBC and the others through their agents' control methods. */
final class AgentRecoveryCluster implements RecoveryCluster {
  private static final String RESOLVE_METHOD = "recovery.resolve";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_DECISIONS_PER_ROUND = 1_000_000;

  private record Outcome(boolean isCommitted, long commitCounter) {}

  private final AgentContext agent;

  AgentRecoveryCluster(AgentContext agent) {
    this.agent = agent;
    agent
        .getControlMethods()
        .registerMethod(RESOLVE_METHOD, PreparedName.class, this::resolveLocally)
        .registerMethod(PreparedTransactions.METHOD, Empty.class, _ -> listLocalPrepared());
  }

  @Override
  public boolean resolveOutcome(PreparedName name) {
    Outcome outcome =
        agent
            .getControlClient()
            .call(
                agent.getAgentAddress(name.decisionShardId()),
                RESOLVE_METHOD,
                name,
                Outcome.class,
                CALL_TIMEOUT);
    agent.getPartnerCounters().addCounter(name.decisionShardId(), outcome.commitCounter());
    return outcome.isCommitted();
  }

  @Override
  public Map<Integer, List<PreparedName>> listPreparedByShard() {
    Map<Integer, List<PreparedName>> namesByShard = new HashMap<>();
    for (var reply :
        Agents.collectReplies(
            agent, PreparedTransactions.METHOD, PreparedTransactions.class, CALL_TIMEOUT)) {
      reply
          .namesByShard()
          .forEach(
              (shardId, names) ->
                  namesByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).addAll(names));
    }
    return namesByShard;
  }

  /**
   * The stored catalog covers a joining shard even if the routing table is stale, and the routing
   * table covers a shard whose removal from the catalog is still prepared on it.
   */
  @Override
  public Set<Integer> listPossibleParticipants(int localShardId) throws SQLException {
    Catalog catalog = agent.getShard(localShardId).withConnection(ShardSchema::readCatalog);
    Set<Integer> shardIds = new HashSet<>(catalog.shardIds());
    agent.getRoutingTable().shards().stream()
        .filter(shard -> shard.state() != ShardInfo.State.CREATING)
        .forEach(shard -> shardIds.add(shard.id()));
    return shardIds;
  }

  @Override
  public List<TransactionId> listDecisions(int localShardId) throws SQLException {
    return agent
        .getShard(localShardId)
        .withConnection(
            connection ->
                Queries.queryColumn(
                    connection,
                    UUID.class,
                    "SELECT transaction_id FROM kiloshard.decisions LIMIT ?",
                    MAX_DECISIONS_PER_ROUND))
        .stream()
        .map(id -> new TransactionId(id.getMostSignificantBits(), id.getLeastSignificantBits()))
        .toList();
  }

  @Override
  public void deleteDecisions(int localShardId, List<TransactionId> ids) throws SQLException {
    Object[] uuids = ids.stream().map(id -> new UUID(id.startMillis(), id.random())).toArray();
    agent
        .getShard(localShardId)
        .withConnection(
            connection -> {
              try (var delete =
                  connection.prepareStatement(
                      "DELETE FROM kiloshard.decisions WHERE transaction_id = ANY (?)")) {
                delete.setArray(1, connection.createArrayOf("uuid", uuids));
                return delete.executeUpdate();
              }
            });
  }

  private Outcome resolveLocally(PreparedName name) {
    ShardRuntime shard = agent.getShard(name.decisionShardId());
    boolean committed =
        shard.getService(TransactionControl.class).resolveTransaction(name.transactionId());
    shard.confirmPrimary();
    return new Outcome(committed, shard.getService(CommitCounter.class).getValue());
  }

  private PreparedTransactions listLocalPrepared() {
    Map<Integer, List<PreparedName>> namesByShard = new HashMap<>();
    for (ShardRuntime shard : agent.listShards()) {
      var prepared = shard.getService(TransactionControl.class).listPrepared();
      if (shard.callOnLoop(shard.getLease()::isValid)) {
        namesByShard.put(
            shard.getShardId(), prepared.stream().map(PreparedTransaction::name).toList());
      }
    }
    return new PreparedTransactions(namesByShard);
  }
}
