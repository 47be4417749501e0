package io.kiloshard.agent.recovery;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transaction.CommitCoordinator;
import io.kiloshard.proxy.transaction.CommitPlan;
import io.kiloshard.proxy.transport.ShardTransport;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the production commit coordinator, orphan resolver and decision collector over simulated
 * shards. Messages are delayed, reordered and lost, and any process may crash between two steps.
 */
final class CommitSimulation implements ShardTransport, RecoveryCluster {
  /** A protocol rule that the simulated environment breaks, to show that the checks notice. */
  enum Defect {
    NONE,
    RESOLVE_LEAVES_TRANSACTION_OPEN,
    COLLECTOR_IGNORES_UNREACHABLE_SHARDS
  }

  private static final List<Integer> SHARD_IDS = List.of(0, 1, 2);

  private final List<Runnable> events = new ArrayList<>();
  private final List<SimulatedShard> shards =
      SHARD_IDS.stream().map(_ -> new SimulatedShard()).toList();
  private final List<OrphanResolver> resolvers =
      shards.stream().map(shard -> new OrphanResolver(shard, this, events::add)).toList();
  private final List<DecisionCollector> collectors =
      shards.stream().map(_ -> new DecisionCollector(this)).toList();
  private final Set<Integer> collectingShardIds = new HashSet<>();
  private final Map<TransactionId, List<Integer>> participants = new TreeMap<>();
  private final Set<TransactionId> reportedAsRolledBack = new HashSet<>();
  private final Set<TransactionId> acknowledged = new HashSet<>();
  private final List<Set<TransactionId>> horizons = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private final SplittableRandom random;
  private final Defect defect;
  private boolean faultsEnabled = true;

  CommitSimulation(long seed, Defect defect) {
    this.random = new SplittableRandom(seed);
    this.defect = defect;
  }

  /** Runs the schedule, lets recovery finish without faults, and returns the violations of P3. */
  List<String> findViolations() {
    for (int step = 0; step < 500; step++) {
      runStep();
    }
    faultsEnabled = false;
    for (int round = 0; round < 3; round++) {
      resolvers.forEach(OrphanResolver::resolveOrphans);
      while (!events.isEmpty()) {
        events.removeFirst().run();
      }
      SHARD_IDS.forEach(this::collectDecisions);
    }
    participants.forEach(
        (id, shardIds) -> {
          long count = countCommittedParts(id);
          if ((count != 0 || acknowledged.contains(id))
              && (count != shardIds.size() || reportedAsRolledBack.contains(id))) {
            violations.add(id + " committed on " + count + " of " + shardIds);
          }
        });
    if (shards.stream()
        .anyMatch(shard -> !shard.prepared.isEmpty() || !shard.decisions.isEmpty())) {
      violations.add("a prepared transaction or a decision row remains");
    }
    return violations;
  }

  private void runStep() {
    int shardId = random.nextInt(shards.size());
    switch (random.nextInt(40)) {
      case 0, 1 -> startTransaction();
      case 2 -> shards.get(shardId).open.clear();
      case 3, 4 -> resolvers.get(shardId).resolveOrphans();
      case 5, 6, 7 -> collectDecisions(shardId);
      default -> {
        if (!events.isEmpty()) {
          events.remove(random.nextInt(events.size())).run();
        }
      }
    }
  }

