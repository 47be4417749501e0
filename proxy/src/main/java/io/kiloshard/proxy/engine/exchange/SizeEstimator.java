package io.kiloshard.proxy.engine.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Predicts the size of a query's result from the statistics of one of its shards. */
public final class SizeEstimator {
  private static final Pattern ESTIMATE =
      Pattern.compile("\\(cost=\\S+ rows=(\\d+) width=(\\d+)\\)$");

  /** The header of a row and the lengths of a few values. */
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** Sums of many estimates must not overflow. */
  private static final double MAX_BYTES = 1e15;

  private SizeEstimator() {}

  /** {@code query} may use only the client's {@code parameters}. */
  public static CompletableFuture<Long> estimateBytes(
      ShardGateway gateway, ShardQuery query, Parameters parameters) {
    ShardStatement statement = query.statement();
    int addedCount = Math.max(statement.parameterTypes().length - parameters.values().length, 0);
    Parameters padded = parameters.appendValues(new short[addedCount], new byte[addedCount][]);
    BucketSet buckets =
        new BucketResolver(query.parameterTypes(), padded).resolveNonEmpty(query.buckets());
    var call =
        new ShardCall(
            ShardStatement.of(
                    ShardStatement.Access.READ,
                    "EXPLAIN (COSTS) " + statement.sql(),
                    statement.parameterTypes())
                .withEffects(Effects.READS_CATALOGS),
            query.selectArguments(padded).withResultFormats());
    int shardCount = gateway.countShards(buckets);
    return gateway
        .executeOnShard(gateway.findOwner(buckets.findNext(0)), call)
        .thenCompose(
            plan -> Results.closeAll(List.of(plan)).thenApply(_ -> parseBytes(plan) * shardCount))
        .thenApply(byteCount -> (long) Math.min(byteCount, MAX_BYTES));
  }

  private static double parseBytes(Result plan) {
    byte[] firstLine = plan.rows().sliceRows(0, 1).decodeRows().getFirst()[0];
    Matcher matcher = ESTIMATE.matcher(new String(firstLine, UTF_8));
    return matcher.find()
        ? Double.parseDouble(matcher.group(1))
            * (Double.parseDouble(matcher.group(2)) + ROW_OVERHEAD_BYTES)
        : 0;
  }
}
