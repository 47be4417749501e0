package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.rewrite.RelativeWords;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives {@code query} absolute times for parameters such as "now".
 *
 * @param timeTypes for each parameter, the type that may read it as a time, or 0
 */
record RelativeTimeQuery(PreparedQuery query, int[] timeTypes) implements PreparedQuery {
  /** Returns {@code query} itself if none of its parameters can hold a time. */
  static PreparedQuery wrapQuery(PreparedQuery query, Map<Integer, Integer> castTypesByIndex) {
    int[] types = query.getDescription().parameterTypes().clone();
    castTypesByIndex.forEach(
        (index, castType) ->
            types[index] =
                RelativeTimeResolver.mayHoldTime(types[index]) ? types[index] : castType);
    Arrays.setAll(
        types,
        index ->
            RelativeTimeResolver.mayHoldTime(types[index]) ? types[index] : TypeOids.UNSPECIFIED);
    return Arrays.stream(types).allMatch(oid -> oid == TypeOids.UNSPECIFIED)
        ? query
        : new RelativeTimeQuery(query, types);
  }

  @Override
  public Description getDescription() {
    return query.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    for (int index = 0; index < timeTypes.length; index++) {
      if (isRelative(parameters, index)) {
        return resolveParameters(context, parameters)
            .thenCompose(resolved -> query.execute(context, resolved));
      }
    }
    return query.execute(context, parameters);
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return query.explain(context, parameters);
  }

  private boolean isRelative(Parameters parameters, int index) {
    byte[] value = parameters.values()[index];
    return timeTypes[index] != TypeOids.UNSPECIFIED
        && value != null
        && parameters.getFormat(index) == Parameters.TEXT_FORMAT
        && RelativeWords.containsWord(value, 0, value.length);
  }

  private CompletableFuture<Parameters> resolveParameters(
      QueryContext context, Parameters parameters) {
    var resolver = new RelativeTimeResolver(context);
    byte[][] values = parameters.values().clone();
    List<Integer> indexes =
        IntStream.range(0, timeTypes.length)
            .filter(index -> isRelative(parameters, index))
            .boxed()
            .toList();
    return Futures.runSequentially(
            indexes,
            index ->
                resolver
                    .resolveValue(
                        Integer.toUnsignedString(timeTypes[index]),
                        new String(values[index], UTF_8))
                    .thenAccept(value -> values[index] = value.getBytes(UTF_8)))
        .thenApply(_ -> new Parameters(parameters.formats(), values, parameters.resultFormats()));
  }
}
