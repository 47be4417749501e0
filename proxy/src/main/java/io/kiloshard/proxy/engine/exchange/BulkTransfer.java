package io.kiloshard.proxy.engine.exchange;

import static io.kiloshard.core.shard.ExchangeCall.PARTITION_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ExchangeCall.Task;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Fills a sharded table with rows that are computed from another one's. All shards scan at once
 * into an exchange, and then each stores its own rows, so none passes through the proxy. Outside a
 * transaction, each storing statement commits by itself. Confined to the session's event loop. See
 * journal/bulk-load.md.
 */
public final class BulkTransfer {
  /** A row's position is below 2 to this power. */
  public static final int POSITION_BITS = 24;

  /** An index can be far smaller than the rows, as it stores a repeated key only once. */
  private static final String SIZE_QUERY =
      "SELECT greatest(%s, %s / 3)"
          .formatted(
              formatRelationSize("pg_catalog.to_regclass($1)"),
              formatRelationSize("$2::pg_catalog.text::pg_catalog.regclass"));

  /** Up to this estimate on every shard, an exchange costs more than it saves. */
  private static final long MAX_SMALL_BYTES = 16 << 10;

  /** A shard gets at least 4 partitions, and this many rounds then use all positions. */
  private static final int MAX_ROUND_COUNT = 1 << 12;

  private static final int MAX_SLICE_COUNT = 256;

  /** Sorts a task's rows in memory. */
  private static final Map<String, String> SETTINGS = Map.of("work_mem", "64MB", "jit", "off");

  /**
   * What to transfer.
   *
   * @param localIndex an index of {@code source} that is about as large as the transferred rows
   * @param columns the first columns of {@code target}
   * @param query selects {@code columns} from {@code source} as {@code t}, and ends with a WHERE
   *     clause. Rows with a NULL shard key are skipped
   * @param position an expression on such a row {@code e}, with evenly spread values. A shard
   *     stores rows with equal positions together, and lower positions first
   * @param storeFormatter returns the statement that stores the rows of a given FROM item {@code e}
   */
  public record Definition(
      Table source,
      TableName localIndex,
      Table target,
      List<ResultColumn> columns,
      String query,
      String position,
      UnaryOperator<String> storeFormatter) {}

  private final ShardGateway gateway;
  private final Definition definition;
  private final Consumer<RowBatch> resultConsumer;
  private final ExchangeLimits limits;
  private final List<BucketSet> shares;
  private final int partitionsPerShare;

  /** Once set, the other shards stop at their next step. */
  private CompletableFuture<Void> failure = CompletableFuture.allOf();

  /** {@code resultConsumer} gets the rows that the storing statements return. */
  public BulkTransfer(
      ShardGateway gateway, Definition definition, Consumer<RowBatch> resultConsumer) {
    this.gateway = gateway.withSettings(SETTINGS).withoutValidation();
    this.definition = definition;
    this.resultConsumer = resultConsumer;
    limits = gateway.getExchangeLimits();
    shares = gateway.splitByShard(BucketSet.ALL);
    partitionsPerShare = PARTITION_COUNT / shares.size();
  }

  /**
   * Returns false, and does nothing, if there are few rows or the agents lack the space. Each round
   * scans the source for one range of positions, and has a snapshot of its own on each shard.
   */
  public CompletableFuture<Boolean> tryTransferRows() {
    ShardCall sizeQuery =
        ShardCall.ofText(
                Access.READ,
                SIZE_QUERY,
                definition.localIndex.toSql(),
                definition.source.name().toSql())
            .withEffects(new Effects(List.of(definition.source.name()), List.of(), Set.of()));
    return gateway
        .scatterCall(BucketSet.ALL, _ -> sizeQuery)
        .thenCompose(
            replies -> {
              var sizes = replies.stream().mapToLong(BulkTransfer::decodeSize).summaryStatistics();
              long roundCount = Math.ceilDiv(sizes.getSum(), computeRoundBytes());
              if (sizes.getMax() <= MAX_SMALL_BYTES || roundCount > MAX_ROUND_COUNT) {
                return CompletableFuture.completedFuture(false);
              }
              return Futures.runSequentially(
                      IntStream.range(0, (int) roundCount).boxed().toList(),
                      roundIndex -> runRound(roundIndex, roundCount))
                  .thenApply(_ -> true);
            });
  }

  /**
   * Returns an expression for the bytes of the table or index {@code relation} and its partitions.
   */
  public static String formatRelationSize(String relation) {
    return "coalesce((SELECT pg_catalog.sum(pg_catalog.pg_relation_size(relid))::pg_catalog.int8 FROM pg_catalog.pg_partition_tree(%1$s)), pg_catalog.pg_relation_size(%1$s))"
        .formatted(relation);
  }

  private static long decodeSize(ShardResult reply) {
    return Long.parseLong(new String(reply.result().rows().decodeRows().getFirst()[0], UTF_8));
  }

  /** The rows can take three times their estimate, and queries need some too. */
  private long computeRoundBytes() {
    return Math.clamp(
        limits.spillBytes() / 4 * gateway.countAgents(),
        1,
        (long) PARTITION_COUNT * (limits.memoryBytes() / 8));
  }

  private CompletableFuture<?> runRound(int roundIndex, long roundCount) {
    var output = new StageOutput();
    ShardCall scan = createScan(output, roundIndex, roundCount);
    return gateway
        .scatterCall(BucketSet.ALL, _ -> scan)
        .thenCompose(
            portals ->
                Futures.mapConcurrently(
                    portals, portal -> recordFailure(readSizes(portal, output))))
        .thenCompose(_ -> failure)
        .thenCompose(
            _ ->
                Futures.mapConcurrently(
                    IntStream.range(0, shares.size()).boxed().toList(),
                    shareIndex -> recordFailure(storeShare(output, shareIndex))))
        .thenCompose(_ -> failure)
        .whenComplete((_, _) -> output.releaseRows(gateway));
  }

