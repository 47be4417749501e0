package io.kiloshard.tests.simulation;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transaction.CommitCoordinator;
import io.kiloshard.proxy.transaction.CommitPlan;
import io.kiloshard.proxy.transaction.Cut;
import io.kiloshard.proxy.transaction.CutCoordinator;
import io.kiloshard.proxy.transaction.CutRequest;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardTransport;
import io.kiloshard.tests.simulation.SimulatedAgent.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs the production code of commits, their recovery, fences and cuts in virtual time. Proxies and
 * agents pause and crash. Every outcome is checked against promise P3, and every read against P2
 * and P7. All parts must commit at one timestamp, above the commits that they may have read. It has
 * far more commits and crashes a second than the {@link ClusterSimulation}, which also validates
 * reads.
 */
final class IsolationSimulation {
  /** A protocol rule that the simulated environment breaks, to show that the checks notice. */
  enum Defect {
    NONE,
    NO_FENCES,
    NO_HOLD_OF_PREPARED_COMMITS,
    NO_HOLD_OF_LOCAL_COMMITS,
    INQUIRY_RAISES_NO_CLOCK,
    RESOLVE_LEAVES_TRANSACTION_OPEN,
    COLLECTOR_IGNORES_UNREACHABLE_SHARDS,
    NO_DECISION_ROW_OF_ONE_ROUND,
    LOST_REPLY_COUNTS_AS_REFUSAL,
    CEILING_NOT_STORED,
    PROPOSAL_NOT_DURABLE,
    DECISION_IGNORES_PROPOSALS,
    DECISION_ROW_LACKS_TIMESTAMP,
    RESOLVER_IGNORES_OTHER_PROPOSALS
  }

  enum ReadKind {
    ONE_SHARD,
    STATEMENT_CUT,
    HELD_CUT,
    TRANSACTION_CUT
  }

  static final List<Integer> SHARD_IDS = List.of(0, 1, 2, 3);
  private static final int PROXY_COUNT = 3;

  /** {@code readShardIds} are those on which it wrote the table that the reads use. */
  private record Write(List<Integer> shardIds, List<Integer> readShardIds, long startNanos) {}

  final SimulatedNetwork network;
  final Defect defect;
  final List<String> violations = new ArrayList<>();
  final Map<ReadKind, Integer> readCounts = new EnumMap<>(ReadKind.class);

  private final SplittableRandom random;
  private final List<SimulatedAgent> agents = new ArrayList<>();
  private final List<SimulatedProxy> proxies = new ArrayList<>();
  private final Map<TransactionId, Write> writes = new TreeMap<>();

  /** When a transaction was first acknowledged or visible on some shard. */
  private final Map<TransactionId, Long> visibleNanos = new HashMap<>();

  /** At least each proposal of a transaction, and above each commit that it may have read. */
  private final Map<TransactionId, Long> minTimestamps = new HashMap<>();

  private final Set<TransactionId> rolledBackIds = new HashSet<>();
  private final Map<SimulatedAgent, List<CompletableFuture<?>>> pendingCalls = new HashMap<>();

  private int faultsPerMille;

  IsolationSimulation(long seed, Defect defect) {
    this.defect = defect;
    network = new SimulatedNetwork(seed);
    random = network.random;
    for (int shardId : SHARD_IDS) {
      agents.add(new SimulatedAgent(this, shardId, new SimulatedDisk()));
    }
    for (int index = 0; index < PROXY_COUNT; index++) {
      proxies.add(new SimulatedProxy(SHARD_IDS.size() + index));
    }
  }

  /** Runs many reads beside commits, with few faults. */
  IsolationSimulation runSchedule() {
    return runSteps(this::runStep, 2);
  }

  /** Runs commits with many faults, while recovery and the collector race with live proxies. */
  IsolationSimulation runCommitSchedule() {
    return runSteps(this::runCommitStep, 80);
  }

  private IsolationSimulation runSteps(Runnable step, int faultRate) {
    faultsPerMille = faultRate;
    for (int index = 0; index < 300; index++) {
      step.run();
      network.runFor(random.nextInt(3));
    }
    faultsPerMille = 0;
    for (int round = 0; round < 5; round++) {
      network.runFor(6000);
      for (SimulatedAgent agent : agents) {
        agent.abortOpenParts();
        agent.recovery.resolveOrphans();
        agent.recovery.collectDecisions();
      }
    }
    checkOutcomes();

    int earlierCount = readCounts.getOrDefault(ReadKind.TRANSACTION_CUT, 0);
    proxies.getFirst().startRead(ReadKind.TRANSACTION_CUT, SHARD_IDS);
    network.runFor(1000);
    if (readCounts.getOrDefault(ReadKind.TRANSACTION_CUT, 0) == earlierCount) {
      violations.add("a read did not complete after the last fault");
    }
    return this;
  }

  static SqlException createConnectionError() {
    return new SqlException(SqlState.OUTCOME_UNKNOWN, "connection lost");
  }

  boolean drawFault() {
    return random.nextInt(1000) < faultsPerMille;
  }

