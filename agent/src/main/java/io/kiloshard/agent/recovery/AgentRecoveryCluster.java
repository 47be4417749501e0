package io.kiloshard.agent.recovery;

import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.runtime.TransactionControl.PreparedTransaction;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.postgres.Queries;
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
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reaches local shards through JDBC and the others through their agents' control methods. */
public final class AgentRecoveryCluster implements RecoveryCluster {
  private static final String RESOLVE_METHOD = "recovery.resolve";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final String DELETE_DECISIONS =
      """
      WITH deleted AS (
        DELETE FROM kiloshard.decisions
         WHERE mark <= ? AND NOT transaction_ids && ?::text[]::uuid[] AND (? OR shard_ids <@ ?)
        RETURNING shard_ids, commit_counters)
      INSERT INTO kiloshard.partner_commits AS stored
      SELECT shard_id, max(counter)
        FROM (SELECT unnest(shard_ids) AS shard_id, unnest(commit_counters) AS counter FROM deleted) AS partners
       GROUP BY shard_id
      ON CONFLICT (shard_id) DO UPDATE SET commit_counter = greatest(stored.commit_counter, excluded.commit_counter)
      """;

  private record Part(int shardId, TransactionId transactionId) {}

  private record Outcome(Decision decision, long commitCounter) {}

  private final AgentContext agent;

  public AgentRecoveryCluster(AgentContext agent) {
    this.agent = agent;
    agent
        .getControlMethods()
        .registerMethod(RESOLVE_METHOD, Part.class, this::resolveLocally)
        .registerMethod(PreparedTransactions.METHOD, Empty.class, _ -> listLocalPrepared());
  }

  @Override
  public Decision resolvePart(int shardId, TransactionId id) {
    Outcome outcome =
        agent
            .getControlClient()
            .call(
                agent.getAgentAddress(shardId),
                RESOLVE_METHOD,
                new Part(shardId, id),
                Outcome.class,
                CALL_TIMEOUT);
    agent.getPartnerCounters().addCounter(shardId, outcome.commitCounter());
    return outcome.decision();
  }

  @Override
  public boolean isRemoved(int shardId) {
    return agent.getRoutingTable().isRemoved(shardId);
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
  public Optional<Horizon> findHorizon(int localShardId) throws SQLException {
    ShardRuntime shard = agent.getShard(localShardId);
    return shard
        .withConnection(
            connection ->
                Queries.queryColumn(
                    connection,
                    Long.class,
                    "SELECT max(mark) FROM kiloshard.decisions HAVING count(*) > 0"))
        .stream()
        .findFirst()
        .map(mark -> new Horizon(shard.getEpoch(), mark));
  }

  @Override
  public void deleteDecisions(
      int localShardId,
      Horizon horizon,
      Set<TransactionId> preparedIds,
      @Nullable Set<Integer> partnerIds)
      throws SQLException {
    ShardRuntime shard = agent.getShard(localShardId);
    if (shard.getEpoch() != horizon.epoch()) {
      return;
    }
    shard.withConnection(
        connection -> {
          Queries.execute(
              connection,
              DELETE_DECISIONS,
              horizon.mark(),
              preparedIds.stream().map(TransactionId::toString).toArray(String[]::new),
              partnerIds == null,
              partnerIds == null
                  ? new int[0]
                  : partnerIds.stream().mapToInt(Integer::intValue).toArray());
          return true;
        });
  }

  private Outcome resolveLocally(Part part) {
    ShardRuntime shard = agent.getShard(part.shardId());
    Decision decision =
        shard.getService(TransactionControl.class).resolveTransaction(part.transactionId());
    shard.confirmPrimary();
    return new Outcome(decision, shard.getService(CommitCounter.class).getValue());
  }

  private PreparedTransactions listLocalPrepared() {
    Map<Integer, List<PreparedName>> namesByShard = new HashMap<>();
    Set<Integer> writingShardIds = new HashSet<>();
    for (ShardRuntime shard : agent.listShards()) {
      if (shard.callOnLoop(shard.getGate()::hasWritingTransaction)) {
        writingShardIds.add(shard.getShardId());
      }
      var prepared = shard.getService(TransactionControl.class).listPrepared();
      if (shard.callOnLoop(shard.getLease()::isValid)) {
        namesByShard.put(
            shard.getShardId(), prepared.stream().map(PreparedTransaction::name).toList());
      }
    }
    return new PreparedTransactions(namesByShard, writingShardIds);
  }
}
