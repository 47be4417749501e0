package io.kiloshard.tests.simulation;

import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.recovery.DecisionCollector;
import io.kiloshard.agent.recovery.OrphanResolver;
import io.kiloshard.agent.recovery.RecoveryCluster;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.tests.simulation.IsolationSimulation.Defect;
import io.kiloshard.tests.simulation.SimulatedDisk.DecisionRow;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the production orphan resolver and decision collector of one agent. Their blocking calls run
 * the other events of the simulation. A part of any age counts as an orphan.
 */
final class SimulatedRecovery implements RecoveryCluster, TransactionControl {
  static {
    // The resolver would log megabytes. A logger reads its level when it is created.
    System.setProperty("org.slf4j.simpleLogger.log." + OrphanResolver.class.getName(), "warn");
  }

  private final IsolationSimulation simulation;
  private final SimulatedAgent agent;
  private final OrphanResolver resolver;
  private final DecisionCollector collector = new DecisionCollector(this);
  private boolean isCollecting;

  SimulatedRecovery(SimulatedAgent agent) {
    this.agent = agent;
    simulation = agent.simulation;
    resolver = new OrphanResolver(agent.shardId, this, this, task -> agent.scheduleTask(task, 0));
  }

  void resolveOrphans() {
    resolver.resolveOrphans();
  }

  void collectDecisions() {
    if (isCollecting) {
      return;
    }
    isCollecting = true;
    try {
      collector.runRound(List.of(agent.shardId));
    } catch (SqlException | SQLException expected) {
      // The next round repeats the work.
    }
    isCollecting = false;
  }

  @Override
  public Decision resolvePart(int shardId, TransactionId id) {
    if (simulation.defect == Defect.RESOLVE_LEAVES_TRANSACTION_OPEN
        && callAgent(
            shardId, target -> CompletableFuture.completedFuture(target.hasUnpreparedPart(id)))) {
      return Decision.ROLLBACK;
    }
    Decision part = Decision.fromResolution(runStep(new End(shardId, Step.RESOLVE, id, shardId)));
    return simulation.defect == Defect.RESOLVER_IGNORES_OTHER_PROPOSALS
            && part.outcome() == Decision.Outcome.PREPARED
        ? new Decision(part.outcome(), 0)
        : part;
  }

  @Override
  public boolean isRemoved(int shardId) {
    return false;
  }

  @Override
  public Map<Integer, List<PreparedName>> listPreparedByShard() {
    Map<Integer, List<PreparedName>> namesByShard = new TreeMap<>();
    for (int shardId : IsolationSimulation.SHARD_IDS) {
      if (!simulation.drawFault()) {
        namesByShard.put(
            shardId,
            callAgent(
                shardId, target -> CompletableFuture.completedFuture(target.listPreparedNames())));
      }
    }
    return namesByShard;
  }

  @Override
  public Set<Integer> listPossibleParticipants(int localShardId) {
    return simulation.defect == Defect.COLLECTOR_IGNORES_UNREACHABLE_SHARDS
        ? Set.of()
        : Set.copyOf(IsolationSimulation.SHARD_IDS);
  }

  @Override
  public Optional<Horizon> findHorizon(int localShardId) {
    return agent.disk.decisions.stream()
        .map(DecisionRow::mark)
        .max(Long::compare)
        .map(mark -> new Horizon(0, mark));
  }

  @Override
  public void deleteDecisions(
      int localShardId, Horizon horizon, Set<TransactionId> preparedIds, Set<Integer> partnerIds) {
    Runnable delete =
        () ->
            agent.disk.decisions.removeIf(
                row ->
                    row.mark() <= horizon.mark()
                        && !preparedIds.contains(row.id())
                        && (partnerIds == null || partnerIds.containsAll(row.partnerIds())));
    callAgent(localShardId, _ -> agent.runOnDatabase(delete));
  }

  @Override
  public List<PreparedTransaction> listPrepared() {
    return agent.listPreparedNames().stream()
        .map(name -> new PreparedTransaction(name, Duration.ofHours(1), false))
        .toList();
  }

  @Override
  public void finishPrepared(PreparedName name, Decision decision) {
    runStep(decision.createEndRequest(agent.shardId, name));
  }

  @Override
  public boolean hasLongTransaction() {
    return true;
  }

  @Override
  public Decision resolveTransaction(TransactionId id) {
    return resolvePart(agent.shardId, id);
  }

  @Override
  public List<AdvisoryWait> listAdvisoryWaits() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<BackendUse> listBackends() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<OldTransactions.Entry> listWithoutBackend() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void abortWait(TransactionId id, Duration minAge, SqlException error) {
    throw new UnsupportedOperationException();
  }

  private Completed runStep(End end) {
    return (Completed) callAgent(end.shardId(), target -> target.handleRequest(end));
  }

  private <T> T callAgent(int shardId, Function<SimulatedAgent, CompletableFuture<T>> call) {
    if (agent.hasCrashed) {
      throw IsolationSimulation.createConnectionError();
    }
    CompletableFuture<T> reply = simulation.callAgent(agent.shardId, shardId, call);
    simulation.network.runUntil(reply::isDone);
    if (reply.isCompletedExceptionally()) {
      throw IsolationSimulation.createConnectionError();
    }
    return reply.join();
  }
}
