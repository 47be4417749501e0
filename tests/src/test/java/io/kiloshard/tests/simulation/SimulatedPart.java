package io.kiloshard.tests.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.transaction.TransactionPart;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.tests.simulation.IsolationSimulation.Defect;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The production commit protocol of a part, over a {@link SimulatedDisk}. */
final class SimulatedPart extends TransactionPart {
  private static final ShardReply REFUSED =
      new ShardReply.Failed(new SqlException(SqlState.SERIALIZATION_FAILURE, "PostgreSQL refused"));

  record GroupMember(
      SimulatedPart part, List<End> decisions, CompletableFuture<ShardReply> reply) {}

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
    recordReads();
    return completedFuture(null);
  }

  @Override
  protected CompletableFuture<Void> markPending(End end) {
    return agent.simulation.network.random.nextBoolean()
        ? CompletableFuture.allOf()
        : agent.runOnDatabase(() -> {});
  }

  @Override
  protected CompletableFuture<ShardReply> runCommit(List<End> decisions) {
    if (agent.simulation.network.random.nextInt(4) > 0) {
      return super.runCommit(decisions);
    }
    var member = new GroupMember(this, decisions, new CompletableFuture<>());
    agent.groupMembers.add(member);
    agent.runOnDatabase(() -> {}).thenRun(this::commitGroup);
    return member.reply();
  }

  /** Commits the queued parts in one database transaction, as an escrow group does. */
  private void commitGroup() {
    List<GroupMember> members = List.copyOf(agent.groupMembers);
    agent.groupMembers.clear();
    if (members.isEmpty() || agent.hasCrashed) {
      return;
    }
    var groupWrites = new WriteSet();
    List<SimulatedPart> parts = members.stream().map(GroupMember::part).toList();
    for (SimulatedPart part : parts) {
      part.recordReads();
      groupWrites.addAll(part.writes);
    }
    List<End> decisions = members.stream().flatMap(member -> member.decisions().stream()).toList();
    agent.restartOnFailure(
        agent
            .isolation
            .commit(groupWrites, decisions, timestamp -> commitParts(parts, timestamp, decisions))
            .thenAccept(reply -> members.forEach(member -> member.reply().complete(reply))));
  }

  @Override
  protected CompletableFuture<ShardReply> sendCommit(long timestamp, List<End> decisions) {
    return commitParts(List.of(this), timestamp, decisions);
  }

  private CompletableFuture<ShardReply> commitParts(
      List<SimulatedPart> parts, long timestamp, List<End> decisions) {
    return runUnlessRefused(
        "COMMIT",
        () -> {
          parts.forEach(part -> agent.simulation.recordVisible(disk, part.id, timestamp));
          for (End decision : decisions) {
            disk.insertDecision(
                decision.transactionId(), timestamp, decision.partnerCounters().keySet());
          }
        });
  }

  /** The part's last statement may have read every commit that is visible now. */
  private void recordReads() {
    agent.simulation.requireMinTimestamp(id, disk.findHighestTimestamp() + 1);
  }

  @Override
  protected CompletableFuture<ShardReply> sendPrepare(PreparedName name) {
    return runUnlessRefused(
        "PREPARE TRANSACTION",
        () -> {
          disk.prepared.put(id, name);
          agent.simulation.requireMinTimestamp(id, name.proposal());
        });
  }

  @Override
  protected CompletableFuture<ShardReply> sendCommitPrepared(
      PreparedName name, long timestamp, boolean isAwaited) {
    return agent
        .runOnDatabase(
            () -> {
              if (name.isOneRound()
                  && agent.simulation.defect != Defect.NO_DECISION_ROW_OF_ONE_ROUND) {
                disk.insertDecision(id, timestamp, name.decisionShardIds());
              }
            })
        .thenCompose(
            _ ->
                runCommand(
                    "COMMIT PREPARED",
                    () -> {
                      disk.prepared.remove(id);
                      agent.simulation.recordVisible(disk, id, timestamp);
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
        .runOnDatabase(
            () -> {
              effect.run();
              disk.flushedCeiling = disk.ceiling;
            })
        .thenApply(_ -> ShardReply.Completed.ofCommand(commandTag, 0));
  }
}
