package io.kiloshard.agent.transaction;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.TableDrainStep;
import io.kiloshard.core.shard.TableSet;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One shard's side of the {@link TableDrainStep}s for some tables. Confined to the event loop. */
final class TableDrain {
  /** A longer wait continues in PostgreSQL, where the deadlock detector sees it. */
  private static final long DRAIN_TIMEOUT_MILLIS = 750;

  /** A held statement must be admitted before its queue timeout. */
  private static final long RETRY_DRAIN_TIMEOUT_MILLIS = 3_500;

  private static final long HOLD_MARGIN_MILLIS = 750;
  private static final long POLL_INTERVAL_MILLIS = 1;

  private record HeldStatement(Participation transaction, CompletableFuture<Void> admission) {}

  final TableSet table;
  final int deadlockCount;
  private final long timeoutMillis;
  private final EventLoop loop;
  private final BooleanSupplier isTableUsed;
  private List<HeldStatement> heldStatements = new ArrayList<>();
  private long maxStartMillis = TableDrainStep.HOLD_ALL;
  private boolean isDrained;

  TableDrain(EventLoop loop, TableSet table, int deadlockCount, BooleanSupplier isTableUsed) {
    this.deadlockCount = deadlockCount;
    timeoutMillis = deadlockCount == 0 ? DRAIN_TIMEOUT_MILLIS : RETRY_DRAIN_TIMEOUT_MILLIS;
    this.loop = loop;
    this.table = table;
    this.isTableUsed = isTableUsed;
    loop.schedule(this::end, timeoutMillis + HOLD_MARGIN_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Completes when {@code transaction} may use the table for the first time on this shard. */
  CompletableFuture<Void> awaitAdmission(Participation transaction) {
    var held = new HeldStatement(transaction, new CompletableFuture<>());
    admitOrHold(held);
    return held.admission();
  }

  /**
   * Admits the transactions that began by {@code millis}, and completes at their end or a timeout.
   */
  CompletableFuture<Void> drainTransactions(long millis) {
    if (maxStartMillis != TableDrainStep.HOLD_ALL) {
      // After an earlier statement on the table, the other transactions wait for its lock.
      return CompletableFuture.allOf();
    }
    admitTransactions(millis);
    var drained = new CompletableFuture<Void>();
    pollTransactions(
        drained, Environment.getNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    return drained;
  }

  void end() {
    isDrained = false;
    admitTransactions(Long.MAX_VALUE);
  }

  private void pollTransactions(CompletableFuture<Void> drained, long deadlineNanos) {
    if (isTableUsed.getAsBoolean() && Environment.getNanos() - deadlineNanos < 0) {
      loop.schedule(
          () -> pollTransactions(drained, deadlineNanos),
          POLL_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    } else {
      isDrained = maxStartMillis != Long.MAX_VALUE;
      drained.complete(null);
    }
  }

  private void admitTransactions(long millis) {
    maxStartMillis = Math.max(maxStartMillis, millis);
    List<HeldStatement> statements = heldStatements;
    heldStatements = new ArrayList<>();
    statements.forEach(this::admitOrHold);
  }

  /** After this shard's drain, only a transaction that another shard may wait for passes. */
  private void admitOrHold(HeldStatement held) {
    if (held.transaction().id().startMillis() <= maxStartMillis
        && (!isDrained || held.transaction().otherShardCount() > 0)) {
      held.admission().complete(null);
    } else {
      heldStatements.add(held);
    }
  }
}
