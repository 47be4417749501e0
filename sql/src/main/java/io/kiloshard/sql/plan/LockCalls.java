package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.analysis.LockQueries;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Derives the call that takes the row locks of a planned call, and has no other effect. */
public final class LockCalls {
  private LockCalls() {}

  /** Returns null if {@code call} has no such form. */
  public static @Nullable ShardCall createCall(ShardCall call, Catalog catalog) {
    ShardStatement statement = call.statement();
    Effects effects = statement.effects();

    String sql =
        effects.hasFlag(Effects.Flag.PLANNED) && call.executionCount() == 1
            ? formatQuery(statement.sql())
            : null;
    if (sql == null
        || Lexer.tokenize(sql).stream()
            .anyMatch(
                token -> token.isIdentifier() && catalog.findRoutine(token.value()).isPresent())) {
      return null;
    }
    // A shard cannot infer the type of a parameter that the query does not use.
    BitSet usedParameters = Lexer.findParameters(Lexer.tokenize(sql));
    int[] types = statement.parameterTypes().clone();
    byte[][] values = call.parameters().values().clone();
    for (int index = usedParameters.nextClearBit(0);
        index < types.length;
        index = usedParameters.nextClearBit(index + 1)) {
      types[index] = TypeOids.TEXT;
      values[index] = null;
    }
    String filteredSql = statement.filteredSql();
    return new ShardCall(
        new ShardStatement(
            sql,
            filteredSql == null ? null : formatQuery(filteredSql),
            types,
            ShardStatement.Access.WRITE,
            WriteScope.EMPTY,
            effects.withRowTarget(null)),
        new Parameters(call.parameters().formats(), values, new short[0]));
  }

  private static @Nullable String formatQuery(String sql) {
    return switch (Parser.parseStatement(sql)) {
      case Modification write -> LockQueries.formatQuery(sql, write);
      case Query query when query.with().isEmpty() && !LockQueries.callsVolatileFunction(sql) ->
          sql;
      default -> null;
    };
  }
}
