package io.kiloshard.tests.isolation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.transaction.TransactionPart;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.tests.isolation.IsolationSimulation.Defect;
import java.util.concurrent.CompletableFuture;

/** The production commit protocol of a part, over a {@link SimulatedDisk}. */
final class SimulatedPart extends TransactionPart {
  private static final ShardReply REFUSED =
      new ShardReply.Failed(new SqlException(SqlState.SERIALIZATION_FAILURE, "PostgreSQL refused"));

  private final SimulatedAgent agent;
  private final SimulatedDisk disk;

  SimulatedPart(SimulatedAgent agent, TransactionId id, Footprint written) {
    super(agent.parts, id);
    this.agent = agent;
    disk = agent.disk;

    writes.addRows(written);
  }

  void inheritPrepared(PreparedName name) {
    inheritPart(name);
  }

  @Override
  protected CompletableFuture<SqlException> acquireCommitLocks(PendingRequest request, End end) {
    return completedFuture(null);
  }

  @Override
  protected CompletableFuture<Void> markPending(End end) {
    return agent.simulation.network.random.nextBoolean()
        ? CompletableFuture.allOf()
        : agent.runOnDatabase(() -> {});
  }

  @Override
  protected CompletableFuture<ShardReply> sendCommit(End decision) {
    return runUnlessRefused(
        "COMMIT",
        () -> {
          agent.simulation.recordVisible(disk, id);
          if (decision != null) {
            disk.insertDecision(id, decision.partnerCounters().keySet());
          }
        });
  }

  @Override
  protected CompletableFuture<ShardReply> sendPrepare(PreparedName name) {
    return runUnlessRefused("PREPARE TRANSACTION", () -> disk.prepared.put(id, name));
  }

  @Override
  protected CompletableFuture<ShardReply> sendCommitPrepared(PreparedName name, boolean isAwaited) {
    return agent
        .runOnDatabase(
            () -> {
              if (name.isOneRound()
                  && agent.simulation.defect != Defect.NO_DECISION_ROW_OF_ONE_ROUND) {
                disk.insertDecision(id, name.decisionShardIds());
              }
            })
        .thenCompose(
            _ ->
                runCommand(
                    "COMMIT PREPARED",
                    () -> {
                      disk.prepared.remove(id);
                      agent.simulation.recordVisible(disk, id);
                    }));
  }

  @Override
  protected CompletableFuture<ShardReply> sendRollbackPrepared(
      PreparedName name, boolean isWithdrawal) {
    return runCommand("ROLLBACK PREPARED", () -> disk.prepared.remove(id));
  }

  @Override
  protected CompletableFuture<Void> sendRollback() {
    return agent.runOnDatabase(() -> {});
  }

  @Override
  protected Runnable observeLastStep(PendingRequest request) {
    return () -> {};
  }

  @Override
  protected void releaseResources(boolean isCommitted) {}

  private CompletableFuture<ShardReply> runUnlessRefused(String commandTag, Runnable effect) {
    return agent.simulation.drawFault()
        ? sendRollback().thenApply(_ -> REFUSED)
        : runCommand(commandTag, effect);
  }

  private CompletableFuture<ShardReply> runCommand(String commandTag, Runnable effect) {
    return agent
        .runOnDatabase(effect)
        .thenApply(_ -> ShardReply.Completed.ofCommand(commandTag, 0));
  }
}
