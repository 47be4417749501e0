package io.kiloshard.agent.isolation;

import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A prepared part, whose transaction may already be acknowledged or visible on another shard.
 * Whoever needs its rows waits for its end. If that takes long, the decision shards are asked, so
 * that a lost proxy delays nobody.
 */
public final class Fence {
  /** Most parts end sooner by their proxy's request. */
  static final long INQUIRY_DELAY_MILLIS = 5;

  private static final long RETRY_DELAY_MILLIS = 20;
  private static final long UNREACHABLE_MILLIS = 500;

  private record Waiter(BooleanSupplier condition, CompletableFuture<Void> future) {}

  final WriteSet writes;
  final TableSet remoteTables;

  /** Runs when a part that has been decided has ended. */
  Runnable commitListener = () -> {};

  /** Whether an earlier epoch has prepared the part, so that its transaction ID is unknown. */
  boolean isInherited;

  private final IsolationHost host;
  private final LongSupplier clock;
  private final PreparedName name;

  private final List<Waiter> waiters = new ArrayList<>();

  /** The commit timestamp if {@code isDecided}, and else a lower bound. */
  private long timestamp;

  /** Until this is set, nobody knows that the part is prepared, so no part can be visible. */
  private boolean isPrepared;

  /** The part's own shard, while no other shard can know that the part is prepared. */
  private @Nullable Integer unreportedShardId;

  private boolean isWithdrawn;
  private boolean isDecided;
  private boolean hasEnded;
  private boolean isUnreachable;
  private boolean isInquiring;
  private boolean isInquiryScheduled;
  private long inquiryCount;

  /** The number of the last inquiry that found the transaction undecided. */
  private long undecidedInquiryNumber;

  Fence(
      IsolationHost host,
      LongSupplier clock,
      PreparedName name,
      WriteSet writes,
      TableSet remoteTables) {
    this.host = host;
    this.clock = clock;
    this.name = name;
    this.writes = writes;
    this.remoteTables = remoteTables;
    timestamp = name.proposal();
  }

  /** Must be called before the proxy or another shard learns that the part is prepared. */
  public void markPrepared() {
    isPrepared = true;
  }

  /** Must be called together with {@link #markPrepared}, and never for an inherited part. */
  public void allowWithdrawal(int shardId) {
    unreportedShardId = name.isOneRound() ? shardId : null;
  }

  /** Must precede each answer from which its recipient could conclude a commit. */
  public void preventWithdrawal() {
    unreportedShardId = null;
  }

  /** Returns whether the transaction can no longer commit. The part must then be rolled back. */
  public boolean tryWithdraw() {
    isWithdrawn = unreportedShardId != null && !isDecided;
    return isWithdrawn;
  }

  public PreparedName getName() {
    return name;
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  long getTimestamp() {
    return timestamp;
  }

  /** Answers an inquiry about this part of a one-round commit. */
  Decision describePart() {
    preventWithdrawal();
    return createAnswer();
  }

  private Decision createAnswer() {
    if (isDecided) {
      return new Decision(Decision.Outcome.COMMITTED, timestamp);
    }
    return isPrepared && !isWithdrawn
        ? new Decision(Decision.Outcome.PREPARED, name.proposal())
        : new Decision(Decision.Outcome.UNDECIDED, name.proposal());
  }

  boolean isDecided() {
    return isDecided;
  }

  /** Whether the decision shard has not answered for a long time. */
  boolean isUnreachable() {
    return isUnreachable && !isDecided && !hasEnded;
  }

  /**
   * Completes when the part has ended, when no part was visible at some time after this call, or
   * when {@code alternative} holds.
   */
  CompletableFuture<Void> awaitPassage(BooleanSupplier alternative) {
    long earlierCount = inquiryCount;
    return awaitCondition(
        () -> !isPrepared || undecidedInquiryNumber > earlierCount || alternative.getAsBoolean(),
        INQUIRY_DELAY_MILLIS);
  }

  /** Completes when the part has ended or cannot commit below {@code minTimestamp}, if known. */
  CompletableFuture<Void> awaitOrder(long minTimestamp) {
    // The decision may be held by the same cut, so waiting for it would not end.
    return awaitCondition(() -> timestamp >= minTimestamp || isUnreachable(), 0);
  }

  /**
   * The same as {@link #awaitOrder} for a read that holds no decision, and so can await it first.
   */
  CompletableFuture<Void> awaitOrderAbove(long readTimestamp) {
    return awaitCondition(() -> timestamp > readTimestamp || isUnreachable(), INQUIRY_DELAY_MILLIS);
  }

  void recordDecision(long commitTimestamp) {
    isDecided = true;
    timestamp = commitTimestamp;
    notifyWaiters();
  }

  void markEnded() {
    hasEnded = true;
    commitListener.run();
    notifyWaiters();
  }

  private CompletableFuture<Void> awaitCondition(BooleanSupplier condition, long delayMillis) {
    if (hasEnded || condition.getAsBoolean()) {
      return CompletableFuture.allOf();
    }
    var waiter = new Waiter(condition, new CompletableFuture<>());
    waiters.add(waiter);
    if (delayMillis == 0) {
      sendInquiry();
    } else {
      scheduleInquiry(delayMillis);
    }
    return waiter.future();
  }

  private void scheduleInquiry(long delayMillis) {
    if (!isInquiryScheduled && needsInquiry()) {
      isInquiryScheduled = true;
      host.scheduleTask(
          () -> {
            isInquiryScheduled = false;
            sendInquiry();
          },
          delayMillis);
    }
  }

  private boolean needsInquiry() {
    return !isInquiring && !isDecided && !waiters.isEmpty();
  }

  private void sendInquiry() {
    if (!needsInquiry()) {
      return;
    }
    isInquiring = true;
    long number = ++inquiryCount;
    host.scheduleTask(() -> checkReachability(number), UNREACHABLE_MILLIS);
    long minTimestamp = clock.getAsLong();
    Inquiry.send(
            name,
            shardId ->
                Objects.equals(unreportedShardId, shardId)
                    ? CompletableFuture.completedFuture(createAnswer())
                    : host.sendInquiry(shardId, name.transactionId(), minTimestamp))
        .whenComplete(
            (decision, failure) -> {
              isInquiring = false;
              if (failure == null && !isDecided && !hasEnded) {
                applyAnswer(number, decision);
              }
              notifyWaiters();
              scheduleInquiry(failure == null ? 1 : RETRY_DELAY_MILLIS);
            });
  }

  private void applyAnswer(long inquiryNumber, Decision decision) {
    isUnreachable = false;
    if (decision.outcome() != Decision.Outcome.COMMITTED) {
      undecidedInquiryNumber = inquiryNumber;
      timestamp = Math.max(timestamp, decision.timestamp());
    }
    if (decision.outcome() != Decision.Outcome.UNDECIDED) {
      host.finishPrepared(name, decision);
    }
  }

  private void checkReachability(long inquiryNumber) {
    if (undecidedInquiryNumber < inquiryNumber) {
      isUnreachable = true;
      notifyWaiters();
    }
  }

  private void notifyWaiters() {
    var ready = new ArrayList<Waiter>();
    waiters.removeIf(
        waiter -> (hasEnded || waiter.condition().getAsBoolean()) && ready.add(waiter));
    ready.forEach(waiter -> waiter.future().complete(null));
  }
}
