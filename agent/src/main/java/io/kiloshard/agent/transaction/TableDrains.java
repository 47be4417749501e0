package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.TableDrainStep;
import io.kiloshard.core.shard.TableSet;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TableDrain}s of the transaction that holds a shard's catalog lock. Confined to the
 * event loop.
 */
final class TableDrains {
  private static final CompletableFuture<Void> ADMITTED = CompletableFuture.allOf();

  private final EventLoop loop;
  private final PartTable<Transaction> parts;
  private final Map<TableName, TableDrain> drainsByTable = new HashMap<>();
  private @Nullable Transaction owner;

  TableDrains(EventLoop loop, PartTable<Transaction> parts) {
    this.loop = loop;
    this.parts = parts;
  }

  /** Completes when {@code statement} may run. */
  CompletableFuture<Void> admitStatement(
      Transaction transaction, PendingStatement statement, Participation participation) {
    TableDrainStep step = TableDrainStep.parseCall(statement.request.call());
    if (step != null) {
      return runStep(transaction, step);
    }
    return owner == null || owner.equals(transaction)
        ? ADMITTED
        : awaitDrains(transaction, statement, participation);
  }

  /** The held statements continue in a later task. */
  void endTransaction(Transaction transaction) {
    if (transaction.equals(owner)) {
      owner = null;
      drainsByTable.values().stream().distinct().forEach(drain -> loop.execute(drain::end));
      drainsByTable.clear();
    }
  }

  /** Only PostgreSQL enforces {@code lock_timeout} and NOWAIT, so such a statement is not held. */
  private CompletableFuture<Void> awaitDrains(
      Transaction transaction, PendingStatement statement, Participation participation) {
    if (statement.request.settings().getValues().containsKey("lock_timeout")
        || statement.profile.statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES)) {
      return ADMITTED;
    }
    return CompletableFuture.allOf(
        drainsByTable.values().stream()
            .distinct()
            .filter(
                drain ->
                    statement.profile.listedTables.intersects(drain.table)
                        && !transaction.usedTables.intersects(drain.table))
            .map(drain -> drain.awaitAdmission(participation))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> runStep(Transaction transaction, TableDrainStep step) {
    if (owner != null && !owner.equals(transaction)) {
      endTransaction(owner);
    }
    owner = transaction;
    // The drain of an attempt that a savepoint has undone ends by its own timeout.
    drainsByTable.values().removeIf(drain -> drain.deadlockCount < step.deadlockCount());
    List<TableName> newTables =
        step.tables().stream().filter(table -> !drainsByTable.containsKey(table)).toList();
    if (!newTables.isEmpty()) {
      TableSet tables = TableSet.of(newTables);
      var drain =
          new TableDrain(
              loop, tables, step.deadlockCount(), () -> isUsedByOthers(tables, transaction));
      newTables.forEach(table -> drainsByTable.put(table, drain));
    }
    return step.maxStartMillis() == TableDrainStep.HOLD_ALL
        ? ADMITTED
        : CompletableFuture.allOf(
            step.tables().stream()
                .map(drainsByTable::get)
                .distinct()
                .map(drain -> drain.drainTransactions(step.maxStartMillis()))
                .toArray(CompletableFuture<?>[]::new));
  }

  private boolean isUsedByOthers(TableSet tables, Transaction transaction) {
    return parts.listParts().stream()
        .anyMatch(
            other ->
                !other.equals(transaction)
                    && other.isOpen()
                    && other.usedTables.intersects(tables));
  }
}
