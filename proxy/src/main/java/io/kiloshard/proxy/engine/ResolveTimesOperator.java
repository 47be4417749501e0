package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.rewrite.RelativeWords;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs a {@link ResolveTimesNode}. */
record ResolveTimesOperator(int[] timeTypes, Operator input) implements Operator {

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return hasRelativeTime(parameters)
        ? resolveParameters(context, parameters)
            .thenCompose(resolved -> input.execute(context, resolved))
        : input.execute(context, parameters);
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return hasRelativeTime(parameters) ? NOT_ROUTED : input.routeStatement(context, parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }

  private boolean hasRelativeTime(Parameters parameters) {
    for (int index = 0; index < timeTypes.length; index++) {
      if (isRelative(parameters, index)) {
        return true;
      }
    }
    return false;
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
