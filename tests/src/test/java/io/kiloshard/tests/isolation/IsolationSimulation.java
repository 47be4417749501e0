package io.kiloshard.tests.isolation;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ReadScope;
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
import io.kiloshard.tests.isolation.SimulatedAgent.Disk;
import io.kiloshard.tests.isolation.SimulatedAgent.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs the production commit coordinator, cut coordinator and shard isolation in virtual time.
 * Proxies and agents pause and crash, and every read is checked against promise P7.
 */
final class IsolationSimulation {
  /** A protocol rule that the simulated environment breaks, to show that the checks notice. */
  enum Defect {
    NONE,
    NO_FENCES,
    NO_VALIDATION,
    NO_HOLD_OF_PREPARED_COMMITS,
    NO_HOLD_OF_LOCAL_COMMITS,
    INQUIRY_RAISES_NO_CLOCK
  }

  enum ReadKind {
    CURRENT_STATE,
    STATEMENT_CUT,
    HELD_CUT,
    TRANSACTION_CUT
  }

  private static final List<Integer> SHARD_IDS = List.of(0, 1, 2, 3);
  private static final int PROXY_COUNT = 3;

  private record Write(List<Integer> shardIds, long startNanos) {}

  final SimulatedNetwork network;
  final Defect defect;
  final List<String> violations = new ArrayList<>();
  final Map<ReadKind, Integer> readCounts = new EnumMap<>(ReadKind.class);

  private final SplittableRandom random;
  private final List<SimulatedAgent> agents = new ArrayList<>();
  private final List<SimulatedProxy> proxies = new ArrayList<>();
  private final Map<TransactionId, Write> writes = new TreeMap<>();
  private final Map<TransactionId, Long> visibleNanos = new HashMap<>();
  private final Map<SimulatedAgent, List<CompletableFuture<?>>> pendingCalls = new HashMap<>();

  IsolationSimulation(long seed, Defect defect) {
    this.defect = defect;
    network = new SimulatedNetwork(seed);
    random = network.random;
    for (int shardId : SHARD_IDS) {
      agents.add(new SimulatedAgent(this, shardId, new Disk(new HashSet<>(), new TreeMap<>())));
    }
    for (int index = 0; index < PROXY_COUNT; index++) {
      proxies.add(new SimulatedProxy(SHARD_IDS.size() + index));
    }
  }

  IsolationSimulation runSchedule() {
    for (int step = 0; step < 300; step++) {
      runStep();
      network.runFor(random.nextInt(3));
    }
    network.runFor(30_000);
    if (agents.stream().anyMatch(agent -> !agent.disk.prepared().isEmpty())) {
      violations.add("a prepared transaction remains");
    }
    int earlierCount = readCounts.getOrDefault(ReadKind.TRANSACTION_CUT, 0);
    proxies.getFirst().startRead(ReadKind.TRANSACTION_CUT, SHARD_IDS);
    network.runFor(1000);
    if (readCounts.getOrDefault(ReadKind.TRANSACTION_CUT, 0) == earlierCount) {
      violations.add("a read did not complete after the last fault");
    }
    return this;
  }

  void recordVisible(Disk disk, TransactionId id) {
    disk.visible().add(id);
    visibleNanos.putIfAbsent(id, network.getNanos());
  }

  /** The future fails if the agent crashes before it has replied. */
  <T> CompletableFuture<T> callAgent(
      int source, int shardId, Function<SimulatedAgent, CompletableFuture<T>> call) {
    var reply = new CompletableFuture<T>();
    SimulatedAgent agent = agents.get(shardId);
    pendingCalls.computeIfAbsent(agent, _ -> new ArrayList<>()).add(reply);
    network.sendMessage(
        source,
        shardId,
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
        });
    return reply;
  }

  private void runStep() {
    int proxyIndex = random.nextInt(PROXY_COUNT);
    SimulatedProxy proxy = proxies.get(proxyIndex);
    int draw = random.nextInt(200);
    if (draw < 100) {
      proxy.startCommit(drawShards());
    } else if (draw < 196) {
      proxy.startRead(ReadKind.values()[random.nextInt(ReadKind.values().length)], drawShards());
    } else if (draw < 198) {
      network.pauseNode(
          random.nextInt(SHARD_IDS.size() + PROXY_COUNT), random.nextInt(4) == 0 ? 1500 : 40);
    } else if (draw < 199) {
      proxy.hasCrashed = true;
      proxies.set(proxyIndex, new SimulatedProxy(proxy.node));
    } else {
      restartAgent(random.nextInt(SHARD_IDS.size()));
    }
  }

  private void restartAgent(int shardId) {
    SimulatedAgent agent = agents.get(shardId);
    agent.hasCrashed = true;
    agents.set(shardId, new SimulatedAgent(this, shardId, agent.disk));
    var error = new SqlException(SqlState.OUTCOME_UNKNOWN, "connection lost");
    List.copyOf(pendingCalls.getOrDefault(agent, List.of()))
        .forEach(call -> call.completeExceptionally(error));
  }

  private List<Integer> drawShards() {
    var shuffled = new ArrayList<>(SHARD_IDS);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, random.nextInt(shuffled.size()) + 1);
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
          write.getValue().shardIds().stream()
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
      writes.put(id, new Write(shardIds, getNanos()));
      var tablesByShard = new LinkedHashMap<Integer, TableSet>();
      for (int shardId : shardIds) {
        agents.get(shardId).open.add(id);
        tablesByShard.put(shardId, SimulatedAgent.TABLE);
      }
      var plan =
          new CommitPlan(tablesByShard, random.nextBoolean() ? shardIds : shardIds.subList(0, 1));
      new CommitCoordinator(this, id, plan)
          .commit()
          .thenRun(() -> visibleNanos.putIfAbsent(id, getNanos()));
    }

    void startRead(ReadKind kind, List<Integer> shardIds) {
      long startNanos = getNanos();
      if (kind == ReadKind.CURRENT_STATE) {
        readShards(kind, shardIds, 0, startNanos);
        return;
      }
      Set<Integer> heldShardIds =
          kind == ReadKind.HELD_CUT ? Set.of(shardIds.getFirst()) : Set.of();
      CompletableFuture<Cut> taken =
          kind == ReadKind.TRANSACTION_CUT
              ? cuts.takeSharedCut(() -> SHARD_IDS)
              : cuts.takeCut(
                  new CutRequest(shardIds, SimulatedAgent.TABLE, heldShardIds, false, 100));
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
                      .thenAccept(
                          reply ->
                              reply
                                  .filter(
                                      rows ->
                                          shardIds.size() == 1 && cutId == 0
                                              || defect == Defect.NO_VALIDATION
                                              || ReadScope.precedesStart(
                                                  rows.quietNanos(), getNanos() - startNanos))
                                  .ifPresent(rows -> accepted.put(shardId, rows))))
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
              .exceptionally(failure -> new ShardReply.Failed(SqlException.from(failure)));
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
