package io.kiloshard.agent.admission;

import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.waits.WaitReason;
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
import io.kiloshard.core.shard.TransactionId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes one statement through everything that it can wait for before it goes to a batch or a
 * backend. Its owner then runs it, unless a stage has finished it. Confined to the event loop.
 */
public final class Admission implements BucketGate.Request, Runnable {
  /** A transaction, or the shard's autocommit statements as a whole. */
  public interface Owner {
    /** Completes when no schema change holds the tables of {@code statement}. */
    CompletableFuture<Void> awaitTableLocks(PendingStatement statement);

    /** Called once {@code statement} has passed the table locks. */
    default void recordTables(PendingStatement statement) {}

    /**
     * Returns the ID under which {@code statement} queues for its row now, or null to skip that.
     */
    @Nullable TransactionId findRowWaiterId(PendingStatement statement);

    IsolationCheck getIsolationCheck();

    /** Returns the transaction's registration at the bucket gate, or null in autocommit. */
    BucketGate.@Nullable Ticket getTicket();

    /** A transaction that is changing the catalog skips the catalog check. */
    boolean changesCatalog();

    void runAdmitted(PendingStatement statement);
  }

  /** Each stage continues with {@link #run}, at once or after its wait. */
  private enum Stage {
    TABLE_LOCK,
    ROW,
    ISOLATION,
    ADVISORY_LOCK_GRACE,
    CATALOG,
    BUCKET_GATE,
    ADMITTED
  }

  private static final Stage[] STAGES = Stage.values();

  private final ShardResources shard;
  private final PendingStatement statement;
  private final Owner owner;
  private int nextStageIndex;

  private Admission(ShardResources shard, PendingStatement statement, Owner owner) {
    this.shard = shard;
    this.statement = statement;
    this.owner = owner;
  }

  public static void admitStatement(ShardResources shard, PendingStatement statement, Owner owner) {
    new Admission(shard, statement, owner).run();
  }

  /** Runs stages until one has to wait. */
  @Override
  public void run() {
    Stage stage;
    do {
      stage = STAGES[nextStageIndex++];
    } while (tryPassStage(stage));
    if (nextStageIndex == stage.ordinal() + 1 && stage != Stage.ADMITTED) {
      statement.beginWait(getWaitReason(stage));
    }
  }

  /** Returns false if the stage itself continues the admission, or has ended it. */
  private boolean tryPassStage(Stage stage) {
    boolean usesRows = statement.getAccess() != Access.TRANSACTION_CONTROL;
    return switch (stage) {
      case TABLE_LOCK -> tryPassWait(owner.awaitTableLocks(statement));
      case ROW -> {
        owner.recordTables(statement);
        yield tryPassRowQueue();
      }
      case ISOLATION -> {
        owner.getIsolationCheck().admitStatement(statement, this);
        yield false;
      }
      case ADVISORY_LOCK_GRACE ->
          !usesRows
              || !statement.profile.takesAdvisoryLock
              || tryPassWait(shard.advisoryLockGrace());
      case CATALOG -> !usesRows || tryPassCatalog();
      case BUCKET_GATE -> {
        if (usesRows) {
          shard.runtime().getGate().admitRequest(this, owner.getTicket());
        }
        yield !usesRows;
      }
      case ADMITTED -> {
        if (!statement.abortIfExpired()) {
          owner.runAdmitted(statement);
        }
        yield false;
      }
    };
  }

  private WaitReason getWaitReason(Stage stage) {
    return switch (stage) {
      case TABLE_LOCK -> WaitReason.TABLE_LOCK;
      case ROW -> WaitReason.ROW;
      case ISOLATION ->
          statement.timestampRead == null ? WaitReason.FENCE : WaitReason.READ_TIMESTAMP;
      case ADVISORY_LOCK_GRACE -> WaitReason.ADVISORY_LOCK;
      case CATALOG -> WaitReason.CATALOG;
      case BUCKET_GATE, ADMITTED -> WaitReason.CUTOVER;
    };
  }

  private boolean tryPassWait(CompletableFuture<Void> wait) {
    if (wait.isDone()) {
      return true;
    }
    statement.runAfter(wait, this);
    return false;
  }

  private boolean tryPassRowQueue() {
    TransactionId waiterId = owner.findRowWaiterId(statement);
    if (waiterId == null) {
      return true;
    }
    shard
        .rowQueues()
        .awaitTurn(
            statement,
            waiterId,
            turn -> {
              if (turn == RowQueues.Turn.RUN) {
                run();
              }
            });
    return false;
  }

  private boolean tryPassCatalog() {
    if (owner.changesCatalog() || statement.getAccess().changesCatalog()) {
      return true;
    }
    CatalogBarrier.Scope scope = statement.getCatalogScope();
    if (!shard.barrier().isRaised(scope)) {
      return checkCatalog();
    }
    shard
        .barrier()
        .holdUntilLowered(
            scope,
            statement,
            () -> {
              if (checkCatalog()) {
                run();
              }
            });
    return false;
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
    BucketGate.Ticket transaction = owner.getTicket();
    statement.needsFilter =
        needsFilter
            || statement.cut != null && statement.cut.maySeeForeignRows()
            || transaction != null
                && transaction.keepsSnapshot()
                && transaction.maySeeForeignRows();
    run();
  }

  @Override
  public void reject(ShardReply reply) {
    statement.completeWithReply(reply);
  }

  /** Returns false if the statement has finished, as when it was planned for another catalog. */
  private boolean checkCatalog() {
    if (isFinished()) {
      return false;
    }
    Execute request = statement.request;
    Catalog catalog = shard.runtime().getCatalog();
    long version = catalog.getRequestVersion(request.buckets());
    if (request.catalogVersion() < version) {
      reject(new NotExecuted(Reason.STALE_CATALOG));
    } else if (request.catalogVersion() > version
        || request.buckets().isEmpty() && !catalog.shardIds().contains(request.shardId())) {
      reject(new NotExecuted(Reason.UNAVAILABLE));
    } else if (owner
        .getIsolationCheck()
        .predatesPlacement(statement, shard.barrier().getPlacementChanges())) {
      reject(new NotExecuted(Reason.SNAPSHOT_LOST));
    } else {
      statement.admittedCatalog = catalog;
      return true;
    }
    return false;
  }
}
