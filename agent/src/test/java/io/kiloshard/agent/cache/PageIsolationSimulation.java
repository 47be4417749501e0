package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Writes increasing values to a few rows of one partition, and checks that each page which a proxy
 * would accept is atomic, and at least as new as every earlier read. Keys 0 and 3 are written
 * together by two-phase commit, and key 6 in autocommit.
 */
final class PageIsolationSimulation {
  private static final List<Long> PAIRED_KEYS = List.of(0L, 3L);
  private static final long SINGLE_KEY = 6;

  /** A part of the transaction in progress, with the queries that wait for it. */
  private record Fence(int shardId, List<Runnable> waiters) {}

  private final PageSimulation simulation;
  private final List<Fence> fences = new ArrayList<>();
  private final Map<Long, Long> seenValues = new HashMap<>();
  private final Set<Long> keysInFlight = new HashSet<>();
  private long lastValue;
  private boolean isDecided;
  int acceptedPageCount;

  /** Whether key 6 is written by a transaction on one shard instead. */
  boolean hasLocalTransactions;

  /** Whether a part that writes another table reveals each transaction before the others commit. */
  private boolean hasOtherTablePart;

  PageIsolationSimulation(PageSimulation simulation) {
    this.simulation = simulation;
    simulation.queryFence = this::passFences;
    for (long key = 0; key <= SINGLE_KEY; key += PageSimulation.PARTITION_COUNT) {
      simulation.committedRows.put(key, 0L);
      simulation.bucketByKey.put(key, (int) key * 2 / 3 % simulation.moves.getBucketCount());
      seenValues.put(key, 0L);
    }
  }

  /** Makes each transaction write the pages' table on one shard, as a checkout does. */
  void useCheckoutTransactions() {
    hasOtherTablePart = true;
    PAIRED_KEYS.forEach(key -> simulation.bucketByKey.put(key, 0));
  }

  void runRandomStep() {
    simulation.channel.advanceTimeBy(1, TimeUnit.MICROSECONDS);
    switch (simulation.random.nextInt(40)) {
      case 0 -> startTransaction();
      case 1 -> startSingleKeyWrite();
      case 2, 3 -> readSingleKey();
      case 4, 5, 6 -> readPage();
      case 7 -> inquireDecision();
      default -> simulation.runEvent();
    }
  }

  void startTransaction() {
    if (keysInFlight.contains(PAIRED_KEYS.getFirst())
        || !PAIRED_KEYS.stream().allMatch(this::admitsWrite)) {
      return;
    }
    keysInFlight.addAll(PAIRED_KEYS);
    isDecided = false;
    long value = ++lastValue;
    var transaction =
        new ShardRequest.Participation(
            new TransactionId(2, value), Isolation.READ_COMMITTED, true, 1);
    Map<Integer, List<Long>> keysByShard =
        PAIRED_KEYS.stream().collect(Collectors.groupingBy(this::getShardId));
    for (long key : PAIRED_KEYS) {
      startWrite(key, value, transaction, Runnable::run);
    }
    var prepared = new ArrayList<CompletableFuture<Void>>();
    for (int shardId : keysByShard.keySet()) {
      prepared.add(
          simulation
              .awaitEvent()
              .thenCompose(
                  _ -> {
                    fences.add(new Fence(shardId, new ArrayList<>()));
                    return simulation
                        .observers
                        .get(shardId)
                        .markPending(transaction.id(), _ -> keysByShard.size() > 1);
                  }));
    }
    CompletableFuture<Void> decision =
        CompletableFuture.allOf(prepared.toArray(CompletableFuture<?>[]::new))
            .thenCompose(_ -> simulation.awaitEvent())
            .thenRun(
                () -> {
                  if (hasOtherTablePart) {
                    isDecided = true;
                    PAIRED_KEYS.forEach(key -> seenValues.put(key, value));
                    readPage();
                  }
                });
    keysByShard.forEach(
        (shardId, keys) ->
            decision
                .thenCompose(_ -> simulation.awaitEvent())
                .thenCompose(
                    _ -> {
                      // Whoever takes a lock that this part releases must see all parts.
                      isDecided = true;
                      PAIRED_KEYS.forEach(key -> seenValues.put(key, value));
                      keys.forEach(key -> simulation.commitRow(key, value));
                      return simulation.awaitEvent();
                    })
                .thenRun(() -> endPart(transaction.id(), shardId, keys)));
  }

  private void endPart(TransactionId id, int shardId, List<Long> keys) {
    simulation.observers.get(shardId).endTransaction(id, true);
    keys.forEach(key -> simulation.runningWrites.remove(getBuckets(key)));
    Fence fence =
        fences.stream().filter(other -> other.shardId() == shardId).findAny().orElseThrow();
    fences.remove(fence);
    fence.waiters().forEach(Runnable::run);
    if (fences.isEmpty()) {
      PAIRED_KEYS.forEach(keysInFlight::remove);
    }
  }

