package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.StartTimes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/** A statement whose last parameters the proxy supplies, and which the client does not see. */
final class BoundQuery implements PreparedQuery {
  /** PostgreSQL counts time from 2000-01-01 UTC. */
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

  private final PreparedQuery query;
  private final Description description;
  private final BiFunction<QueryContext, Parameters, Parameters> binder;

  private BoundQuery(
      PreparedQuery query,
      int clientParameterCount,
      BiFunction<QueryContext, Parameters, Parameters> binder) {
    this.query = query;
    this.binder = binder;
    Description full = query.getDescription();
    description =
        new Description(Arrays.copyOf(full.parameterTypes(), clientParameterCount), full.fields());
  }

  /** Supplies all parameters of {@code template} from the literals of one statement. */
  static PreparedQuery bindLiterals(PreparedQuery template, Parameters literals) {
    return new BoundQuery(
        template, 0, (_, parameters) -> literals.withResultFormats(parameters.resultFormats()));
  }

  /** Supplies the start time of the transaction as the last parameter of {@code query}. */
  static PreparedQuery bindTransactionTime(PreparedQuery query) {
    return bindTime(query, StartTimes::transactionMicros);
  }

  /** Supplies the start time of the statement as the last parameter of {@code query}. */
  static PreparedQuery bindStatementTime(PreparedQuery query) {
    return bindTime(query, StartTimes::statementMicros);
  }

  /** Supplies the description of the session as the last parameter of {@code query}. */
  static PreparedQuery bindSession(PreparedQuery query) {
    return new BoundQuery(
        query,
        query.getDescription().parameterTypes().length - 1,
        (context, parameters) ->
            parameters.appendValue(Parameters.TEXT_FORMAT, context.describeSession()));
  }

  private static PreparedQuery bindTime(PreparedQuery query, ToLongFunction<StartTimes> selector) {
    return new BoundQuery(
        query,
        query.getDescription().parameterTypes().length - 1,
        (context, parameters) ->
            parameters.appendValue(
                Parameters.BINARY_FORMAT,
                encodeTime(selector.applyAsLong(context.getStartTimes()))));
  }

  private static byte[] encodeTime(long unixMicros) {
    return ByteBuffer.allocate(Long.BYTES).putLong(unixMicros - POSTGRES_EPOCH_MICROS).array();
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return query.execute(context, binder.apply(context, parameters));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return query.explain(context, binder.apply(context, parameters));
  }
}
