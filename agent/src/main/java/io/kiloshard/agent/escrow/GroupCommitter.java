package io.kiloshard.agent.escrow;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.commit.CommitPipeline.OpenTransaction;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.End;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

  /**
   * One transaction.
   *
   * @param decisions its request that needs a decision row, if it has other parts
   * @param commitListener releases {@code reservations} as committed
   * @param runsAlone whether it was in a group that failed
   */
  private record Member(
      SessionSettings role,
      List<Reservation> reservations,
      WriteSet writes,
      List<End> decisions,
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
      WriteSet writes,
      List<End> decisions,
      Runnable commitListener) {
    var reply = new CompletableFuture<ShardReply>();
    queue.add(new Member(role, reservations, writes, decisions, commitListener, reply, false));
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
    private final WriteSet writes = new WriteSet();
    private final List<End> decisions = new ArrayList<>();

    /** The UPDATE that has failed, if any. */
    private @Nullable Command failedUpdate;

    Group(List<Member> members) {
      this.members = members;
      var sequences = new TreeMap<EscrowRow, List<Increment>>(EscrowRow.LOCK_ORDER);
      for (Member member : members) {
        for (Reservation own : member.reservations) {
          sequences.computeIfAbsent(own.row, _ -> new ArrayList<>()).addAll(own.listUnapplied());
        }
        writes.addAll(member.writes);
        decisions.addAll(member.decisions);
      }
      sequences.forEach(
          (row, sequence) -> updates.put(row, row.table.createUpdate(row.key, sequence)));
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
                      ? runUpdates(backend)
                          .whenComplete(
                              (_, _) ->
                                  shard.pool().releaseBackend(BackendPool.Purpose.SHARED, backend))
                      : CompletableFuture.<ShardReply>completedFuture(
                          new ShardReply.Failed(SqlException.from(failure))))
          .thenCompose(reply -> reply)
          .thenAccept(this::finishMembers);
    }

    /** All members commit at one timestamp, which follows the UPDATEs and their proposals. */
    private CompletableFuture<ShardReply> runUpdates(Backend backend) {
      List<Command> commands = List.copyOf(updates.values());
      if (commands.isEmpty()) {
        return commitUpdates(backend);
      }
      return backend
          .runOpenExchange(commands)
          .thenCompose(
              outcome -> {
                if (outcome.error() == null) {
                  return commitUpdates(backend);
                }
                failedUpdate = commands.get(outcome.completedCount());
                return CompletableFuture.completedFuture(new ShardReply.Failed(outcome.error()));
              });
    }

    private CompletableFuture<ShardReply> commitUpdates(Backend backend) {
      return shard
          .isolation()
          .commit(
              writes,
              decisions,
              timestamp ->
                  shard
                      .commits()
                      .commit(new OpenTransaction(backend), timestamp, decisions, writes));
    }

    private void finishMembers(ShardReply reply) {
      runningCount--;
      busyRows.removeAll(updates.keySet());
      if (reply instanceof ShardReply.Failed(SqlException error)) {
        members.reversed().forEach(member -> handleFailure(member, error));
      } else {
        members.forEach(member -> member.commitListener.run());
        updates.forEach((row, update) -> row.ledger.values = row.table.readValues(update));
        members.forEach(member -> member.reply.complete(reply));
      }
      scheduleDispatch();
    }

    private void handleFailure(Member member, SqlException error) {
      boolean hasFailedRow =
          member.reservations.stream()
              .anyMatch(own -> Objects.equals(updates.get(own.row), failedUpdate));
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
                member.writes,
                member.decisions,
                member.commitListener,
                member.reply,
                true));
      }
    }
  }
}
