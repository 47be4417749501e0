package io.kiloshard.proxy.engine.paging;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.sql.plan.CacheablePage;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Reads a page from the one shard that has the partition's entries in a covering index. The agents
 * then confirm that those entries were current throughout. Thread-safe.
 */
final class CoveredPageSearch {
  private static final int BUSY_SLOT_COUNT = 4093;

  /** A partition that is written all the time is better served by the cache. */
  private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CacheablePage.CoveredQuery query;
  private final int partitionTypeOid;
  private final PageStatements tableStatements;
  private final PageStatements entryStatements;
  private final int outputColumnCount;

  /** When the index was last found behind for a partition, or 0. */
  private final AtomicLongArray busyNanos = new AtomicLongArray(BUSY_SLOT_COUNT);

  CoveredPageSearch(
      CacheablePage page,
      PageStatements tableStatements,
      List<SortKey> sortKeys,
      int outputColumnCount) {
    query = Objects.requireNonNull(page.coveredQuery());
    partitionTypeOid = page.partitionColumn().typeOid();
    this.tableStatements = tableStatements;
    entryStatements = new PageStatements(query.statement(), sortKeys, false, "", null);
    this.outputColumnCount = outputColumnCount;
  }

  ScatterPlan.Method describeMethod(RowRange range) {
    return new ScatterPlan.Method(
        "page, covered by global index " + query.indexName(),
        "Shard Query: "
            + entryStatements
                .createRowCall(Parameters.EMPTY, range.offset(), (int) range.limit())
                .statement()
                .sql());
  }

  /** Returns nothing if the page must be read from the table. */
  CompletableFuture<Optional<RowBatch>> findPage(
      ScatterGateway gateway, BucketSet buckets, Parameters parameters, RowRange range) {
    PageCall check = tableStatements.createPartitionCall(parameters);
    if (check == null) {
      return completedFuture(Optional.empty());
    }
    PageCall.Lookup partition = Objects.requireNonNull(check.lookup());
    int slot = Math.floorMod(partition.partitionHash(), BUSY_SLOT_COUNT);
    long lastBusyNanos = busyNanos.get(slot);
    if (lastBusyNanos != 0 && System.nanoTime() - lastBusyNanos < BUSY_NANOS) {
      return completedFuture(Optional.empty());
    }
    int bucket =
        ShardKeys.getBucket(
            partitionTypeOid,
            partitionTypeOid,
            true,
            Objects.requireNonNull(partition.partitionValue()));
    ShardCall call =
        entryStatements.createRowCall(
            query.sql().selectParameters(parameters), range.offset(), (int) range.limit());
    var attempt = new Attempt();
    return gateway
        .tryReadAgentPage(
            buckets,
            check,
            (_, reader) ->
                attempt
                    .readEntries(gateway, bucket, call)
                    .thenCompose(
                        rows -> reader.apply(buckets, PageCall.INDEX_CHECK).thenApply(_ -> rows)))
        .thenApply(
            rows -> {
              if (rows.isEmpty() && attempt.hasRows) {
                busyNanos.set(slot, System.nanoTime());
              }
              return rows.filter(_ -> attempt.hasRows)
                  .map(
                      all ->
                          RowBatchBuilder.keepColumns(
                              all.sliceRows(0, (int) Math.min(range.limit(), all.rowCount())),
                              outputColumnCount));
            });
  }

  private static final class Attempt {
    boolean hasRows;

    /** A missing privilege may concern only the entries, so the query on the table decides. */
    CompletableFuture<RowBatch> readEntries(ScatterGateway gateway, int bucket, ShardCall call) {
      hasRows = false;
      return gateway
          .scatterCall(BucketSet.of(bucket), _ -> call)
          .thenCompose(
              replies -> {
                Result result = replies.getFirst().result();
                hasRows = result.continuation() == null;
                return Results.closeAll(List.of(result)).thenApply(_ -> result.rows());
              })
          .exceptionally(
              failure -> {
                SqlException error = SqlException.from(failure);
                if (!error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE)) {
                  throw error;
                }
                return RowBatch.EMPTY;
              });
    }
  }
}
