package io.kiloshard.tests.isolation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.isolation.Cut;
import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.isolation.Fence;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.IsolationHost;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.tests.isolation.IsolationSimulation.Defect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One epoch of an agent: the production {@link ShardIsolation} over a database that only records
 * which transactions are visible.
 */
final class SimulatedAgent implements IsolationHost {
  static final TableSet TABLE = TableSet.of(List.of(new TableName("public", "accounts")));

  private static final Footprint ROWS = Footprint.ofTables(TABLE);
  private static final long ORPHAN_MILLIS = 3000;
  private static final ShardReply ROLLED_BACK =
      new ShardReply.Failed(new SqlException(SqlState.SERIALIZATION_FAILURE, "rolled back"));

  /** What survives a restart. */
  record Disk(Set<TransactionId> visible, Map<TransactionId, PreparedName> prepared) {}

  /** The transactions that a read saw on one shard. */
  record Rows(Set<TransactionId> visible, long quietNanos) {}

  final Disk disk;
  final Set<TransactionId> open = new HashSet<>();
  boolean hasCrashed;

  private final IsolationSimulation simulation;
  private final SimulatedNetwork network;
  private final int shardId;
  private final ShardIsolation isolation;
  private final Map<TransactionId, Fence> fences = new HashMap<>();
  private final Map<TransactionId, CompletableFuture<ShardReply>> commits = new HashMap<>();
  private final List<Set<TransactionId>> snapshots = new ArrayList<>();

  SimulatedAgent(IsolationSimulation simulation, int shardId, Disk disk) {
    this.simulation = simulation;
    this.shardId = shardId;
    this.disk = disk;
    network = simulation.network;
    isolation = new ShardIsolation(this);
    disk.prepared()
        .values()
        .forEach(name -> markPrepared(name, isolation.inheritFence(name, createWrites())));
  }

  CompletableFuture<ShardReply> handleRequest(ShardRequest request) {
    return switch (request) {
      case End end -> endTransaction(end);
      case ReserveCut reserve -> isolation.reserveCut(reserve, simulation);
      case TakeCut take -> isolation.takeCut(take);
      case ReleaseCut release -> {
        isolation.releaseCut(release.cutId());
        yield completedFuture(Completed.ofCommand("", 0));
      }
      default -> throw new IllegalArgumentException("unexpected request " + request);
    };
  }

  CompletableFuture<Optional<Rows>> readRows(long cutId) {
    if (cutId == 0) {
      var scope = new ReadScope(TABLE, TableSet.EMPTY, 0, true);
      return (simulation.defect == Defect.NO_FENCES
              ? CompletableFuture.allOf()
              : isolation.passFences(ROWS, () -> false))
          .thenCompose(_ -> copyVisible())
          .thenApply(rows -> Optional.of(new Rows(rows, isolation.measureQuietNanos(ROWS, scope))));
    }
    Cut cut = isolation.findCut(cutId, ROWS);
    if (cut == null) {
      return completedFuture(Optional.empty());
    }
    String name = cut.getSnapshotName();
    return name != null
        ? completedFuture(
            Optional.of(new Rows(snapshots.get(Integer.parseInt(name)), Long.MAX_VALUE)))
        : copyVisible()
            .thenApply(rows -> Optional.of(new Rows(rows, cut.isHolding() ? Long.MAX_VALUE : 0)));
  }

  private CompletableFuture<ShardReply> endTransaction(End end) {
    TransactionId id = end.transactionId();
    return switch (end.step()) {
      case COMMIT, COMMIT_WITH_DECISION, PREPARE -> {
        if (!open.remove(id)) {
          yield completedFuture(ROLLED_BACK);
        }
        commits.put(id, startCommit(end));
        yield commits.get(id);
      }
      case COMMIT_PREPARED, ROLLBACK_PREPARED ->
          finishPart(id, end.step() == Step.COMMIT_PREPARED, end.timestamp());
      case APPLY_RESERVATIONS ->
          throw new IllegalArgumentException("no escrow column is simulated");
      case ROLLBACK, RESOLVE -> {
        open.remove(id);
        yield commits
            .getOrDefault(id, completedFuture(ROLLED_BACK))
            .thenApply(_ -> describePart(id));
      }
    };
  }

  private CompletableFuture<ShardReply> startCommit(End end) {
    TransactionId id = end.transactionId();
    if (end.step() == Step.COMMIT_WITH_DECISION) {
      return isolation.commitDecision(end, createWrites(), () -> makeVisible(id));
    }
    if (end.step() == Step.PREPARE) {
      return isolation
          .beginPrepare(end, createWrites())
          .thenCompose(
              fence ->
                  runOnDatabase(() -> disk.prepared().put(id, end.getPreparedName()))
                      .thenApply(
                          _ -> {
                            markPrepared(end.getPreparedName(), fence);
                            return Completed.ofCommand("PREPARE", 0)
                                .withTimestamp(fence.getPartTimestamp());
                          }));
    }
    CompletableFuture<Void> start =
        simulation.defect == Defect.NO_HOLD_OF_LOCAL_COMMITS
            ? CompletableFuture.allOf()
            : isolation.awaitCommitStart(TABLE);
    return start.thenCompose(_ -> makeVisible(id));
  }

