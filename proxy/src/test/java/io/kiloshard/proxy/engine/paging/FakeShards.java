package io.kiloshard.proxy.engine.paging;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.proxy.routing.ShardResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** In-memory shards that answer the statements derived from a query of one bigint sort key. */
final class FakeShards implements ScatterGateway {

  private static final Pattern LITERAL_LIMIT = Pattern.compile("(?:LIMIT|FIRST) (\\d+)");

  private final List<List<Long>> keysByBucket =
      Stream.<List<Long>>generate(ArrayList::new).limit(Buckets.COUNT).toList();
  private final Map<BucketSet, List<Long>> sortedKeys = new HashMap<>();
  private final Map<Integer, List<Long>> lastReadKeys = new HashMap<>();

  private final int[] owners = new int[Buckets.COUNT];

  int maxBatchRows = Integer.MAX_VALUE;
  Runnable beforeStatement = () -> {};
  boolean declinesPages;
  long sentRowCount;
  int statementCount;
  int openPortalCount;

  FakeShards(int shardCount) {
    Arrays.setAll(owners, bucket -> bucket % shardCount);
  }

  void insertKey(int bucket, long key) {
    keysByBucket.get(bucket).add(key);
    sortedKeys.keySet().removeIf(buckets -> buckets.contains(bucket));
  }

  void deleteKeysBelow(int bucket, long bound) {
    keysByBucket.get(bucket).removeIf(key -> key < bound);
    sortedKeys.clear();
  }

  void moveBucket(int bucket, int shardId) {
    owners[bucket] = shardId;
  }

  List<Long> getSortedKeys(BucketSet buckets) {
    return sortedKeys.computeIfAbsent(
        buckets,
        _ -> buckets.stream().mapToObj(keysByBucket::get).flatMap(List::stream).sorted().toList());
  }

  @Override
  public <T> CompletableFuture<T> runPageFallback(String sql, Supplier<CompletableFuture<T>> read) {
    return read.get();
  }

  @Override
  public boolean hasSingleSnapshot() {
    return false;
  }

  @Override
  public int countShards(BucketSet buckets) {
    return (int) buckets.stream().map(bucket -> owners[bucket]).distinct().count();
  }

  @Override
  public List<BucketSet> splitByShard(BucketSet buckets) {
    return buckets.stream()
        .map(bucket -> owners[bucket])
        .distinct()
        .mapToObj(
            shardId ->
                BucketSet.fromPredicate(
                    bucket -> owners[bucket] == shardId && buckets.contains(bucket)))
        .toList();
  }

  @Override
  public CompletableFuture<Optional<RowBatch>> tryReadAgentPage(
      BucketSet buckets, PageCall call, PageMerge merge) {
    // An agent's reply has no portal.
    if (declinesPages || maxBatchRows < Integer.MAX_VALUE) {
      return completedFuture(Optional.empty());
    }
    return merge
        .mergeRows(
            countShards(buckets),
            (share, rowCount) ->
                scatterCall(
                    share,
                    _ ->
                        new ShardCall(
                            call.query().statement().appendSql(" LIMIT " + rowCount),
                            call.parameters())))
        .thenApply(Optional::of);
  }

  @Override
  public CompletableFuture<List<ShardResult>> scatterCall(
      BucketSet buckets, Function<BucketSet, ShardCall> callFactory) {
    beforeStatement.run();

    var results = new ArrayList<ShardResult>();
    for (BucketSet share : splitByShard(buckets)) {
      statementCount++;
      results.add(
          new ShardResult(
              owners[share.findNext(0)],
              share,
              createResult(selectKeys(share, callFactory.apply(share)))));
    }
    return completedFuture(results);
  }

  /** Returns the keys of every bucket as the last statement that read the bucket saw them. */
  List<Long> getLastReadKeys() {
    return lastReadKeys.values().stream().flatMap(List::stream).sorted().toList();
  }

  private List<Long> selectKeys(BucketSet share, ShardCall call) {
    share.stream()
        .forEach(bucket -> lastReadKeys.put(bucket, List.copyOf(keysByBucket.get(bucket))));
    List<Long> keys = getSortedKeys(share);
    // The offset, the limit and the stride, as far as the statement has them.
    long[] counts = {0, Integer.MAX_VALUE, 1};
    for (int index = 0; index < call.parameters().values().length; index++) {
      counts[index] = DataRows.getLong(call.parameters().values()[index], 0);
    }
    Matcher literalLimit = LITERAL_LIMIT.matcher(call.statement().sql());
    int end =
        (int)
            Math.min(
                keys.size(),
                counts[0]
                    + (literalLimit.find() ? Long.parseLong(literalLimit.group(1)) : counts[1]));
    if (end > 0 && call.statement().sql().endsWith("WITH TIES")) {
      end = keys.lastIndexOf(keys.get(end - 1)) + 1;
    }
    var selected = new ArrayList<Long>();
    for (long index = counts[0] + counts[2] - 1; index < end; index += counts[2]) {
      selected.add(keys.get((int) index));
    }
    return selected;
  }

  private Result createResult(List<Long> keys) {
    int rowCount = Math.min(keys.size(), maxBatchRows);
    sentRowCount += rowCount;
    RowBatch rows =
        RowBatch.encodeRows(
            keys.stream()
                .limit(rowCount)
                .map(key -> ByteBuffer.allocate(Long.BYTES).putLong(key).array())
                .map(key -> new byte[][] {key, key})
                .toList());
    if (rowCount == keys.size()) {
      return Result.ofRows(rows);
    }
    openPortalCount++;
    return new Result(
        rows,
        "",
        new Result.Continuation() {
          @Override
          public CompletableFuture<Result> fetchNext() {
            return close().thenApply(_ -> createResult(keys.subList(rowCount, keys.size())));
          }

          @Override
          public CompletableFuture<Void> close() {
            openPortalCount--;
            return CompletableFuture.allOf();
          }
        });
  }

  @Override
  public ScatterGateway asOneRead() {
    return this;
  }
}
