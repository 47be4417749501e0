package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.UserTypeNames;
import io.kiloshard.sql.syntax.Lexer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A statement that declares parameters of user-defined types and does not use them. A shard learns
 * such a type only from a use, so {@code query} gets a NULL of type text for each.
 *
 * @param indexes the zero-based indexes of those parameters
 * @param casts converts their values, which rejects an invalid one as PostgreSQL does
 */
record UnusedParameterQuery(PreparedQuery query, List<Integer> indexes, ExpressionList casts)
    implements PreparedQuery {
  /** Returns the type names of those parameters of {@code sql}, by index. */
  static CompletableFuture<SortedMap<Integer, String>> queryTypeNames(
      Session session, String sql, int[] declaredTypes) {
    int[] unusedTypes = declaredTypes.clone();
    if (Arrays.stream(declaredTypes).anyMatch(TypeOids::isUserDefined)) {
      BitSet usedIndexes = Lexer.findParameters(Lexer.tokenize(sql));
      Arrays.setAll(
          unusedTypes,
          index -> usedIndexes.get(index) ? TypeOids.UNSPECIFIED : declaredTypes[index]);
    }
    return UserTypeNames.queryNames(session, unusedTypes).thenApply(TreeMap::new);
  }

  /** Plans a statement with {@code planner}, given the result of {@link #queryTypeNames}. */
  static CompletableFuture<PreparedQuery> planQuery(
      Session session,
      SortedMap<Integer, String> typeNames,
      int[] parameterTypes,
      Function<int[], CompletableFuture<PreparedQuery>> planner) {
    if (typeNames.isEmpty()) {
      return planner.apply(parameterTypes);
    }
    List<Integer> indexes = List.copyOf(typeNames.keySet());
    int[] shardTypes = parameterTypes.clone();
    indexes.forEach(index -> shardTypes[index] = TypeOids.TEXT);
    List<String> expressions =
        IntStream.range(0, indexes.size())
            .mapToObj(index -> "$" + (index + 1) + "::" + typeNames.get(indexes.get(index)))
            .toList();
    return ExpressionList.prepare(session, expressions, new int[0])
        .thenCompose(
            casts ->
                planner
                    .apply(shardTypes)
                    .thenApply(query -> new UnusedParameterQuery(query, indexes, casts)));
  }

  @Override
  public Description getDescription() {
    int[] types = query.getDescription().parameterTypes().clone();
    for (int castIndex = 0; castIndex < indexes.size(); castIndex++) {
      types[indexes.get(castIndex)] = casts.getDescription().parameterTypes()[castIndex];
    }
    return new Description(types, query.getDescription().fields());
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    short[] formats = new short[indexes.size()];
    byte[][] values = new byte[indexes.size()][];
    for (int castIndex = 0; castIndex < indexes.size(); castIndex++) {
      formats[castIndex] = parameters.getFormat(indexes.get(castIndex));
      values[castIndex] = parameters.values()[indexes.get(castIndex)];
    }
    return casts
        .evaluate(new Parameters(formats, values, new short[0]))
        .thenCompose(_ -> query.execute(context, clearUnusedValues(parameters)));
  }

  private Parameters clearUnusedValues(Parameters parameters) {
    byte[][] values = parameters.values().clone();
    indexes.forEach(index -> values[index] = null);
    return new Parameters(parameters.formats(), values, parameters.resultFormats());
  }
}
