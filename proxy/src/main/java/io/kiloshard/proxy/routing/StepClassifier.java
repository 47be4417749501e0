package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StepKind;
import io.kiloshard.core.shard.TableSet;
import java.util.List;

/**
 * Decides with what each step of an attempt must agree, from its {@link StepKind} and from what the
 * earlier steps have locked. As in PostgreSQL, a statement may see newer versions of its targets.
 */
final class StepClassifier {
  /** What the replies of a step are checked against. */
  enum Validation {
    NONE,
    /**
     * Nothing, as long as it finds its one row. That stays as it is, so the statement can begin.
     */
    KEYED_ROW,
    /** The step's own replies from other shards. */
    OWN_SHARDS,
    /** All validated steps of the statement. */
    STATEMENT
  }

  private final ReadSet reads;
  private final StatementCut cut;
  private boolean hasWritten;
  private boolean hasScannedUnlockedRows;

  /** The tables in which a locking query of the statement has selected rows. */
  private TableSet lockedTables = TableSet.EMPTY;

  /** See {@link ShardGateway#separateSteps}. */
  private boolean hasIndependentSteps;

  StepClassifier(ReadSet reads, StatementCut cut) {
    this.reads = reads;
    this.cut = cut;
  }

  /** Must precede the {@link #recordWrite} of {@code round}. */
  Validation classifyRound(Round round, StepKind kind, Effects effects) {
    if (kind.isIndependent() || isExempt(round)) {
      return Validation.NONE;
    }
    if (kind.writes()
        && !round.isScatter()
        && reads.isEmpty()
        && effects.hasKeyedTarget()
        && !cut.expectsReadAfterWrite()) {
      return Validation.KEYED_ROW;
    }
    if (kind.scansUnlockedRows()
        || !revisitsTargetRows(round, kind, effects)
        || cut.holdsAcrossWrites() && (!kind.writes() || round.isScatter())) {
      hasScannedUnlockedRows |= kind.scansUnlockedRows();
      return Validation.STATEMENT;
    }
    return round.isScatter() ? Validation.OWN_SHARDS : Validation.NONE;
  }

  /** Whether a step that does not read the cut can wait for, or miss, a commit that it holds. */
  boolean conflictsWithHold(Round round, StepKind kind) {
    return kind.writes() || hasWritten && !kind.isIndependent() && !isExempt(round);
  }

  boolean hasWritten() {
    return hasWritten;
  }

  void recordWrite() {
    hasWritten = true;
  }

  /** Must be called with the first batch of each call that writes or locks. */
  void recordWriteResult(ShardStatement statement, Result result) {
    boolean isLockingQuery =
        result.continuation() == null
            ? result.commandTag().startsWith("SELECT")
            : statement.writeScope() == null || statement.writeScope().tables().isEmpty();
    if (isLockingQuery && statement.effects().hasFlag(Effects.Flag.SCANS_ROWS)) {
      lockedTables = lockedTables.union(findTargetTables(statement.effects()));
    }
  }

  /** Sets whether the reads so far count as more than the candidates of the next write. */
  void setScannedUnlockedRows(boolean hasScanned) {
    hasScannedUnlockedRows = hasScanned;
  }

  void separateSteps() {
    hasIndependentSteps = true;
  }

  void finishStep() {
    if (hasIndependentSteps) {
      lockedTables = TableSet.EMPTY;
    }
  }

  private static boolean isExempt(Round round) {
    return round.key instanceof CommitWatch
        || round.transaction != null && round.transaction.hasSingleSnapshot();
  }

  /** Tests whether a step that scans only its target continues earlier steps on the same rows. */
  private boolean revisitsTargetRows(Round round, StepKind kind, Effects effects) {
    if (!kind.writes()) {
      return hasIndependentSteps
          ? effects.getAccessedTables().intersects(lockedTables)
          : hasWritten;
    }
    TableSet targetTables = findTargetTables(effects);
    boolean followsCandidates =
        !reads.isEmpty()
            && !hasWritten
            && !hasScannedUnlockedRows
            && targetTables.containsAll(reads.getTables());
    return targetTables.intersects(lockedTables) || followsCandidates && !round.isScatter();
  }

  /** A step's written tables include those that the statement's other steps lock. */
  private static TableSet findTargetTables(Effects effects) {
    List<TableName> readTables = effects.readTables();
    return TableSet.of(
        readTables == null
            ? effects.writtenTables()
            : readTables.stream().filter(effects::mayWrite).toList());
  }
}