  private ShardReply describePart(TransactionId id) {
    Fence fence = fences.get(id);
    return fence != null
        ? PartState.PREPARED.createReply(0, fence.getPartTimestamp())
        : (disk.visible().contains(id) ? PartState.COMMITTED : PartState.ABSENT)
            .createReply(0, isolation.findTimestamp(id));
  }

  private void markPrepared(PreparedName name, Fence fence) {
    fence.markPrepared();
    fences.put(name.transactionId(), fence);
    scheduleResolution(name);
  }

  private void scheduleResolution(PreparedName name) {
    TransactionId id = name.transactionId();
    scheduleTask(
        () -> {
          if (fences.containsKey(id)) {
            scheduleResolution(name);
            Futures.mapConcurrently(
                    name.decisionShardIds(),
                    target ->
                        simulation.callAgent(
                            shardId,
                            target,
                            agent ->
                                agent.handleRequest(new End(target, Step.RESOLVE, id, target))))
                .thenAccept(
                    replies ->
                        finishPart(
                            id,
                            replies.stream()
                                .noneMatch(
                                    reply ->
                                        PartState.fromReply((Completed) reply) == PartState.ABSENT),
                            End.UNKNOWN_TIMESTAMP));
          }
        },
        ORPHAN_MILLIS);
  }

  private CompletableFuture<ShardReply> finishPart(
      TransactionId id, boolean commits, long timestamp) {
    Fence fence = fences.remove(id);
    if (fence != null) {
      CompletableFuture<Void> turn =
          commits ? isolation.awaitPreparedCommit(fence, timestamp) : CompletableFuture.allOf();
      this.commits.put(
          id,
          (simulation.defect == Defect.NO_HOLD_OF_PREPARED_COMMITS
                  ? CompletableFuture.allOf()
                  : turn)
              .thenCompose(
                  _ ->
                      runOnDatabase(
                          () -> {
                            disk.prepared().remove(id);
                            if (commits) {
                              simulation.recordVisible(disk, id);
                            }
                          }))
              .thenApply(
                  _ -> {
                    isolation.removeFence(fence);
                    return Completed.ofCommand("", 0);
                  }));
    }
    return this.commits.getOrDefault(id, completedFuture(Completed.ofCommand("", 0)));
  }

  private CompletableFuture<ShardReply> makeVisible(TransactionId id) {
    return runOnDatabase(() -> simulation.recordVisible(disk, id))
        .thenApply(_ -> Completed.ofCommand("COMMIT", 0));
  }

  private CompletableFuture<Set<TransactionId>> copyVisible() {
    var copy = new HashSet<TransactionId>();
    return runOnDatabase(() -> copy.addAll(disk.visible())).thenApply(_ -> copy);
  }

  /** The agent learns of the effect some time after it has happened. */
  private CompletableFuture<Void> runOnDatabase(Runnable effect) {
    return network
        .awaitDatabase(shardId)
        .thenCompose(
            _ -> {
              if (hasCrashed) {
                return new CompletableFuture<>();
              }
              effect.run();
              return network.awaitDatabase(shardId);
            });
  }

  private static WriteSet createWrites() {
    var writes = new WriteSet();
    writes.addRows(ROWS);
    return writes;
  }

  private boolean canCommit(TransactionId id) {
    return open.contains(id) || commits.containsKey(id) && !commits.get(id).isDone();
  }

  @Override
  public long getNanos() {
    return network.getNanos();
  }

  @Override
  public void scheduleTask(Runnable task, long delayMillis) {
    network.scheduleTask(
        shardId,
        delayMillis,
        () -> {
          if (!hasCrashed) {
            task.run();
          }
        });
  }

  @Override
  public CompletableFuture<Decision> sendInquiry(
      int decisionShardId, TransactionId id, long minTimestamp) {
    boolean raisesClock = simulation.defect != Defect.INQUIRY_RAISES_NO_CLOCK;
    return simulation
        .callAgent(
            shardId,
            decisionShardId,
            agent ->
                agent.isolation.answerInquiry(
                    id,
                    raisesClock ? minTimestamp : 0,
                    () -> agent.canCommit(id),
                    () -> completedFuture(agent.disk.visible().contains(id))))
        .thenApply(
            decision ->
                raisesClock || decision.outcome() != Decision.Outcome.UNDECIDED
                    ? decision
                    : new Decision(decision.outcome(), minTimestamp));
  }

  @Override
  public void finishPrepared(PreparedName name, Decision decision) {
    finishPart(
        name.transactionId(),
        decision.outcome() == Decision.Outcome.COMMITTED,
        decision.timestamp());
  }

  @Override
  public CompletableFuture<SnapshotLease> leaseSnapshot() {
    return completedFuture(
        new SnapshotLease() {
          @Override
          public CompletableFuture<String> exportSnapshot() {
            return copyVisible()
                .thenApply(
                    visible -> {
                      snapshots.add(visible);
                      return Integer.toString(snapshots.size() - 1);
                    });
          }

          @Override
          public boolean predatesActivation(BucketSet buckets) {
            return false;
          }

          @Override
          public boolean maySeeForeignRows() {
            return false;
          }

          @Override
          public void release() {}
        });
  }
}
