package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.TimeTextGuard.ParameterCast;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a text parameter such as "now" that a shard would cast to a time, and that {@link
 * RelativeTimeQuery} could not replace.
 */
record TextParameterQuery(PreparedQuery query, List<ParameterCast> casts) implements PreparedQuery {
  /** The types text, varchar and bpchar, and their arrays. */
  private static final Set<Integer> STRING_TYPES =
      Set.of(TypeOids.TEXT, TypeOids.VARCHAR, 1042, 1009, 1015, 1014);

  /** Returns {@code query} itself if none of {@code casts} has a string parameter. */
  static PreparedQuery wrapQuery(PreparedQuery query, Set<ParameterCast> casts) {
    int[] types = query.getDescription().parameterTypes();
    List<ParameterCast> stringCasts =
        casts.stream().filter(cast -> STRING_TYPES.contains(types[cast.index()])).toList();
    return stringCasts.isEmpty() ? query : new TextParameterQuery(query, stringCasts);
  }

  @Override
  public Description getDescription() {
    return query.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    var suspectTypeNames = new HashSet<String>();
    for (ParameterCast cast : casts) {
      byte[] value = parameters.values()[cast.index()];
      if (value != null && RelativeWords.containsWord(value, 0, value.length)) {
        suspectTypeNames.add(cast.typeName());
      }
    }
    return suspectTypeNames.isEmpty()
        ? query.execute(context, parameters)
        : Futures.runSequentially(suspectTypeNames, typeName -> checkType(context, typeName))
            .thenCompose(_ -> query.execute(context, parameters));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return query.explain(context, parameters);
  }

  private static CompletableFuture<Result> checkType(QueryContext context, String typeName) {
    return RoutedQuery.detachGateway(context.getGateway())
        .executeOnAnyShard(
            ShardCall.ofText(
                ShardStatement.Access.READ,
                "SELECT kiloshard.check_time_text('now', $1)",
                typeName));
  }
}
