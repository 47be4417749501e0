package io.kiloshard.agent.escrow;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits the transactions that have nothing but reservations on this shard. Those that have queued
 * share one PostgreSQL transaction, with one UPDATE for each row. Confined to the event loop.
 */
final class GroupCommitter {
  private static final int MAX_MEMBER_COUNT = 256;
  private static final int MAX_RUNNING_COUNT = 2;

  /** Only a write with unknown effects can hold the lock on a member's row for long. */
  private static final Map<String, String> TIMEOUTS = Map.of("lock_timeout", "1s");

  private static final ShardStatement BEGIN = Command.createStatement("BEGIN");
  private static final ShardStatement COMMIT = Command.createStatement("COMMIT");

  /**
   * One transaction.
   *
   * @param decision the request that needs a decision row, if it has other parts
   * @param commitListener releases {@code reservations} as committed
   * @param runsAlone whether it was in a group that failed
   */
  private record Member(
      SessionSettings role,
      List<Reservation> reservations,
      @Nullable End decision,
      Runnable commitListener,
      CompletableFuture<ShardReply> reply,
      boolean runsAlone) {}

  private final ShardResources shard;
  private final Deque<Member> queue = new ArrayDeque<>();
  private final Set<EscrowRow> busyRows = new HashSet<>();
  private int runningCount;
  private boolean isDispatchPending;

  GroupCommitter(ShardResources shard) {
    this.shard = shard;
  }

  /** The caller must share the lock on each row. A failure means that nothing has committed. */
  CompletableFuture<ShardReply> commitMember(
      SessionSettings role,
      List<Reservation> reservations,
      @Nullable End decision,
      Runnable commitListener) {
    var reply = new CompletableFuture<ShardReply>();
    queue.add(new Member(role, reservations, decision, commitListener, reply, false));
    scheduleDispatch();
    return reply;
  }

  /** The task runs after the event loop has read every ready socket. */
  private void scheduleDispatch() {
    if (!isDispatchPending && runningCount < MAX_RUNNING_COUNT && !queue.isEmpty()) {
      isDispatchPending = true;
      shard.runtime().getEventLoop().execute(this::dispatchGroup);
    }
  }

  private void dispatchGroup() {
    isDispatchPending = false;
    List<Member> members = shard.runtime().isOpen() ? takeMembers() : List.of();
    if (!members.isEmpty()) {
      shard.restartOnFailure(new Group(members).commit());
      scheduleDispatch();
    }
  }

  private List<Member> takeMembers() {
    var members = new ArrayList<Member>();
    Iterator<Member> candidates = queue.iterator();
    while (candidates.hasNext() && members.size() < MAX_MEMBER_COUNT) {
      Member next = candidates.next();
      Member first = members.isEmpty() ? null : members.getFirst();
      if ((first == null || (!first.runsAlone && !next.runsAlone && first.role.equals(next.role)))
          && next.reservations.stream().noneMatch(own -> busyRows.contains(own.row))) {
        members.add(next);
        candidates.remove();
      }
    }
    return members;
  }

  private final class Group {
    private final List<Member> members;
    private final NavigableMap<EscrowRow, Command> updates = new TreeMap<>(EscrowRow.LOCK_ORDER);
    private final List<Command> commands = new ArrayList<>();
    private final Command mark;

    Group(List<Member> members) {
      this.members = members;
      var sequences = new TreeMap<EscrowRow, List<Increment>>(EscrowRow.LOCK_ORDER);
      var decidedIds = new ArrayList<TransactionId>();
      var partnerCounters = new HashMap<Integer, Long>();
      for (Member member : members) {
        for (Reservation own : member.reservations) {
          sequences.computeIfAbsent(own.row, _ -> new ArrayList<>()).addAll(own.listUnapplied());
        }
        if (member.decision != null) {
          decidedIds.add(member.decision.transactionId());
          member
              .decision
              .partnerCounters()
              .forEach((shardId, counter) -> partnerCounters.merge(shardId, counter, Math::max));
        }
      }
      sequences.forEach(
          (row, sequence) -> updates.put(row, row.table.createUpdate(row.key, sequence)));
      mark =
          decidedIds.isEmpty()
              ? CommitCounter.createMarkCommand()
              : CommitCounter.createDecisionCommand(decidedIds, partnerCounters);
      commands.add(new Command(BEGIN));
      commands.addAll(updates.values());
      commands.add(mark);
      commands.add(new Command(COMMIT));
    }

    CompletableFuture<Void> commit() {
      runningCount++;
      busyRows.addAll(updates.keySet());
      return shard
          .pool()
          .acquireBackend(BackendPool.Purpose.SHARED, members.getFirst().role.withValues(TIMEOUTS))
          .handle(
              (backend, failure) ->
                  failure == null
                      ? runCommands(backend)
                      : CompletableFuture.completedFuture(
                          new Outcome(0, SqlException.from(failure))))
          .thenCompose(outcome -> outcome)
          .thenAccept(this::finishMembers);
    }

    private CompletableFuture<Outcome> runCommands(Backend backend) {
      return backend
          .runExchange(commands)
          .thenCompose(
              outcome ->
                  (backend.isInTransaction()
                          ? backend.runCommands(List.of(Command.ofUnprepared("ROLLBACK")))
                          : CompletableFuture.allOf())
                      .thenRun(
                          () -> shard.pool().releaseBackend(BackendPool.Purpose.SHARED, backend))
                      .thenApply(_ -> outcome));
    }

    private void finishMembers(Outcome outcome) {
      runningCount--;
      busyRows.removeAll(updates.keySet());
      SqlException error = outcome.error();
      if (error == null) {
        members.forEach(member -> member.commitListener.run());
        updates.forEach((row, update) -> row.ledger.values = row.table.readValues(update));
        ShardReply reply =
            ShardReply.Completed.ofCommand("COMMIT", shard.commitCounter().recordCommit(mark));
        members.forEach(member -> member.reply.complete(reply));
      } else {
        members
            .reversed()
            .forEach(member -> handleFailure(member, outcome.completedCount(), error));
      }
      scheduleDispatch();
    }

    private void handleFailure(Member member, int failedIndex, SqlException error) {
      Command failed = failedIndex < commands.size() ? commands.get(failedIndex) : null;
      boolean hasFailedRow =
          member.reservations.stream()
              .anyMatch(own -> Objects.equals(updates.get(own.row), failed));
      if (hasFailedRow) {
        member.reservations.forEach(own -> own.row.discardValues());
      }
      if (members.size() == 1 || (hasFailedRow && error.hasSqlState(SqlState.LOCK_NOT_AVAILABLE))) {
        member.reply.complete(
            new ShardReply.Failed(
                error.hasSqlState(SqlState.LOCK_NOT_AVAILABLE)
                    ? EscrowTable.createConflictError()
                    : EscrowTable.translateError(error)));
      } else {
        queue.addFirst(
            new Member(
                member.role,
                member.reservations,
                member.decision,
                member.commitListener,
                member.reply,
                true));
      }
    }
  }
}