  private CompletableFuture<Boolean> recordFailure(CompletableFuture<?> step) {
    return step.handle(
        (_, cause) -> {
          if (cause != null && !failure.isCompletedExceptionally()) {
            failure = CompletableFuture.failedFuture(cause);
          }
          return cause == null;
        });
  }

  private CompletableFuture<String> readSizes(ShardResult portal, StageOutput output) {
    output.addShard(portal.shardId());
    return Results.consumeBatches(
        portal.result(),
        sizes -> {
          output.addSizes(portal.shardId(), sizes);
          return failure;
        });
  }

  /** Each share of the buckets has consecutive partitions, which divide the round's positions. */
  private ShardCall createScan(StageOutput output, int roundIndex, long roundCount) {
    int[] firstPartitions = new int[Buckets.COUNT];
    for (int shareIndex = 0; shareIndex < shares.size(); shareIndex++) {
      for (int bucket : shares.get(shareIndex).toArray()) {
        firstPartitions[bucket] = shareIndex * partitionsPerShare;
      }
    }
    String range =
        "((%s)::pg_catalog.int8 * %s >> %s)"
            .formatted(definition.position, roundCount * partitionsPerShare, POSITION_BITS);
    String prefix =
        "SELECT e.*, (('{%s}'::pg_catalog.int4[])[%s + 1] + %s %% %s)::pg_catalog.int4 FROM (%s"
            .formatted(
                Arrays.stream(firstPartitions).mapToObj(Integer::toString).collect(joining(",")),
                definition.target.formatBucketExpression("e"),
                range,
                partitionsPerShare,
                definition.query);
    String suffix =
        " OFFSET 0) e WHERE "
            + (roundCount == 1
                ? "e.%s IS NOT NULL".formatted(definition.target.shardKey())
                : "%s / %s = %s AND e.%s IS NOT NULL"
                    .formatted(
                        range, partitionsPerShare, roundIndex, definition.target.shardKey()));
    int columnCount = definition.columns.size();
    return new ShardCall(
            new ShardStatement(
                    prefix + suffix,
                    prefix + " AND " + definition.source.formatBucketFilter("t", 1) + suffix,
                    new int[0],
                    Access.READ)
                .withEffects(
                    new Effects(
                        List.of(definition.source.name()), List.of(), Effects.UNKNOWN.flags())),
            Parameters.EMPTY
                .withResultFormats(ResultColumn.listFormats(definition.columns))
                .withBinaryColumns(columnCount, columnCount + 1))
        .withFetchSize(0)
        .withExchange(new Task(List.of(), output.exchangeId, Task.BY_LAST_COLUMN));
  }

  private CompletableFuture<Void> storeShare(StageOutput output, int shareIndex) {
    int start = shareIndex * partitionsPerShare;
    List<PartitionRange> ranges =
        new PartitionRange(start, start + partitionsPerShare)
            .divideRange(List.of(output.sizes), limits.getTaskBytes()).stream()
                .flatMap(
                    range -> {
                      long byteCount = output.sizes.countBytes(range.start(), range.end());
                      long sliceCount = Math.ceilDiv(byteCount, limits.memoryBytes() / 4);
                      return range.sliceRows(Math.clamp(sliceCount, 0, MAX_SLICE_COUNT));
                    })
                .toList();
    return Futures.runSequentially(
        ranges,
        range -> failure.thenCompose(_ -> storeRange(output, shares.get(shareIndex), range)));
  }

  private CompletableFuture<Result> storeRange(
      StageOutput output, BucketSet share, PartitionRange range) {
    var task =
        new Task(
            List.of(output.createInput(range, limits.getBatchBytes(), 0, definition.columns)),
            0,
            Task.NO_OUTPUT);
    return gateway.runAtomically(
        transaction ->
            transaction
                .withoutValidation()
                .scatterCall(share, part -> createStore(share, part).withExchange(task))
                .thenCompose(
                    replies ->
                        Results.consumeBatches(
                            Results.concatenate(replies.stream().map(ShardResult::result).toList()),
                            rows -> {
                              resultConsumer.accept(rows);
                              return CompletableFuture.allOf();
                            }))
                .thenApply(Result::ofCommand));
  }

  /** After a bucket has moved, each owner of a {@code part} of the share selects its own rows. */
  private ShardCall createStore(BucketSet share, BucketSet part) {
    List<ResultColumn> columns = definition.columns;
    String values =
        IntStream.range(0, columns.size())
            .mapToObj(
                index ->
                    "pg_catalog.unnest($%s)::%s AS %s"
                        .formatted(
                            index + 1, columns.get(index).typeName(), columns.get(index).name()))
            .collect(joining(", "));
    String rows =
        "(SELECT * FROM (SELECT %s) e WHERE %s) e"
            .formatted(
                values,
                part.equals(share) ? "true" : definition.target.formatBucketCondition("e", part));
    List<TableName> tables = List.of(definition.target.name());
    return new ShardCall(
        new ShardStatement(
            definition.storeFormatter.apply(rows),
            null,
            columns.stream().mapToInt(ResultColumn::getArrayType).toArray(),
            Access.WRITE,
            WriteScope.EMPTY,
            new Effects(tables, tables, Set.of())),
        Parameters.ofText(new String[columns.size()]));
  }
}
