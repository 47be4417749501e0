package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowQueues;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.TransactionId;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes a {@link Transaction} for recovery and for status. Confined to the event loop. */
final class TransactionDescriptions {
  private TransactionDescriptions() {}

  static Optional<TransactionControl.BackendUse> describeBackend(Transaction part, long nowNanos) {
    RowQueues.Waiter waiter = findRowWaiter(part);
    TransactionId headId = waiter != null && waiter.sharesBlockers() ? waiter.findHeadId() : null;
    Set<TransactionId> blockerIds = part.escrow.findBlockers();
    String sharedKey = part.sessionLock.findSharedKey();
    if (part.backend.getPid() == 0
        && sharedKey == null
        && !part.backend.isWaitingForPool()
        && headId == null
        && !part.escrow.isUsed()
        && blockerIds.isEmpty()) {
      return Optional.empty();
    }
    PendingRequest currentRequest = part.getCurrentRequest();
    long statementMillis =
        currentRequest == null
            ? 0
            : TimeUnit.NANOSECONDS.toMillis(nowNanos - currentRequest.receivedNanos);
    return Optional.of(
        new TransactionControl.BackendUse(
            part.backend.getPid(),
            part.id,
            part.sessionId,
            part.isAutocommit,
            !part.isOpen(),
            part.backend.isWaitingForPool(),
            part.backend.isForLaterShard(),
            statementMillis,
            headId,
            blockerIds,
            sharedKey,
            part.lastStatement != null && part.lastStatement.isValidatedWrite()));
  }

  /** Describes a transaction that waits in the agent, or has reservations and no backend. */
  static Optional<OldTransactions.Entry> describeState(Transaction part, long nowNanos) {
    RowQueues.Waiter waiter = findRowWaiter(part);
    TransactionId headId = waiter == null ? null : waiter.findHeadId();
    Set<TransactionId> blockerIds = headId == null ? part.escrow.findBlockers() : Set.of(headId);
    return part.lastStatement == null || (blockerIds.isEmpty() && !part.escrow.commitsInGroup())
        ? Optional.empty()
        : Optional.of(
            new OldTransactions.Entry(
                part.id.toString(),
                TimeUnit.NANOSECONDS.toMillis(nowNanos - part.startNanos),
                part.lastStatement.request.settings().getUser(),
                blockerIds.isEmpty() ? "idle in transaction" : "waiting for a row",
                blockerIds.stream().map(TransactionId::toString).sorted().toList(),
                part.lastStatement.profile.statement.sql()));
  }

  private static RowQueues.@Nullable Waiter findRowWaiter(Transaction part) {
    return part.getCurrentRequest() instanceof PendingStatement statement
        ? statement.rowWaiter
        : null;
  }

  static Optional<TransactionControl.PreparedTransaction> describePrepared(
      Transaction part, long nowNanos) {
    return Optional.ofNullable(part.getPreparedName())
        .map(
            name ->
                new TransactionControl.PreparedTransaction(
                    name,
                    Duration.ofNanos(nowNanos - part.getPreparedNanos()),
                    part.mayPrepareSlowly));
  }
}
