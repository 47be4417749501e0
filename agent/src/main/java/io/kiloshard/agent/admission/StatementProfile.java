package io.kiloshard.agent.admission;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one shard's executor has derived and learned about a statement. */
public final class StatementProfile {
  /** A statement that runs longer leaves its batch. */
  public static final long BATCH_TIMEOUT_MILLIS = 50;

  /** One batch timeout in this many executions is taken for a stall of the host. */
  private static final int TIMEOUT_WEIGHT = 64;

  /** A stall ends all running batches at once. */
  private static final int MAX_TIMEOUT_CREDIT = 12 * TIMEOUT_WEIGHT;

  /** A write gets a savepoint while more than one execution in this many violates a constraint. */
  private static final int VIOLATION_WEIGHT = 64;

  public final ShardStatement statement;
  public final CombinationPolicy combinationPolicy;

  /** The variant with the bucket filter, whose last parameter has an explicit cast. */
  final @Nullable ShardStatement filteredStatement;

  /** Whether the backend must be reset afterwards. */
  public final boolean mayChangeSession;

  final TableSet accessedTables;

  /** Unlike {@link #accessedTables}, this omits unknown effects. */
  public final TableSet listedTables;

  /** The tables that the statement writes or locks. Never empty unless it only reads. */
  public final TableSet writtenTables;

  final boolean batchable;

  /** Whether the statement waits in {@link RowQueues} for its row target. */
  final boolean isQueuedByRow;

  public final boolean callsNextval;

  public final boolean takesAdvisoryLock;
  public final boolean takesSessionLock;
  public final boolean checksSessionLock;

  /** PostgreSQL checks the domains inside an array, row or range literal once, at Parse. */
  final boolean hasContainerLiteral;

  /** The slow executions since the statement last ran alone and was fast. */
  private int slowCount;

  /** Rises by one with each execution in a batch, and falls with each tolerated timeout. */
  private int timeoutCredit;

  /** Rises with each constraint violation, and falls by one with each success. */
  private int violationScore;

  public final ReportClassifier reportClassifier = new ReportClassifier(Environment.getNanos());

  public StatementProfile(ShardStatement statement) {
    this.statement = statement;
    combinationPolicy = new CombinationPolicy(statement);
    takesAdvisoryLock = AdvisoryLockCalls.mayTakeLock(statement);
    takesSessionLock = AdvisoryLockCalls.isAcquisition(statement);
    checksSessionLock = AdvisoryLockCalls.isCheck(statement);
    TableSet written = TableSet.of(statement.effects().writtenTables());
    writtenTables =
        statement.access() == Access.READ
            ? TableSet.EMPTY
            : written.isEmpty() || takesAdvisoryLock
                ? written.union(TableSet.OTHER_LOCKS)
                : written;
    accessedTables = statement.effects().getAccessedTables().union(writtenTables);
    String filteredSql = statement.filteredSql();
    filteredStatement =
        filteredSql == null
            ? null
            : ShardStatement.of(statement.access(), filteredSql, statement.parameterTypes())
                .withEffects(statement.effects());
    Effects effects = statement.effects();
    listedTables = effects.getListedTables();
    // DDL and maintenance commands evaluate expressions that no planner has analyzed.
    mayChangeSession =
        effects.hasFlag(Effects.Flag.CHANGES_SESSION)
            || statement.access() == Access.DDL
            || statement.access() == Access.MAINTENANCE;
    callsNextval = effects.hasFlag(Effects.Flag.CALLS_NEXTVAL);
    hasContainerLiteral = effects.hasFlag(Effects.Flag.CONTAINER_LITERAL);
    isQueuedByRow =
        effects.rowTarget() != null
            && !mayChangeSession
            && !effects.hasFlag(Effects.Flag.UNBATCHABLE);
    batchable =
        (statement.access() == Access.READ || statement.access() == Access.BATCHED_WRITE)
            && isWorthPreparing()
            && !mayChangeSession
            && !effects.hasFlag(Effects.Flag.UNBATCHABLE);
  }

  /** One timeout may be a stall of the host, and isolating a hot statement opens many backends. */
  boolean isSlow() {
    return slowCount > 1;
  }

  /** Each failure in a batch would roll back the writes before it, and delay those after it. */
  public boolean violatesConstraintsOften() {
    return violationScore > VIOLATION_WEIGHT;
  }

  void recordReply(ShardReply reply) {
    if (reply instanceof ShardReply.Failed(SqlException error) && error.isConstraintViolation()) {
      violationScore = Math.min(violationScore + VIOLATION_WEIGHT, 4 * VIOLATION_WEIGHT);
    } else if (violationScore > 0) {
      violationScore--;
    }
  }

  public void recordBatchedRun() {
    timeoutCredit = Math.min(timeoutCredit + 1, MAX_TIMEOUT_CREDIT);
  }

  public void recordBatchTimeout() {
    if (timeoutCredit >= TIMEOUT_WEIGHT) {
      timeoutCredit -= TIMEOUT_WEIGHT;
    } else {
      slowCount = Math.min(slowCount + 1, 2);
    }
  }

  public void recordIsolatedRun(long durationNanos) {
    boolean slow = TimeUnit.NANOSECONDS.toMillis(durationNanos) >= BATCH_TIMEOUT_MILLIS / 2;
    slowCount = slow && slowCount > 0 ? 2 : 0;
  }

  public boolean isWorthPreparing() {
    return statement.isWorthPreparing();
  }
}