  private void startTransaction() {
    var id = new TransactionId(participants.size(), 0);
    var shuffled = new ArrayList<>(SHARD_IDS);
    Collections.shuffle(shuffled, random);
    List<Integer> shardIds = shuffled.subList(0, random.nextInt(shuffled.size()) + 1);
    participants.put(id, shardIds);
    shardIds.forEach(shardId -> shards.get(shardId).open.add(id));
    var tablesByShard = new LinkedHashMap<Integer, TableSet>();
    shardIds.forEach(shardId -> tablesByShard.put(shardId, TableSet.ALL));
    new CommitCoordinator(
            this,
            id,
            new CommitPlan(tablesByShard, random.nextBoolean() ? shardIds : shardIds.subList(0, 1)))
        .commit()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                acknowledged.add(id);
              } else if (!SqlException.from(failure).hasSqlState(SqlState.OUTCOME_UNKNOWN)) {
                reportedAsRolledBack.add(id);
              }
            });
  }

  private long countCommittedParts(TransactionId id) {
    return shards.stream().filter(shard -> shard.committed.contains(id)).count();
  }

  private void collectDecisions(int shardId) {
    if (collectingShardIds.add(shardId)) {
      try {
        collectors.get(shardId).runRound(List.of(shardId));
      } catch (SqlException | SQLException expected) {
        // The next round repeats the work.
      }
      collectingShardIds.remove(shardId);
    }
  }

  @Override
  public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
    var reply = new CompletableFuture<ShardReply>();
    boolean connectionLost = drawFault();
    boolean proxyCrashed = drawFault();
    if (connectionLost) {
      events.add(() -> reply.complete(new ShardReply.Failed(createConnectionError())));
    }
    if (!connectionLost || random.nextBoolean()) {
      events.add(
          () -> {
            ShardReply result = shards.get(request.shardId()).applyStep((ShardRequest.End) request);
            if (!proxyCrashed) {
              events.add(() -> reply.complete(result));
            }
          });
    }
    return reply;
  }

  @Override
  public CompletableFuture<Void> scheduleDelay(long delayMillis) {
    return CompletableFuture.runAsync(() -> {}, events::add);
  }

  @Override
  public long getNanos() {
    return 0;
  }

  @Override
  public PartState resolvePart(int shardId, TransactionId id) {
    SimulatedShard shard = shards.get(shardId);
    return runRemoteCall(
        () ->
            defect == Defect.RESOLVE_LEAVES_TRANSACTION_OPEN
                ? shard.describePart(id)
                : shard.resolveTransaction(id));
  }

  @Override
  public Map<Integer, List<PreparedName>> listPreparedByShard() {
    Map<Integer, List<PreparedName>> namesByShard = new TreeMap<>();
    for (int shardId : SHARD_IDS) {
      if (!drawFault()) {
        namesByShard.put(shardId, List.copyOf(shards.get(shardId).prepared.values()));
      }
      runOtherProcesses();
    }
    return namesByShard;
  }

  @Override
  public Set<Integer> listPossibleParticipants(int localShardId) {
    return defect == Defect.COLLECTOR_IGNORES_UNREACHABLE_SHARDS ? Set.of() : Set.copyOf(SHARD_IDS);
  }

  @Override
  public Optional<Horizon> findHorizon(int localShardId) {
    return runRemoteCall(
        () -> {
          horizons.add(Set.copyOf(shards.get(localShardId).decisions));
          return Optional.of(new Horizon(0, horizons.size() - 1));
        });
  }

  @Override
  public void deleteDecisions(
      int localShardId, Horizon horizon, Set<TransactionId> preparedIds, Set<Integer> partnerIds) {
    runRemoteCall(
        () ->
            shards
                .get(localShardId)
                .decisions
                .removeIf(
                    id ->
                        horizons.get((int) horizon.mark()).contains(id)
                            && !preparedIds.contains(id)
                            && (partnerIds == null
                                || partnerIds.containsAll(participants.get(id)))));
  }

  private <T> T runRemoteCall(Supplier<T> call) {
    runOtherProcesses();
    T result = call.get();
    runOtherProcesses();
    if (drawFault()) {
      throw createConnectionError();
    }
    return result;
  }

  private void runOtherProcesses() {
    while (faultsEnabled && random.nextBoolean()) {
      runStep();
    }
  }

  private static SqlException createConnectionError() {
    return new SqlException(SqlState.OUTCOME_UNKNOWN, "connection lost");
  }

  private boolean drawFault() {
    return faultsEnabled && random.nextInt(12) == 0;
  }
}