  void recordVisible(SimulatedDisk disk, TransactionId id, long timestamp) {
    disk.visible.add(id);
    disk.timestamps.put(id, timestamp);
    visibleNanos.putIfAbsent(id, network.getNanos());
  }

  void requireMinTimestamp(TransactionId id, long timestamp) {
    minTimestamps.merge(id, timestamp, Math::max);
  }

  /** The future fails if the agent crashes before it has replied. */
  <T> CompletableFuture<T> callAgent(
      int source, int shardId, Function<SimulatedAgent, CompletableFuture<T>> call) {
    var reply = new CompletableFuture<T>();
    SimulatedAgent agent = agents.get(shardId);
    pendingCalls.computeIfAbsent(agent, _ -> new ArrayList<>()).add(reply);
    Runnable handler =
        () -> {
          if (!agent.hasCrashed) {
            call.apply(agent)
                .thenAccept(
                    result -> {
                      if (!agent.hasCrashed) {
                        network.sendMessage(shardId, source, () -> reply.complete(result));
                      }
                    });
          }
        };
    if (!drawFault()) {
      network.sendMessage(source, shardId, handler);
      return reply;
    }
    // The request of a broken connection is lost, or arrives after those of the next connection.
    network.scheduleTask(
        source, random.nextInt(3), () -> reply.completeExceptionally(createConnectionError()));
    if (random.nextInt(3) > 0) {
      network.scheduleTask(shardId, random.nextBoolean() ? 0 : random.nextInt(30), handler);
    }
    return reply;
  }

  private void runStep() {
    SimulatedProxy proxy = proxies.get(random.nextInt(PROXY_COUNT));
    int draw = random.nextInt(200);
    if (draw < 100) {
      proxy.startCommit(drawShards());
    } else if (draw < 196) {
      proxy.startRead(ReadKind.values()[random.nextInt(ReadKind.values().length)], drawShards());
    } else {
      injectFault();
    }
  }