  private void startSingleKeyWrite() {
    if (!admitsWrite(SINGLE_KEY) || !keysInFlight.add(SINGLE_KEY)) {
      return;
    }
    long value = ++lastValue;
    CommitObserver observer = simulation.observers.get(getShardId(SINGLE_KEY));
    if (hasLocalTransactions) {
      var transaction =
          new ShardRequest.Participation(
              new TransactionId(3, value), Isolation.READ_COMMITTED, true, 1);
      startWrite(SINGLE_KEY, value, transaction, Runnable::run);
      commitSingleKey(
          value,
          observer.beginCommit(transaction.id()),
          () -> observer.endTransaction(transaction.id(), true));
    } else {
      ReplyFence.Commit commit = observer.beginCommit(getBuckets(SINGLE_KEY));
      startWrite(SINGLE_KEY, value, null, reply -> commitSingleKey(value, commit, reply));
    }
  }

  private void commitSingleKey(long value, ReplyFence.Commit commit, Runnable observeEnd) {
    simulation
        .awaitEvent()
        .thenCompose(
            _ -> {
              simulation.commitRow(SINGLE_KEY, value);
              return simulation.awaitEvent();
            })
        .thenCompose(
            _ -> {
              // A paused backend reports its commit long after that is visible.
              if (simulation.random.nextInt(4) == 0) {
                readSingleKey();
                simulation.advanceTime(300);
                readPage();
              }
              return simulation.awaitEvent();
            })
        .thenRun(
            () -> {
              observeEnd.run();
              commit.finish();
              simulation.runningWrites.remove(getBuckets(SINGLE_KEY));
              keysInFlight.remove(SINGLE_KEY);
            });
  }

  private void startWrite(
      long key,
      long value,
      ShardRequest.Participation transaction,
      Consumer<Runnable> replyScheduler) {
    simulation.runningWrites.add(getBuckets(key));
    ShardRequest.Execute request =
        PageMessages.createWrite(
            getShardId(key),
            getBuckets(key),
            PageMessages.createRowScope(value % 5 == 0),
            transaction);
    simulation
        .observers
        .get(request.shardId())
        .observeStatement(
            request,
            _ -> {},
            (observed, sink) ->
                replyScheduler.accept(
                    () ->
                        sink.accept(
                            simulation.createWriteReply(key, value, !observed.equals(request)))));
  }

  private void readSingleKey() {
    long value = simulation.committedRows.get(SINGLE_KEY);
    ShardRequest.Execute request =
        PageMessages.createRequest(
            getShardId(SINGLE_KEY),
            getBuckets(SINGLE_KEY),
            ShardStatement.of(ShardStatement.Access.READ, "get"),
            null);
    simulation
        .observers
        .get(request.shardId())
        .observeStatement(
            request,
            _ -> seenValues.merge(SINGLE_KEY, value, Math::max),
            (_, sink) -> sink.accept(ShardReply.Completed.ofCommand("", 0)));
  }

  void readPage() {
    Map<Long, Long> minValues = Map.copyOf(seenValues);
    long startNanos = simulation.channel.eventLoop().ticker().nanoTime();
    simulation.readPage(
        simulation.createPageRequest(0, PageSimulation.NO_CURSOR, 3),
        reply -> {
          long elapsedNanos = simulation.channel.eventLoop().ticker().nanoTime() - startNanos;
          if (reply instanceof ShardReply.Page page && page.crossShardAgeNanos() > elapsedNanos) {
            simulation.indexedPageCount += page.queriedShardIds().isEmpty() ? 0 : 1;
            checkPage(PageMessages.decodePage(page), minValues);
          }
        });
  }

  private void checkPage(List<List<Long>> rows, Map<Long, Long> minValues) {
    acceptedPageCount++;
    if (!rows.get(0).getFirst().equals(rows.get(1).getFirst())) {
      simulation.violations.add(rows + " has a part of a transaction");
    }
    for (List<Long> row : rows) {
      if (row.getFirst() < minValues.get(row.getLast())) {
        simulation.violations.add(rows + " is older than the earlier reads " + minValues);
      }
      seenValues.merge(row.getLast(), row.getFirst(), Math::max);
    }
  }

  private void passFences(ShardRequest.Execute request, Runnable query) {
    fences.stream()
        .filter(fence -> fence.shardId() == request.shardId())
        .findAny()
        .ifPresentOrElse(fence -> fence.waiters().add(query), query);
  }

  /** Lets the waiting queries run without an undecided transaction. */
  private void inquireDecision() {
    if (!isDecided) {
      for (Fence fence : List.copyOf(fences)) {
        List<Runnable> waiters = List.copyOf(fence.waiters());
        fence.waiters().clear();
        waiters.forEach(Runnable::run);
      }
    }
  }

  private boolean admitsWrite(long key) {
    return simulation.moves.admitsRequest(getShardId(key), getBuckets(key), true);
  }

  private int getShardId(long key) {
    return simulation.moves.getOwner(simulation.bucketByKey.get(key));
  }

  private BucketSet getBuckets(long key) {
    return BucketSet.of(simulation.bucketByKey.get(key));
  }
}
