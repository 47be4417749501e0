package io.kiloshard.proxy.engine;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.transport.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Locks the first rows of a scatter and no others. It reads candidates without locks, and then
 * locks only as many as are missing, because SKIP LOCKED or a concurrent update can drop any of
 * them.
 */
final class LimitedLock {
  /** Enough that a queue with this many other workers seldom needs a second read. */
  private static final int SPARE_CANDIDATE_COUNT = 32;

  private static final int PREFIX_GROWTH_FACTOR = 4;

  /** Ends the attempts at a row that only a volatile condition excludes from its lock. */
  private static final int MAX_MISS_COUNT = 32;

  private final LongFunction<CompletableFuture<RowBatch>> candidateReader;
  private final LongFunction<CompletableFuture<RowBatch>> unvalidatedReader;
  private final Function<RowBatch, CompletableFuture<List<Result>>> rowLocker;
  private final boolean skipsLockedRows;
  private final boolean hasImmutableKeys;

  /** The limit on {@link #precedingCount}. A query without an order can have no gap. */
  private final long maxPrecedingCount;

  private final Set<ByteBuffer> seenCandidates = new HashSet<>();
  private final List<Result> lockedResults = new ArrayList<>();
  private final CompletableFuture<List<Result>> completion = new CompletableFuture<>();

  /** How often each key was missing. A row can take it again. */
  private final Map<ByteBuffer, Integer> missCounts = new HashMap<>();

  /** The buckets of all candidates so far. A row never leaves its bucket. */
  private BucketSet candidateBuckets = BucketSet.EMPTY;

  private RowBatch pendingCandidates = RowBatch.EMPTY;
  private long missingCount;

  /**
   * How many new keys sort before a locked row and before all earlier candidates. They are locked
   * even beyond the limit, or a row that has begun to match could displace one with a new key, and
   * leave a gap in the result.
   */
  private int precedingCount;

  private long prefixLength;
  private boolean mayHaveMoreCandidates = true;

  /**
   * Prepares to lock {@code rowCount} rows.
   *
   * @param candidateReader returns at most the given number of leading candidates
   * @param unvalidatedReader does the same, and is not rejected by the commit that a lock has
   *     waited for
   * @param rowLocker returns the complete results for those candidates that it could lock. Each row
   *     ends with the columns of its candidate
   */
  LimitedLock(
      long rowCount,
      boolean skipsLockedRows,
      boolean hasImmutableKeys,
      boolean isSorted,
      LongFunction<CompletableFuture<RowBatch>> candidateReader,
      LongFunction<CompletableFuture<RowBatch>> unvalidatedReader,
      Function<RowBatch, CompletableFuture<List<Result>>> rowLocker) {
    this.candidateReader = candidateReader;
    this.unvalidatedReader = unvalidatedReader;
    this.rowLocker = rowLocker;
    this.skipsLockedRows = skipsLockedRows;
    this.hasImmutableKeys = hasImmutableKeys;
    maxPrecedingCount = isSorted ? rowCount : 0;
    missingCount = rowCount;
    prefixLength = Math.min(rowCount, Integer.MAX_VALUE) + SPARE_CANDIDATE_COUNT;
  }

  CompletableFuture<List<Result>> lockRows() {
    runNextRound();
    return completion;
  }

