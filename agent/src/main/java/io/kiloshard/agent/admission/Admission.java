package io.kiloshard.agent.admission;

import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes a statement through the catalog check and the bucket gate. It then runs {@code action}, or
 * finishes the statement instead. Confined to the event loop.
 *
 * @param transaction null in autocommit
 */
public record Admission(
    ShardResources shard,
    PendingStatement statement,
    BucketGate.@Nullable Ticket transaction,
    Runnable action)
    implements BucketGate.Request {

  /** A transaction that is changing the catalog skips the catalog check. */
  public void admitStatement(boolean inCatalogChange) {
    Access access = statement.getAccess();
    if (access == Access.TRANSACTION_CONTROL) {
      action.run();
    } else if (statement.profile.takesAdvisoryLock && !shard.advisoryLockGrace().isDone()) {
      statement.runAfter(
          shard.advisoryLockGrace(),
          () -> {
            statement.waitStartNanos = Environment.getNanos();
            admitStatement(inCatalogChange);
          });
    } else if (inCatalogChange || access.changesCatalog()) {
      shard.runtime().getGate().admitRequest(this, transaction);
    } else {
      shard.barrier().holdUntilLowered(statement.getCatalogScope(), statement, this::checkCatalog);
    }
  }

  @Override
  public BucketSet getBuckets() {
    return statement.request.buckets();
  }

  @Override
  public BucketSet getWrittenBuckets() {
    if (!statement.needsCommit()) {
      // A predicate lock stays on this shard, where it would miss a write on the next owner.
      Participation participation = statement.request.transaction();
      return participation != null && participation.isolation() == Isolation.SERIALIZABLE
          ? getBuckets()
          : BucketSet.EMPTY;
    }
    // Through foreign keys, a write to a reference table can reach rows of any bucket.
    return getBuckets().isEmpty() || statement.getAccess().changesCatalog()
        ? BucketSet.ALL
        : getBuckets();
  }

  @Override
  public boolean locksAllMembers() {
    return getBuckets().isEmpty()
        && statement.profile.statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES);
  }

  @Override
  public long getHoldBudgetMillis() {
    return statement.request.holdBudgetMillis()
        - TimeUnit.NANOSECONDS.toMillis(
            Environment.getNanos() - statement.receivedNanos - statement.rowWaitNanos);
  }

  @Override
  public boolean isFinished() {
    return statement.isFinished() || !shard.runtime().isOpen();
  }

  @Override
  public boolean mayUseRows() {
    Effects effects = statement.request.call().statement().effects();
    return effects.readTables() == null
        || effects.writtenTables() == null
        || !effects.readTables().isEmpty()
        || !effects.writtenTables().isEmpty();
  }

  /**
   * The autocommit statements in the row's queue are already admitted, so the drain waits for them.
   */
  @Override
  public void handleHold() {
    if (statement.rowWaiter != null) {
      statement.rowWaiter.passTurn();
    }
  }

  @Override
  public void accept(BucketGate.Ticket ticket, boolean needsFilter) {
    ticket.setAbortHandler(statement::abort);
    statement.ticket = ticket;
    if (statement.rowWaiter != null) {
      statement.rowWaiter.recordAdmission();
    }
    statement.needsFilter =
        needsFilter
            || statement.cut != null && statement.cut.maySeeForeignRows()
            || transaction != null
                && transaction.keepsSnapshot()
                && transaction.maySeeForeignRows();
    action.run();
  }

  @Override
  public void reject(ShardReply reply) {
    statement.completeWithReply(reply);
  }

  private void checkCatalog() {
    if (isFinished()) {
      return;
    }
    Execute request = statement.request;
    Catalog catalog = shard.runtime().getCatalog();
    long version = catalog.getRequestVersion(request.buckets());
    if (request.catalogVersion() < version) {
      reject(new NotExecuted(Reason.STALE_CATALOG));
    } else if (request.catalogVersion() > version
        || request.buckets().isEmpty() && !catalog.shardIds().contains(request.shardId())) {
      reject(new NotExecuted(Reason.UNAVAILABLE));
    } else {
      statement.admittedCatalog = catalog;
      shard.runtime().getGate().admitRequest(this, transaction);
    }
  }
}
