package io.kiloshard.tests.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.isolation.Cut;
import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.IsolationHost;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.transaction.PartTable;
import io.kiloshard.agent.transaction.TransactionPart;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PreparedName;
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
import io.kiloshard.tests.simulation.IsolationSimulation.Defect;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * One epoch of an agent: the production {@link ShardIsolation} and {@link PartTable} over a
 * database that only records which transactions are visible.
 */
final class SimulatedAgent implements IsolationHost, PartTable.Host {
  static final TableSet TABLE = TableSet.of(List.of(new TableName("public", "accounts")));

  private static final Footprint ROWS = Footprint.ofTables(TABLE);

  /** Low enough that some parts wait for a slot. */
  private static final int MAX_PREPARED_COUNT = 16;

  /** The transactions that a read saw on one shard. */
  record Rows(Set<TransactionId> visible) {}

  final IsolationSimulation simulation;
  final int shardId;
  final SimulatedDisk disk;
  final PartTable<SimulatedPart> parts;
  final SimulatedRecovery recovery;
  final ShardIsolation isolation;
  final List<SimulatedPart.GroupMember> groupMembers = new ArrayList<>();
  boolean hasCrashed;

  private final SimulatedNetwork network;
  private final RequestRegistry requests = new RequestRegistry();
  private final List<Set<TransactionId>> snapshots = new ArrayList<>();

  SimulatedAgent(IsolationSimulation simulation, int shardId, SimulatedDisk disk) {
    this.simulation = simulation;
    this.shardId = shardId;
    this.disk = disk;
    network = simulation.network;
    // Each epoch has no physical clock, or one that is up to a second wrong.
    long offsetNanos = network.random.nextLong(1_000_000_000);
    LongSupplier physicalTime =
        network.random.nextBoolean()
            ? () -> 0
            : () -> (1L << 55) + offsetNanos + network.getNanos();
    isolation = new ShardIsolation(this, new ShardClock(physicalTime, disk.ceiling));
    parts = new PartTable<>(shardId, this, isolation, requests, MAX_PREPARED_COUNT);
    disk.prepared.forEach(
        (id, name) ->
            parts
                .addPart(new SimulatedPart(this, id, Footprint.ALL))
                .inheritPrepared(
                    simulation.defect == Defect.PROPOSAL_NOT_DURABLE
                        ? new PreparedName(id, name.decisionShardIds(), 1)
                        : name));
    recovery = new SimulatedRecovery(this);
  }

  void openPart(TransactionId id, TableSet tables) {
    parts.addPart(new SimulatedPart(this, id, Footprint.ofTables(tables)));
  }

  /** Does what the agent does when a proxy's connection closes. */
  void abortOpenParts() {
    List.copyOf(parts.listParts())
        .forEach(part -> part.abort(TransactionPart.createUnknownError()));
  }

  boolean hasUnpreparedPart(TransactionId id) {
    SimulatedPart part = parts.findPart(id);
    return part != null && part.getPreparedName() == null;
  }

  List<PreparedName> listPreparedNames() {
    return parts.listParts().stream()
        .map(TransactionPart::getPreparedName)
        .filter(Objects::nonNull)
        .toList();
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
      return (simulation.defect == Defect.NO_FENCES
              ? CompletableFuture.allOf()
              : isolation.passFences(ROWS, () -> false))
          .thenCompose(_ -> copyVisible())
          .thenApply(rows -> Optional.of(new Rows(rows)));
    }
    Cut cut = isolation.findCut(cutId, ROWS);
    if (cut == null) {
      return completedFuture(Optional.empty());
    }
    String name = cut.getSnapshotName();
    return name != null
        ? completedFuture(Optional.of(new Rows(snapshots.get(Integer.parseInt(name)))))
        : copyVisible().thenApply(rows -> Optional.of(new Rows(rows)).filter(_ -> cut.isHolding()));
  }

  private CompletableFuture<ShardReply> endTransaction(End end) {
    var reply = new CompletableFuture<ShardReply>();
    boolean dropsTimestamp =
        (end.step() == Step.COMMIT_PREPARED
                && simulation.defect == Defect.NO_HOLD_OF_PREPARED_COMMITS)
            || (end.step() == Step.COMMIT_WITH_DECISION
                && simulation.defect == Defect.DECISION_IGNORES_PROPOSALS);
    parts.runStep(
        requests.createRequest(reply::complete),
        dropsTimestamp
            ? new End(
                shardId,
                end.step(),
                end.transactionId(),
                end.decisionShardIds(),
                0,
                end.remoteTables(),
                end.remoteBuckets(),
                end.partnerCounters())
            : end);
    return reply;
  }

  private CompletableFuture<Set<TransactionId>> copyVisible() {
    var copy = new HashSet<TransactionId>();
    return runOnDatabase(() -> copy.addAll(disk.visible)).thenApply(_ -> copy);
  }

  /** The agent learns of the effect some time after it has happened. */
  CompletableFuture<Void> runOnDatabase(Runnable effect) {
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

  @Override
  public boolean isOpen() {
    return !hasCrashed;
  }

  @Override
  public long getCommitCounter() {
    return 0;
  }

  @Override
  public CompletableFuture<OptionalLong> readDecision(TransactionId id) {
    var timestamp = new AtomicReference<OptionalLong>();
    return runOnDatabase(() -> timestamp.set(disk.findDecision(id)))
        .thenApply(
            _ ->
                simulation.defect == Defect.DECISION_ROW_LACKS_TIMESTAMP
                        && timestamp.get().isPresent()
                    ? OptionalLong.of(isolation.getClock().issueTimestamp())
                    : timestamp.get());
  }

  @Override
  public CompletableFuture<Void> storeCeiling(long ceiling) {
    return runOnDatabase(
        () -> {
          if (simulation.defect != Defect.CEILING_NOT_STORED) {
            disk.ceiling = ceiling;
          }
        });
  }

  @Override
  public void restartOnFailure(CompletableFuture<?> step) {
    step.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            simulation.violations.add("a step failed: " + failure);
          }
        });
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
            agent -> agent.parts.answerInquiry(id, raisesClock ? minTimestamp : 0))
        .thenApply(
            decision ->
                raisesClock || decision.outcome() != Decision.Outcome.UNDECIDED
                    ? decision
                    : new Decision(decision.outcome(), minTimestamp));
  }

  @Override
  public void finishPrepared(PreparedName name, Decision decision) {
    if (!hasCrashed) {
      parts.applyDecision(name, decision);
    }
  }

  @Override
  public CompletableFuture<SnapshotLease> leaseSerializableSnapshot(boolean isDeferrable) {
    return leaseSnapshot();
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
