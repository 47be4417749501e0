package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Locks the first rows of a scatter and no others. It reads candidates without locks, and then
 * locks only as many as are missing, because SKIP LOCKED or a concurrent update can drop any of
 * them.
 *
 * <p>A missing candidate may still match under a new key. If that cannot be decided, the result is
 * that of a later snapshot, as for a statement that began after the wait. The same holds if a new
 * row may have taken the key of a later candidate.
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
  private final Function<RowBatch, CompletableFuture<Boolean>> ownLockTest;
  private final Function<RowBatch, CompletableFuture<Boolean>> commitTest;
  private final Runnable repetitionRequester;
  private final long rowCount;
  private final boolean skipsLockedRows;
  private final boolean hasImmutableKeys;

  private final boolean isSorted;
  private final Set<ByteBuffer> seenCandidates = new HashSet<>();
  private final Set<ByteBuffer> lockedKeys = new HashSet<>();

  /** The index of each candidate in the snapshot that the result must agree with. */
  private final Map<ByteBuffer, Integer> candidateIndexes = new HashMap<>();

  /** Set while an OFFSET may skip other rows than in the candidates' order. */
  private boolean needsOrderCheck;

  private int keyCount;
  private final List<Result> lockedResults = new ArrayList<>();
  private final CompletableFuture<List<Result>> completion = new CompletableFuture<>();

  /** How often each key was missing. A row can take it again. */
  private final Map<ByteBuffer, Integer> missCounts = new HashMap<>();

  /** The keys that were locked after a wait, and so perhaps in rows that their read did not see. */
  private final Set<ByteBuffer> lateKeys = new HashSet<>();

  /** The new keys of candidates that a wait has locked. */
  private final Set<ByteBuffer> followedKeys = new HashSet<>();

  private boolean hasLockedSinceRead;
  private RowBatch pendingCandidates = RowBatch.EMPTY;
  private long missingCount;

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
   * @param ownLockTest tests whether the transaction is known to have locked all the given rows
   * @param commitTest tests whether a commit can have changed one of the given rows
   * @param repetitionRequester throws if the statement will run again
   */
  LimitedLock(
      long rowCount,
      boolean skipsLockedRows,
      boolean hasImmutableKeys,
      boolean isSorted,
      boolean hasOffset,
      LongFunction<CompletableFuture<RowBatch>> candidateReader,
      LongFunction<CompletableFuture<RowBatch>> unvalidatedReader,
      Function<RowBatch, CompletableFuture<List<Result>>> rowLocker,
      Function<RowBatch, CompletableFuture<Boolean>> ownLockTest,
      Function<RowBatch, CompletableFuture<Boolean>> commitTest,
      Runnable repetitionRequester) {
    this.commitTest = commitTest;
    this.repetitionRequester = repetitionRequester;
    this.rowCount = rowCount;
    this.ownLockTest = ownLockTest;
    this.candidateReader = candidateReader;
    this.unvalidatedReader = unvalidatedReader;
    this.rowLocker = rowLocker;
    this.skipsLockedRows = skipsLockedRows;
    this.hasImmutableKeys = hasImmutableKeys;
    this.isSorted = isSorted;
    needsOrderCheck = hasOffset && isSorted && !hasImmutableKeys && !skipsLockedRows;
    missingCount = rowCount;
    prefixLength = Math.min(rowCount, Integer.MAX_VALUE) + SPARE_CANDIDATE_COUNT;
  }

  CompletableFuture<List<Result>> lockRows() {
    runNextRound();
    return completion;
  }

  private void runNextRound() {
    boolean needsRead = pendingCandidates.rowCount() == 0;
    boolean isComplete = missingCount <= 0 || (needsRead && !mayHaveMoreCandidates);
    if (isComplete && !needsOrderCheck && lateKeys.isEmpty()) {
      completion.complete(sortResults());
      return;
    }
    Futures.callSafely(
            () -> {
              if (isComplete) {
                return needsOrderCheck ? checkOrder() : checkLateKeys();
              }
              return needsRead ? readCandidates() : lockCandidates();
            })
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                runNextRound();
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  /**
   * As in PostgreSQL, a row whose sort key changes during the wait keeps its position. A key that
   * can change does not identify a position, so those results stay separate, and are merged by
   * their current sort keys.
   */
  private List<Result> sortResults() {
    if (!hasImmutableKeys || candidateIndexes.isEmpty() || lockedResults.isEmpty()) {
      return splitResults();
    }
    var rows = new TreeMap<Integer, List<ByteBuffer>>();
    for (Result result : lockedResults) {
      List<ByteBuffer> keys = listKeys(result);
      List<ByteBuffer> wholeRows = listCandidates(result.rows());
      for (int rowIndex = 0; rowIndex < keys.size(); rowIndex++) {
        Integer index = candidateIndexes.get(keys.get(rowIndex));
        if (index == null) {
          return splitResults();
        }
        rows.computeIfAbsent(index, _ -> new ArrayList<>(1)).add(wholeRows.get(rowIndex));
      }
    }
    return List.of(
        Result.ofRows(encodeCandidates(rows.values().stream().flatMap(List::stream).toList())));
  }

  /** The merge needs sorted inputs, but a shard sorts its rows before it waits for their locks. */
  private List<Result> splitResults() {
    return !isSorted
        ? lockedResults
        : lockedResults.stream()
            .flatMap(result -> listCandidates(result.rows()).stream())
            .map(
                row ->
                    Result.ofRows(
                        new RowBatch(
                            row.array(), row.arrayOffset() + row.position(), row.remaining(), 1)))
            .toList();
  }

  /** Continues with a later snapshot if the locked rows are no longer in their first order. */
  private CompletableFuture<Void> checkOrder() {
    needsOrderCheck = false;
    if (lockedKeys.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return unvalidatedReader
        .apply(prefixLength)
        .thenCompose(
            rows -> {
              List<Integer> indexes =
                  listCandidates(rows).stream()
                      .filter(lockedKeys::contains)
                      .map(key -> candidateIndexes.getOrDefault(key, -1))
                      .toList();
              if (indexes.size() == lockedKeys.size()
                  && !indexes.contains(-1)
                  && indexes.equals(indexes.stream().sorted().toList())) {
                return CompletableFuture.allOf();
              }
              listCandidates(pendingCandidates).forEach(seenCandidates::remove);
              return readCandidates();
            });
  }

  /**
   * A row that was deleted and inserted again is no part of the first snapshot. If the result may
   * have one, it must be that of the current snapshot.
   */
  private CompletableFuture<Void> checkLateKeys() {
    RowBatch candidates = encodeCandidates(List.copyOf(lateKeys));
    lateKeys.clear();
    if (!isSorted && missingCount <= 0) {
      return CompletableFuture.allOf();
    }
    return commitTest
        .apply(candidates)
        .thenCompose(
            hasCommit ->
                hasCommit
                    ? unvalidatedReader
                        .apply(Math.min(rowCount, lockedKeys.size() + 1))
                        .thenAccept(this::requireLeadingRows)
                    : CompletableFuture.allOf());
  }

  private void requireLeadingRows(RowBatch rows) {
    List<ByteBuffer> keys = listCandidates(rows);
    List<Integer> indexes =
        keys.stream().map(key -> candidateIndexes.getOrDefault(key, -1)).toList();
    if (!lockedKeys.containsAll(keys)
        || hasImmutableKeys && !indexes.equals(indexes.stream().sorted().toList())) {
      repetitionRequester.run();
    }
  }

  /** Returns the candidate of each locked row. */
  private List<ByteBuffer> listKeys(Result result) {
    return listCandidates(
        RowBatch.encodeRows(
            result.rows().decodeRows().stream()
                .map(row -> Arrays.copyOfRange(row, row.length - keyCount, row.length))
                .toList()));
  }

  private CompletableFuture<Void> readCandidates() {
    return candidateReader.apply(prefixLength).thenAccept(this::adoptCandidates);
  }

  private void adoptCandidates(RowBatch rows) {
    lateKeys.clear();
    hasLockedSinceRead = false;
    List<ByteBuffer> found = listCandidates(rows);
    pendingCandidates = encodeCandidates(found.stream().filter(seenCandidates::add).toList());
    mayHaveMoreCandidates = rows.rowCount() == prefixLength;
    prefixLength *= mayHaveMoreCandidates ? PREFIX_GROWTH_FACTOR : 1;
    if (isSorted && !skipsLockedRows) {
      candidateIndexes.clear();
      lockedKeys.forEach(key -> candidateIndexes.put(key, Integer.MAX_VALUE));
      IntStream.range(0, found.size())
          .forEach(index -> candidateIndexes.put(found.get(index), index));
      // New rows can displace locked ones, which the merge then leaves out.
      missingCount = rowCount - found.stream().limit(rowCount).filter(lockedKeys::contains).count();
    }
  }

  private CompletableFuture<Void> lockCandidates() {
    int count = (int) Math.min(missingCount, pendingCandidates.rowCount());
    RowBatch candidates = pendingCandidates.sliceRows(0, count);
    pendingCandidates = pendingCandidates.sliceRows(count, pendingCandidates.rowCount());
    keyCount = candidates.sliceRows(0, 1).decodeRows().getFirst().length;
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
              if (missingCount <= 0 && !needsOrderCheck && !hasLockedSinceRead || skipsLockedRows) {
                return CompletableFuture.allOf();
              }
              if (hasLockedSinceRead) {
                results.forEach(result -> lateKeys.addAll(listKeys(result)));
                lateKeys.removeAll(followedKeys);
              }
              hasLockedSinceRead = true;
              List<ByteBuffer> missingKeys = recordLockedKeys(candidates, results);
              return lockedCount >= count || hasImmutableKeys
                  ? CompletableFuture.allOf()
                  : followChangedKeys(missingKeys);
            });
  }

  /** Returns the missing candidates, and lets a later read admit rows that have their keys. */
  private List<ByteBuffer> recordLockedKeys(RowBatch candidates, List<Result> results) {
    results.forEach(result -> lockedKeys.addAll(listKeys(result)));
    // An equal key can have other bytes than its candidate, as 1.0 and 1.00 do.
    seenCandidates.addAll(lockedKeys);
    List<ByteBuffer> missingKeys =
        listCandidates(candidates).stream().filter(key -> !lockedKeys.contains(key)).toList();
    missingKeys.stream()
        .filter(key -> missCounts.merge(key, 1, Integer::sum) < MAX_MISS_COUNT)
        .forEach(seenCandidates::remove);
    return missingKeys;
  }

  /** Lists the current keys, to find out whether a missing or pending row can have a new one. */
  private CompletableFuture<Void> followChangedKeys(List<ByteBuffer> missingKeys) {
    long length =
        seenCandidates.size() + Math.min(missingCount, Integer.MAX_VALUE) + SPARE_CANDIDATE_COUNT;
    return unvalidatedReader
        .apply(length)
        .thenCompose(
            rows -> {
              List<ByteBuffer> found = listCandidates(rows);
              List<ByteBuffer> pending = listCandidates(pendingCandidates);
              List<ByteBuffer> kept = pending.stream().filter(Set.copyOf(found)::contains).toList();
              List<ByteBuffer> newKeys = findNewKeys(found, missingKeys, pending, kept);
              // Rows that exchange their keys also change the order.
              boolean hasNewOrder =
                  isSorted
                      && !kept.equals(found.stream().filter(Set.copyOf(kept)::contains).toList());
              // PostgreSQL has locked the newest version of each row that it has waited for.
              CompletableFuture<Boolean> areSameRows =
                  hasNewOrder || newKeys.size() > missingKeys.size()
                      ? completedFuture(false)
                      : newKeys.isEmpty()
                          ? completedFuture(true)
                          : ownLockTest.apply(encodeCandidates(newKeys));
              prefixLength = Math.max(prefixLength, length);
              return areSameRows.thenCompose(
                  keepsSnapshot -> {
                    pending.forEach(seenCandidates::remove);
                    if (!keepsSnapshot) {
                      // Only a read whose candidates have all been tried needs a longer prefix.
                      prefixLength = length;
                      return readCandidates();
                    }
                    followedKeys.addAll(newKeys);
                    List<ByteBuffer> next = Stream.concat(newKeys.stream(), kept.stream()).toList();
                    seenCandidates.addAll(next);
                    pendingCandidates = encodeCandidates(next);
                    mayHaveMoreCandidates |= rows.rowCount() == length;
                    return CompletableFuture.allOf();
                  });
            });
  }

  /**
   * Returns the unknown keys in the buckets that have lost a candidate. A row never leaves its
   * bucket, so any other one has begun to match after the snapshot.
   */
  private List<ByteBuffer> findNewKeys(
      List<ByteBuffer> found,
      List<ByteBuffer> missingKeys,
      List<ByteBuffer> pending,
      List<ByteBuffer> kept) {
    Set<ByteBuffer> keptKeys = Set.copyOf(kept);
    Set<Integer> buckets =
        Stream.concat(missingKeys.stream(), pending.stream().filter(key -> !keptKeys.contains(key)))
            .map(LimitedLock::getBucket)
            .collect(toSet());
    // After the last pending candidate, older rows may be unknown too.
    int knownCount =
        !mayHaveMoreCandidates
            ? found.size()
            : IntStream.range(0, found.size())
                .filter(index -> keptKeys.contains(found.get(index)))
                .max()
                .orElse(0);
    return found.subList(0, knownCount).stream()
        .filter(key -> !seenCandidates.contains(key) && buckets.contains(getBucket(key)))
        .toList();
  }

  private static int getBucket(ByteBuffer candidate) {
    return listBuckets(encodeCandidates(List.of(candidate)))[0];
  }

  private static RowBatch encodeCandidates(List<ByteBuffer> candidates) {
    var rows = new RowBatchBuilder();
    candidates.forEach(row -> rows.appendRow(row.array(), row.arrayOffset() + row.position()));
    return rows.build();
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