  private void runCommitStep() {
    SimulatedAgent agent = agents.get(random.nextInt(agents.size()));
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> proxies.get(random.nextInt(PROXY_COUNT)).startCommit(drawShards());
      case 3 ->
          proxies
              .get(random.nextInt(PROXY_COUNT))
              .startRead(ReadKind.values()[random.nextInt(ReadKind.values().length)], drawShards());
      case 4 -> injectFault();
      case 5, 6 -> agent.recovery.resolveOrphans();
      default -> agent.scheduleTask(agent.recovery::collectDecisions, 0);
    }
  }

  private void injectFault() {
    int draw = random.nextInt(5);
    if (draw < 2) {
      network.pauseNode(
          random.nextInt(SHARD_IDS.size() + PROXY_COUNT), random.nextInt(4) == 0 ? 1500 : 40);
    } else if (draw == 2) {
      int proxyIndex = random.nextInt(PROXY_COUNT);
      SimulatedProxy proxy = proxies.get(proxyIndex);
      proxy.hasCrashed = true;
      proxies.set(proxyIndex, new SimulatedProxy(proxy.node));
    } else if (draw == 3) {
      agents.get(random.nextInt(agents.size())).abortOpenParts();
    } else {
      restartAgent(random.nextInt(SHARD_IDS.size()));
    }
  }

  private void restartAgent(int shardId) {
    SimulatedAgent agent = agents.get(shardId);
    agent.hasCrashed = true;
    if (random.nextBoolean()) {
      agent.disk.ceiling = agent.disk.flushedCeiling;
    }
    agents.set(shardId, new SimulatedAgent(this, shardId, agent.disk));
    SqlException error = createConnectionError();
    List.copyOf(pendingCalls.getOrDefault(agent, List.of()))
        .forEach(call -> call.completeExceptionally(error));
    agents.get(shardId).recovery.resolveOrphans();
  }

  private List<Integer> drawShards() {
    var shuffled = new ArrayList<>(SHARD_IDS);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, random.nextInt(shuffled.size()) + 1);
  }

  private void checkOutcomes() {
    writes.forEach(
        (id, write) -> {
          long count = agents.stream().filter(agent -> agent.disk.visible.contains(id)).count();
          if (visibleNanos.containsKey(id)
              && (count != write.shardIds().size() || rolledBackIds.contains(id))) {
            violations.add(id + " committed on " + count + " of " + write.shardIds());
          }
          checkTimestamps(id);
        });
    for (SimulatedAgent agent : agents) {
      if (!agent.disk.prepared.isEmpty()
          || !agent.disk.decisions.isEmpty()
          || !agent.parts.listParts().isEmpty()) {
        violations.add("a part or a decision row remains on shard " + agent.shardId);
      }
    }
  }

  private void checkTimestamps(TransactionId id) {
    List<Long> timestamps =
        agents.stream()
            .map(agent -> agent.disk.timestamps.get(id))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (timestamps.size() > 1
        || timestamps.stream().anyMatch(timestamp -> timestamp < minTimestamps.get(id))) {
      violations.add(
          id + " has the timestamps " + timestamps + ", with the minimum " + minTimestamps.get(id));
    }
  }

  private void checkRead(ReadKind kind, long startNanos, Map<Integer, Rows> rowsByShard) {
    readCounts.merge(kind, 1, Integer::sum);
    long requiredNanos = startNanos;
    if (kind == ReadKind.TRANSACTION_CUT) {
      // One snapshot that has a transaction also has all that were visible before it began.
      for (Rows rows : rowsByShard.values()) {
        for (TransactionId id : rows.visible()) {
          requiredNanos = Math.max(requiredNanos, writes.get(id).startNanos());
        }
      }
    }
    for (Map.Entry<TransactionId, Write> write : writes.entrySet()) {
      TransactionId id = write.getKey();
      Set<Boolean> observations =
          write.getValue().readShardIds().stream()
              .filter(rowsByShard::containsKey)
              .map(shardId -> rowsByShard.get(shardId).visible().contains(id))
              .collect(Collectors.toSet());
      if (observations.size() > 1) {
        violations.add(kind + " saw part of " + id);
      } else if (observations.contains(false)
          && visibleNanos.getOrDefault(id, Long.MAX_VALUE) < requiredNanos) {
        violations.add(kind + " missed the earlier " + id);
      }
    }
  }

  private final class SimulatedProxy implements ShardTransport {
    final int node;
    boolean hasCrashed;

    private final CutCoordinator cuts = new CutCoordinator(this);

    SimulatedProxy(int node) {
      this.node = node;
    }

    void startCommit(List<Integer> shardIds) {
      var id = new TransactionId(writes.size(), 0);
      List<Integer> readShardIds = random.nextInt(4) == 0 ? List.of(shardIds.getLast()) : shardIds;
      writes.put(id, new Write(shardIds, readShardIds, getNanos()));
      var tablesByShard = new LinkedHashMap<Integer, TableSet>();
      for (int shardId : shardIds) {
        TableSet tables =
            readShardIds.contains(shardId) ? SimulatedAgent.TABLE : TableSet.OTHER_LOCKS;
        boolean hidesWrites = shardIds.size() == 1 && defect == Defect.NO_HOLD_OF_LOCAL_COMMITS;
        agents.get(shardId).openPart(id, hidesWrites ? TableSet.EMPTY : tables);
        tablesByShard.put(shardId, tables);
      }
      var plan =
          new CommitPlan(
              tablesByShard, random.nextBoolean() ? shardIds : shardIds.subList(0, 1), Map.of());
      new CommitCoordinator(this, id, plan)
          .commit()
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  visibleNanos.putIfAbsent(id, getNanos());
                } else if (!SqlException.from(failure).hasSqlState(SqlState.OUTCOME_UNKNOWN)) {
                  rolledBackIds.add(id);
                }
              });
    }

    void startRead(ReadKind kind, List<Integer> shardIds) {
      long startNanos = getNanos();
      if (kind == ReadKind.ONE_SHARD) {
        readShards(kind, shardIds.subList(0, 1), 0, startNanos);
        return;
      }
      boolean holdsAllShards = kind == ReadKind.HELD_CUT && random.nextBoolean();
      Set<Integer> heldShardIds =
          kind == ReadKind.HELD_CUT
              ? Set.copyOf(holdsAllShards ? shardIds : shardIds.subList(0, 1))
              : Set.of();
      CompletableFuture<Cut> taken =
          kind == ReadKind.TRANSACTION_CUT
              ? cuts.takeSharedCut(() -> SHARD_IDS)
              : cuts.takeCut(
                  new CutRequest(
                      shardIds,
                      SimulatedAgent.TABLE,
                      heldShardIds,
                      false,
                      holdsAllShards ? 15 : 100));
      taken.thenAccept(
          cut ->
              readShards(kind, shardIds, cut.getId(), startNanos)
                  .whenComplete((_, _) -> cut.release()));
    }

    private CompletableFuture<?> readShards(
        ReadKind kind, List<Integer> shardIds, long cutId, long startNanos) {
      Map<Integer, Rows> accepted = new HashMap<>();
      return Futures.mapConcurrently(
              shardIds,
              shardId ->
                  callAgent(node, shardId, agent -> agent.readRows(cutId))
                      .thenAccept(reply -> reply.ifPresent(rows -> accepted.put(shardId, rows))))
          .thenRun(
              () -> {
                if (accepted.size() == shardIds.size()) {
                  checkRead(kind, startNanos, accepted);
                }
              });
    }

    @Override
    public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
      return hasCrashed
          ? new CompletableFuture<>()
          : callAgent(node, request.shardId(), agent -> agent.handleRequest(request))
              .exceptionally(
                  failure ->
                      defect == Defect.LOST_REPLY_COUNTS_AS_REFUSAL
                          ? new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE)
                          : new ShardReply.Failed(SqlException.from(failure)));
    }

    @Override
    public CompletableFuture<Void> scheduleDelay(long delayMillis) {
      return CompletableFuture.runAsync(
          () -> {}, task -> network.scheduleTask(node, delayMillis, task));
    }

    @Override
    public long getNanos() {
      return network.getNanos();
    }
  }
}
