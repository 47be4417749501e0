package io.kiloshard.sql.plan;

import static java.util.stream.Collectors.toSet;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.analysis.LockQueries;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Token;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives calls that select the rows of a planned write or lock, and do not change them. */
public final class LockCalls {
  private LockCalls() {}

  /** Returns the call that only takes the row locks of {@code call}, or null if there is none. */
  public static @Nullable ShardCall createCall(ShardCall call, Catalog catalog) {
    return deriveCall(call, catalog, LockCalls::formatQuery, ShardStatement.Access.WRITE);
  }

  /**
   * Returns the read for {@link LockQueries#formatChecksumQuery}. Returns null if there is none, or
   * {@code call} may read other rows than those that it changes.
   */
  public static @Nullable ShardCall createChecksumCall(ShardCall call, Catalog catalog) {
    if (!readsOnlyTarget(call.statement(), catalog)) {
      return null;
    }
    return deriveCall(
        call,
        catalog,
        sql ->
            Parser.parseStatement(sql) instanceof Modification write
                ? LockQueries.formatChecksumQuery(
                    sql, write, listIdentityColumns(write, call.statement().effects(), catalog))
                : null,
        ShardStatement.Access.READ);
  }

  /** A primary key identifies a row across updates. Without one, only a row version is known. */
  private static List<String> listIdentityColumns(
      Modification write, Effects effects, Catalog catalog) {
    List<Table> targets =
        catalog.tables().stream()
            .filter(
                table ->
                    effects.mayWrite(table.name())
                        && table.name().name().equals(write.table().names().getLast()))
            .toList();
    return targets.size() == 1 && targets.getFirst().findPrimaryKey().isPresent()
        ? targets.getFirst().findPrimaryKey().orElseThrow().getColumnNames()
        : List.of("tableoid", "ctid", "xmin");
  }

  /** Returns the read of xmax for each row of the query {@code call}, or null if there is none. */
  public static @Nullable ShardCall createXmaxCall(ShardCall call, Catalog catalog) {
    return deriveCall(call, catalog, LockCalls::formatXmaxQuery, ShardStatement.Access.READ);
  }

  private static @Nullable String formatXmaxQuery(String sql) {
    if (!(Parser.parseStatement(sql) instanceof Query query
        && query.with().isEmpty()
        && query.body() instanceof QueryBody.Select select
        && select.from().size() == 1
        && select.from().getFirst() instanceof FromItem.TableReference table)) {
      return null;
    }
    String input = new Span(table.span().start(), select.span().end()).getText(sql);
    return LockQueries.callsVolatileFunction(input) ? null : "SELECT xmax FROM " + input;
  }

  /**
   * A name before a dot is a qualifier, and one after a parenthesis an alias. Others may be tables.
   */
  private static boolean readsOnlyTarget(ShardStatement statement, Catalog catalog) {
    List<TableName> readTables = statement.effects().readTables();
    if (readTables == null || mayCallRoutine(statement.sql(), catalog)) {
      return false;
    }
    Set<String> names = readTables.stream().map(TableName::name).collect(toSet());
    List<Token> tokens = Lexer.tokenize(statement.sql());
    return IntStream.range(0, tokens.size())
            .filter(
                index ->
                    tokens.get(index).isIdentifier()
                        && names.contains(tokens.get(index).value())
                        && (index == 0 || !tokens.get(index - 1).is(")"))
                        && (index + 1 == tokens.size() || !tokens.get(index + 1).is(".")))
            .count()
        == 1;
  }

  private static boolean mayCallRoutine(String sql, Catalog catalog) {
    return Lexer.tokenize(sql).stream()
        .anyMatch(token -> token.isIdentifier() && catalog.findRoutine(token.value()).isPresent());
  }

  private static @Nullable ShardCall deriveCall(
      ShardCall call,
      Catalog catalog,
      Function<String, @Nullable String> formatter,
      ShardStatement.Access access) {
    ShardStatement statement = call.statement();
    Effects effects = statement.effects();
    String sql =
        effects.hasFlag(Effects.Flag.PLANNED) && call.executionCount() == 1
            ? formatter.apply(statement.sql())
            : null;
    if (sql == null || mayCallRoutine(sql, catalog)) {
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
            filteredSql == null ? null : formatter.apply(filteredSql),
            types,
            access,
            access == ShardStatement.Access.READ ? null : WriteScope.EMPTY,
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