  private void runNextRound() {
    boolean needsRead = pendingCandidates.rowCount() == 0;
    if ((missingCount <= 0 && precedingCount == 0) || (needsRead && !mayHaveMoreCandidates)) {
      completion.complete(lockedResults);
      return;
    }
    Futures.callSafely(needsRead ? this::readCandidates : this::lockCandidates)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                runNextRound();
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Void> readCandidates() {
    return candidateReader
        .apply(prefixLength)
        .thenAccept(
            rows -> {
              var unseen = new RowBatchBuilder();
              listCandidates(rows).stream()
                  .filter(seenCandidates::add)
                  .forEach(row -> unseen.appendRow(rows.data(), row.position()));
              pendingCandidates = unseen.build();
              candidateBuckets = candidateBuckets.union(BucketSet.of(listBuckets(rows)));
              mayHaveMoreCandidates = rows.rowCount() == prefixLength;
              prefixLength *= mayHaveMoreCandidates ? PREFIX_GROWTH_FACTOR : 1;
            });
  }

  private CompletableFuture<Void> lockCandidates() {
    int count =
        (int) Math.min(Math.max(missingCount, precedingCount), pendingCandidates.rowCount());
    precedingCount = 0;
    RowBatch candidates = pendingCandidates.sliceRows(0, count);
    pendingCandidates = pendingCandidates.sliceRows(count, pendingCandidates.rowCount());
    return rowLocker
        .apply(candidates)
        .thenCompose(
            results -> {
              int lockedCount = results.stream().mapToInt(result -> result.rows().rowCount()).sum();
              results.stream()
                  .filter(result -> result.rows().rowCount() > 0)
                  .forEach(lockedResults::add);
              missingCount -= lockedCount;
              mayHaveMoreCandidates |= lockedCount < count && skipsLockedRows;
              if (lockedCount == count || skipsLockedRows || hasImmutableKeys) {
                return CompletableFuture.allOf();
              }
              forgetMissingKeys(candidates, results);
              return addChangedKeys();
            });
  }

  /** Lets a later read admit another row that has taken the key of a missing candidate. */
  private void forgetMissingKeys(RowBatch candidates, List<Result> results) {
    int keyCount = candidates.decodeRows().getFirst().length;
    List<byte[][]> keys =
        results.stream()
            .flatMap(result -> result.rows().decodeRows().stream())
            .map(row -> Arrays.copyOfRange(row, row.length - keyCount, row.length))
            .toList();
    Set<ByteBuffer> lockedKeys = Set.copyOf(listCandidates(RowBatch.encodeRows(keys)));
    // An equal key can have other bytes than its candidate, as 1.0 and 1.00 do.
    seenCandidates.addAll(lockedKeys);
    listCandidates(candidates).stream()
        .filter(key -> !lockedKeys.contains(key))
        .filter(key -> missCounts.merge(key, 1, Integer::sum) < MAX_MISS_COUNT)
        .forEach(seenCandidates::remove);
  }

  /**
   * A missing or pending row may still match under a new key. The new rows of the buckets without a
   * candidate were committed after the statement began, so they stay out.
   */
  private CompletableFuture<Void> addChangedKeys() {
    Set<ByteBuffer> pending = Set.copyOf(listCandidates(pendingCandidates));
    long length =
        seenCandidates.size() + Math.min(missingCount, Integer.MAX_VALUE) + SPARE_CANDIDATE_COUNT;
    return unvalidatedReader
        .apply(length)
        .thenAccept(
            rows -> {
              List<ByteBuffer> found = listCandidates(rows);
              int[] foundBuckets = listBuckets(rows);
              seenCandidates.removeAll(pending);
              var kept = new RowBatchBuilder();
              int leadingCount = 0;
              boolean hasPassedPending = false;
              for (int index = 0; index < found.size(); index++) {
                ByteBuffer row = found.get(index);
                if (seenCandidates.contains(row)) {
                  precedingCount = (int) Math.min(leadingCount, maxPrecedingCount);
                } else if ((pending.contains(row)
                        || candidateBuckets.contains(foundBuckets[index])
                            && isInKnownRange(found, index, pending))
                    && seenCandidates.add(row)) {
                  kept.appendRow(rows.data(), row.position());
                  hasPassedPending |= pending.contains(row);
                  leadingCount += hasPassedPending ? 0 : 1;
                }
              }
              pendingCandidates = kept.build();
              mayHaveMoreCandidates |= rows.rowCount() == length;
              prefixLength = Math.max(prefixLength, length);
            });
  }

  /** After the last pending candidate, older rows of other buckets may be unknown too. */
  private boolean isInKnownRange(List<ByteBuffer> found, int index, Set<ByteBuffer> pending) {
    return !mayHaveMoreCandidates
        || found.subList(index, found.size()).stream().anyMatch(pending::contains);
  }

  static int[] listBuckets(RowBatch candidates) {
    return candidates.decodeRows().stream().mapToInt(row -> DataRows.getInt(row[0], 0)).toArray();
  }

  private static List<ByteBuffer> listCandidates(RowBatch rows) {
    var candidates = new ArrayList<ByteBuffer>();
    for (int offset = rows.offset(); candidates.size() < rows.rowCount(); ) {
      int end = rows.getRowEnd(offset);
      candidates.add(ByteBuffer.wrap(rows.data(), offset, end - offset));
      offset = end;
    }
    return candidates;
  }
}
