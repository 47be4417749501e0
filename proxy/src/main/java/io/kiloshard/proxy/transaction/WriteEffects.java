package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.ddl.DdlChanges;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Decides whether a request can have changed data, so that a repetition would be visible. */
public final class WriteEffects {
  private static final Set<String> EMPTY_WRITE_TAGS = Set.of("INSERT 0 0", "UPDATE 0", "DELETE 0");

  /** With one of these, a statement that reports no row may have taken locks or sequence values. */
  private static final Set<Effects.Flag> SIDE_EFFECT_FLAGS =
      Set.of(
          Effects.Flag.UNBATCHABLE,
          Effects.Flag.CALLS_NEXTVAL,
          Effects.Flag.LOCKS_OTHER_ROWS,
          Effects.Flag.DEPENDS_ON_ANY_TABLE);

  private WriteEffects() {}

  /** Locks and sequence values are no data. Unknown effects count as changes. */
  static boolean mayHaveChangedData(ShardStatement statement, ShardReply reply) {
    if (statement.access() == ShardStatement.Access.READ
        || reply instanceof ShardReply.NotExecuted) {
      return false;
    }
    if (statement.access().changesCatalog()) {
      return true;
    }
    Effects effects = statement.effects();
    if (effects.hasFlag(Effects.Flag.LOCKS_TABLES) || List.of().equals(effects.writtenTables())) {
      return false;
    }
    WriteScope scope = statement.writeScope();
    if (scope == null || !effects.hasFlag(Effects.Flag.PLANNED)) {
      return true;
    }
    // A query's scope has no table, even if the tables that it locks are unknown.
    if (scope.tables().isEmpty()) {
      return false;
    }
    return scope.tables().size() > 1
        || effects.writtenTables() == null
        || !(reply instanceof ShardReply.Completed completed
            && EMPTY_WRITE_TAGS.contains(completed.commandTag()));
  }

  /** Tests whether a write or lock has found no row, and so has nothing to commit. */
  static boolean hasMatchedNoRow(ShardStatement statement, ShardReply reply) {
    Effects effects = statement.effects();
    return reply instanceof ShardReply.Completed completed
        && switch (completed.commandTag()) {
          case "UPDATE 0", "DELETE 0" -> true;
          // Without a row target, a query can lock rows that a join or its OFFSET then discards.
          case "SELECT 0" -> effects.rowTarget() != null;
          default -> false;
        }
        && effects.hasFlag(Effects.Flag.PLANNED)
        // A trigger makes the read tables unknown. One that skips a row leaves that row locked.
        && effects.readTables() != null
        && Collections.disjoint(effects.flags(), SIDE_EFFECT_FLAGS)
        && !mayHaveChangedData(statement, reply);
  }

  /**
   * Returns tables whose rows a request may have changed, among them all such reference tables. No
   * trigger or function can write those, so other unknown effects are left out.
   */
  static TableSet findChangedTables(ShardStatement statement, ShardReply reply) {
    Effects effects = statement.effects();
    if (effects.writtenTables() != null) {
      return mayHaveChangedData(statement, reply)
          ? TableSet.of(effects.writtenTables())
          : TableSet.EMPTY;
    }
    // Each write of a reference table first locks its copies. A client's LOCK has an empty scope.
    boolean locksCopies =
        effects.hasFlag(Effects.Flag.LOCKS_TABLES)
            && !WriteScope.EMPTY.equals(statement.writeScope());
    return locksCopies
            || statement.access() == ShardStatement.Access.DDL
                && DdlChanges.mayChangeFunctionResults(statement.sql())
        ? TableSet.ALL
        : TableSet.EMPTY;
  }

  /**
   * As {@link #mayHaveChangedData}, for a step of a client's data statement. A claim that precedes
   * its row is no such step, and neither is a step of a schema change, which can be resumed.
   */
  public static boolean mayHaveChangedClientData(ShardStatement statement, ShardReply reply) {
    return statement.effects().hasFlag(Effects.Flag.PLANNED)
        && mayHaveChangedData(statement, reply);
  }
}
