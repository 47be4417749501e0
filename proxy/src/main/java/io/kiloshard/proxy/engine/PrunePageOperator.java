package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.bucket.RowRouter;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.PrunePageNode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link PrunePageNode}. */
final class PrunePageOperator implements Operator {
  private static final int MAX_PREFIX_LENGTH = 500;
  private static final int PREFIX_GROWTH_FACTOR = 4;

  /** With these two factors, about one page in thirty needs a longer prefix. */
  private static final double RATIO_DECAY = 0.995;

  private static final double RATIO_GROWTH = 1.15;

  private final PrunePageNode node;
  private final Operator driver;
  private final ScatterOperator bounded;
  private final ScatterOperator unbounded;
  private final RowRouter router;
  private final short[] boundFormats;
  private final int maxBytes;

  /** The driver's rows for each row of the result. A lost update only delays the adaptation. */
  private volatile double prefixRatio = 1;

  PrunePageOperator(
      PrunePageNode node,
      Operator driver,
      ScatterOperator bounded,
      ScatterOperator unbounded,
      int maxBytes) {
    this.node = node;
    this.driver = driver;
    this.bounded = bounded;
    this.unbounded = unbounded;
    this.maxBytes = maxBytes;
    router = new RowRouter(node.table());
    boundFormats = new short[node.boundColumnCount()];
    Arrays.fill(boundFormats, Parameters.BINARY_FORMAT);
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    RowRange page = unbounded.resolveRange(node.unbounded().range(), parameters);
    if (page.limit() == 0
        || page.getEnd() > MAX_PREFIX_LENGTH
        || !context.getGateway().canSpeculate()) {
      return unbounded.execute(context, parameters);
    }
    double ratio = prefixRatio;
    prefixRatio = Math.max(ratio * RATIO_DECAY, 1.0 / page.getEnd());
    // Concurrent failures with one ratio must raise it once, or it would overshoot by their number.
    Runnable raiseRatio = () -> prefixRatio = Math.max(prefixRatio, ratio * RATIO_GROWTH);
    return fillPage(
        context,
        parameters,
        page.limit(),
        (long) Math.ceil(ratio * (double) page.getEnd()),
        raiseRatio);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    long rowCount =
        Math.min(
            unbounded.resolveRange(node.unbounded().range(), parameters).getEnd(),
            MAX_PREFIX_LENGTH);
    return Explanation.ofParent(
        "Prune Shards By Page",
        driver.explain(context, parameters.appendBigint(rowCount + 1)),
        bounded.explain(
            context, parameters.appendValues(boundFormats, new byte[boundFormats.length][])));
  }

  private CompletableFuture<Result> fillPage(
      QueryContext context,
      Parameters parameters,
      long limit,
      long prefixLength,
      Runnable onShortPage) {
    ShardGateway gateway = context.getGateway();
    gateway.supersedeReads();
    if (prefixLength > MAX_PREFIX_LENGTH) {
      return unbounded.execute(context, parameters);
    }
    return driver
        .execute(
            SubstatementContext.createContext(context, gateway),
            parameters.appendBigint(prefixLength + 1).withResultFormats(Parameters.BINARY_FORMAT))
        .thenCompose(result -> Results.collectRows(result, maxBytes))
        .thenCompose(
            result -> {
              gateway.supersedeReads();
              List<byte[][]> rows = result.rows().decodeRows();
              if (rows.size() <= prefixLength) {
                return unbounded.readBuckets(context, parameters, findShardBuckets(gateway, rows));
              }
              return bounded
                  .readBuckets(
                      context,
                      parameters.appendValues(boundFormats, rows.getLast()),
                      findShardBuckets(gateway, rows.subList(0, rows.size() - 1)))
                  .thenCompose(
                      page ->
                          acceptPage(context, parameters, limit, prefixLength, onShortPage, page));
            });
  }

  private CompletableFuture<Result> acceptPage(
      QueryContext context,
      Parameters parameters,
      long limit,
      long prefixLength,
      Runnable onShortPage,
      Result page) {
    if (page.rows().rowCount() == limit) {
      return completedFuture(page);
    }
    onShortPage.run();
    // Rows that are too wide for one batch are streamed, and so cannot be counted beforehand.
    long nextLength =
        page.continuation() == null ? prefixLength * PREFIX_GROWTH_FACTOR : Long.MAX_VALUE;
    return Results.closeAll(List.of(page))
        .thenCompose(_ -> fillPage(context, parameters, limit, nextLength, onShortPage));
  }

  /**
   * Returns all buckets of the shards that hold {@code rows}, since a transaction on one shard must
   * be seen whole. Without a row, any one shard checks the privileges.
   */
  private BucketSet findShardBuckets(ShardGateway gateway, List<byte[][]> rows) {
    int keyType = node.table().getShardKeyColumn().typeOid();
    int[] buckets =
        rows.stream()
            .mapToInt(row -> router.findBucket(keyType, true, row[row.length - 1]))
            .toArray();
    if (Arrays.stream(buckets).anyMatch(bucket -> bucket == ShardKeys.UNKNOWN)) {
      return BucketSet.ALL;
    }
    BucketSet needed =
        rows.isEmpty()
            ? BucketSet.of(Environment.getRandom().nextInt(Buckets.COUNT))
            : BucketSet.of(buckets);
    return gateway.splitByShard(BucketSet.ALL).stream()
        .filter(needed::intersects)
        .reduce(BucketSet.EMPTY, BucketSet::union);
  }
}
