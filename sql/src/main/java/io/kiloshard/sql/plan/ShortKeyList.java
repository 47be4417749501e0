package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.LateralQueries;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query whose IN list of keys is cut to {@link #LENGTH} parameters, for the shards that own no
 * more of its keys. PostgreSQL binds and evaluates each parameter, even if it is NULL.
 *
 * @param startIndex the index of the list's first parameter
 * @param endIndex the index after its last parameter in the original query
 */
public record ShortKeyList(ShardStatement statement, int startIndex, int endIndex) {
  private static final int LENGTH = 4;

  /** Returns null unless one longer list of consecutive parameters selects the query's buckets. */
  public static @Nullable ShortKeyList findList(ShardQuery query) {
    if (!(query.buckets() instanceof BucketConstraint.Union(List<BucketConstraint> parts))
        || parts.size() <= LENGTH) {
      return null;
    }
    ShardStatement statement = query.statement();
    int[] types = statement.parameterTypes();
    var keyIndexes = new BitSet();
    for (BucketConstraint part : parts) {
      if (!(part instanceof BucketConstraint.Key(_, KeyValue.Parameter(int index)))
          || index >= types.length
          || !query.singleUseParameters().get(index)) {
        return null;
      }
      keyIndexes.set(index);
    }
    int start = keyIndexes.nextSetBit(0);
    int end = keyIndexes.length();
    String list =
        IntStream.range(start, end)
            .mapToObj(index -> "$" + (index + 1))
            .collect(Collectors.joining(",", "IN (", ")"));
    return keyIndexes.cardinality() == end - start
            && end - start > LENGTH
            && keyIndexes.stream().allMatch(index -> types[index] == types[start])
            && Collections.indexOfSubList(listTokens(statement.sql()), listTokens(list)) >= 0
        ? new ShortKeyList(removeParameters(statement, start + LENGTH, end), start, end)
        : null;
  }

  /** Returns the arguments of {@link #statement}, or null if too many keys are not NULL. */
  public @Nullable Parameters shortenArguments(Parameters arguments) {
    short[] formats = new short[statement.parameterTypes().length];
    byte[][] values = new byte[formats.length][];
    int shortEndIndex = startIndex + LENGTH;
    int nextKeyIndex = startIndex;
    for (int index = 0; index < values.length + endIndex - shortEndIndex; index++) {
      int targetIndex = index < endIndex ? index : index - endIndex + shortEndIndex;
      if (index >= startIndex && index < endIndex) {
        if (arguments.values()[index] == null) {
          continue;
        }
        if (nextKeyIndex == shortEndIndex) {
          return null;
        }
        targetIndex = nextKeyIndex++;
      }
      formats[targetIndex] = arguments.getFormat(index);
      values[targetIndex] = arguments.values()[index];
    }
    return new Parameters(formats, values, arguments.resultFormats());
  }

  private static List<String> listTokens(String sql) {
    return Lexer.tokenize(sql).stream()
        .filter(token -> token.end() > token.start())
        .map(token -> token.kind() + token.value())
        .toList();
  }

  private static ShardStatement removeParameters(ShardStatement statement, int start, int end) {
    int[] types = statement.parameterTypes();
    String filteredSql = statement.filteredSql();
    var shortened =
        new ShardStatement(
            removeParameters(statement.sql(), start, end),
            filteredSql == null ? null : removeParameters(filteredSql, start, end),
            IntStream.range(0, types.length)
                .filter(index -> index < start || index >= end)
                .map(index -> types[index])
                .toArray(),
            statement.access(),
            statement.writeScope(),
            statement.effects());
    return statement.lateralSql() == null ? shortened : LateralQueries.addLateralSql(shortened);
  }

  /** Removes each parameter with the comma before it, and renumbers the later ones. */
  private static String removeParameters(String sql, int start, int end) {
    var splicer = new Splicer(sql);
    int previousStart = 0;
    for (Token token : Lexer.tokenize(sql)) {
      int number = token.kind() == TokenKind.PARAMETER ? Integer.parseInt(token.value()) : 0;
      if (number > end) {
        splicer.replaceSpan(new Span(token.start(), token.end()), "$" + (number - end + start));
      } else if (number > start) {
        splicer.replaceSpan(new Span(previousStart, token.end()), "");
      }
      previousStart = token.start();
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }
}
