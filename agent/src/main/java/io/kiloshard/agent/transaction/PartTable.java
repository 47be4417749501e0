package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.TransactionId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shard's side of the commit protocol: its open and prepared parts, and the answers for those
 * that have ended. It does no I/O itself. Confined to the event loop.
 */
public final class PartTable<T extends TransactionPart> {
  /** The shard's runtime, which a simulation can replace. */
  public interface Host {
    boolean isOpen();

    long getNanos();

    long getCommitCounter();

    /** Returns the timestamp in the shard's decision row for transaction {@code id}, if any. */
    CompletableFuture<OptionalLong> readDecision(TransactionId id);

    void scheduleTask(Runnable task, long delayMillis);

    void restartOnFailure(CompletableFuture<?> step);
  }

  final Host host;
  final ShardIsolation isolation;
  final PreparedSlots preparedSlots;

  private final int shardId;
  private final RequestRegistry requests;
  private final Map<TransactionId, T> parts = new HashMap<>();

  public PartTable(
      int shardId,
      Host host,
      ShardIsolation isolation,
      RequestRegistry requests,
      int maxPreparedCount) {
    this.shardId = shardId;
    this.host = host;
    this.isolation = isolation;
    this.requests = requests;
    preparedSlots = new PreparedSlots(host, maxPreparedCount);
  }

  public T addPart(T part) {
    parts.put(part.id, part);
    return part;
  }

  public @Nullable T findPart(TransactionId id) {
    return parts.get(id);
  }

  /** Returns a view, which changes when a part ends. */
  public Collection<T> listParts() {
    return parts.values();
  }

  public void runStep(PendingRequest request, End end) {
    T part = parts.get(end.transactionId());
    if (part == null) {
      replyAfterEnd(request, end);
    } else {
      part.runStep(request, end);
    }
  }

  public CompletableFuture<Decision> answerInquiry(TransactionId id, long minTimestamp) {
    return isolation.answerInquiry(
        id, minTimestamp, () -> parts.containsKey(id), () -> host.readDecision(id));
  }

  /** Finishes a prepared part with the answer to an inquiry. */
  public void applyDecision(PreparedName name, Decision decision) {
    runStep(createInternalRequest(), decision.createEndRequest(shardId, name));
  }

  PendingRequest createInternalRequest() {
    return requests.createRequest(_ -> {});
  }

  void removePart(TransactionId id) {
    parts.remove(id);
  }

  void replyAfterEnd(PendingRequest request, End end) {
    switch (end.step()) {
      case LOCK_RESERVATIONS, COMMIT, COMMIT_WITH_DECISION, PREPARE ->
          request.completeWithError(TransactionPart.createUnknownError());
      case COMMIT_PREPARED ->
          request.completeWithReply(Completed.ofCommand("COMMIT", host.getCommitCounter()));
      case ROLLBACK, ROLLBACK_PREPARED ->
          request.completeWithReply(Completed.ofCommand("ROLLBACK", 0));
      case RESOLVE, WITHDRAW ->
          host.readDecision(end.transactionId())
              .whenComplete(
                  (timestamp, failure) ->
                      request.completeWithReply(
                          failure != null
                              ? new NotExecuted(Reason.UNAVAILABLE)
                              : (timestamp.isPresent() ? PartState.COMMITTED : PartState.ABSENT)
                                  .createReply(host.getCommitCounter(), timestamp.orElse(0))));
    }
  }
}
