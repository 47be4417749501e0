package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageMessages.SETTINGS;
import static io.kiloshard.agent.cache.PageMessages.createParameters;
import static io.kiloshard.agent.cache.PageMessages.createRowScope;
import static io.kiloshard.agent.cache.PageMessages.createWrite;
import static io.kiloshard.agent.cache.PageMessages.decodePage;
import static io.kiloshard.agent.cache.PageMessages.encodeLong;
import static io.kiloshard.agent.cache.PageMessages.hashPartition;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs an agent's cache over simulated shards whose commits and replies are delayed at random. A
 * row is a key and a value. The remainder of the key by the partition count is its partition.
 */
class PageSimulation implements PageSource {
  static final TableName TABLE = new TableName("public", "t");
  private static final PageQuery QUERY =
      new PageQuery(
          ShardStatement.of(Access.READ, "page"),
          List.of(new SortKey(1, TypeOids.INT8, false, false)),
          new PageQuery.Prefix(
              ShardStatement.of(Access.READ, "prefix"),
              TABLE,
              new PageQuery.Projection(List.of("value", "key"), List.of("key"), 0, true)),
          null);
  static final int PARTITION_COUNT = 3;
  static final long NO_CURSOR = -1;

  final Random random;
  boolean isDiskBound;
  final EmbeddedChannel channel = new EmbeddedChannel();
  final List<ChangePublisher> publishers;
  final List<ShardPublisher> shardPublishers = new ArrayList<>();

  private final PageService service;
  final List<CommitObserver> observers = new ArrayList<>();
  final List<Runnable> events = new ArrayList<>();
  final TreeMap<Long, Long> committedRows = new TreeMap<>();
  final MoveSimulation moves;
  final Map<Long, Integer> bucketByKey = new HashMap<>();

  /** The buckets of each write whose commit its agent has not observed yet. */
  final List<BucketSet> runningWrites = new ArrayList<>();

  private final List<Long> keysInFlight = new ArrayList<>();
  private final List<Long> writtenKeys = new ArrayList<>();
  final List<String> violations = new ArrayList<>();
  int pendingReadCount;
  int refusedReadCount;

  /** The pages that a proxy would read again. */
  int rejectedPageCount;

  /** A page whose leases have ended during its read is marked, and every proxy discards it. */
  boolean ignoresRejectedPages;

  final Set<Integer> queriedShardIds = new HashSet<>();
  int queryCount;
  int maxQueryLimit;
  long schemaVersion = 1;
  boolean servesReads = true;
  boolean isFeedPaused;

  /** What each query reports for its table. The observer narrows it to the partition. */
  long tableCommitAgeNanos = ShardReply.NO_COMMIT;

  private IndexSimulation index;
  private long lastTimestamp;

  /** The pages whose entries came from the index. */
  int indexedPageCount;

  /** Runs a query once it has passed the fences of its shard. */
  BiConsumer<ShardRequest.Execute, Runnable> queryFence = (_, query) -> query.run();

  /** The buckets that readers ask for. */
  BucketSet listedBuckets = BucketSet.ALL;

  PageSimulation(Random random, int shardCount, int maxCacheBytes, int rowCount) {
    this(random, 1, shardCount, maxCacheBytes, rowCount);
  }

  /** Shard {@code i} belongs to agent {@code i % agentCount}. */
  PageSimulation(Random random, int agentCount, int shardCount, int maxCacheBytes, int rowCount) {
    channel.freezeTime();
    this.random = random;
    moves = new MoveSimulation(this, shardCount);
    service =
        new PageService(channel.eventLoop(), maxCacheBytes, new SimpleMeterRegistry(), "page");
    publishers =
        IntStream.range(0, agentCount)
            .mapToObj(
                index ->
                    new ChangePublisher(
                        channel.eventLoop(),
                        index == 0 ? service.getCache() : new PageCache(channel.eventLoop(), 0),
                        new SimpleMeterRegistry(),
                        witness -> connectToWitness(index, witness),
                        Runnable::run))
            .toList();
    IntStream.range(0, shardCount).forEach(_ -> addShard());
    boolean isSkewed = random.nextInt(4) == 0;
    for (long key = 0; key < rowCount; key++) {
      committedRows.put(key, 0L);
      bucketByKey.put(key, isSkewed && key % 7 > 0 ? 0 : random.nextInt(moves.getBucketCount()));
    }
  }

  /** Only a subscriber names witnesses. */
  CompletableFuture<PublisherConnection> connectToWitness(int agentIndex, LoopAddress witness) {
    throw new UnsupportedOperationException();
  }

  final void addShard() {
    int shardId = shardPublishers.size();
    ChangePublisher publisher = publishers.get(shardId % publishers.size());
    var shard =
        new ShardPublisher(
            publisher,
            shardId,
            0,
            () -> 1,
            () ->
                index != null
                    ? Map.of(TABLE, new IndexBacklog.IndexedTable(true, Set.of()))
                    : Map.of(),
            () -> true);
    publisher.addShard(shard);
    shardPublishers.add(shard);
    observers.add(
        new CommitObserver(
            publisher.localCache,
            shard,
            () -> schemaVersion,
            () -> CompletableFuture.completedFuture(List.of(TABLE))));
    moves.publishOwnership(shardId);
    if (index != null) {
      index.startFeed(shardId);
    }
  }

  /** Creates a global index, whose entries stay on the first shard. */
  void createIndex(PageQuery.Coverage coverage) {
    index = new IndexSimulation(this, coverage);
    moves.addFixedBuckets(
        BucketSet.of(
            IntStream.range(0, PARTITION_COUNT)
                .map(partition -> PartitionHashes.getEntryBucket(hashPartition(partition)))
                .toArray()));
    IntStream.range(0, shardPublishers.size()).forEach(index::startFeed);
  }

  /** A null {@code value} deletes the row. */
  void commitRow(long key, Long value) {
    committedRows.compute(key, (_, _) -> value);
    if (index != null) {
      index.recordCommit(key);
    }
  }

  CompletableFuture<Void> awaitEvent() {
    var event = new CompletableFuture<Void>();
    events.add(() -> event.complete(null));
    return event;
  }

  void readPage(ShardRequest.ReadPage request, Consumer<ShardReply> replySink) {
    service.readPage(this, request, replySink);
  }

  int countPendingWrites() {
    return keysInFlight.size();
  }

  void runRandomStep(int keyCount) {
    switch (random.nextInt(20)) {
      case 0, 2 ->
          startWrite(random.nextInt(keyCount), random.nextInt(4) == 0, random.nextInt(4) == 0);
      case 1 ->
          startRead(
              random.nextInt(PARTITION_COUNT),
              random.nextBoolean() ? NO_CURSOR : random.nextInt(1 << random.nextInt(12)),
              1 + random.nextInt(20));
      default -> runEvent();
    }
  }

  void advanceTime(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }

  void runEvent() {
    if (!events.isEmpty()) {
      events.remove(random.nextInt(events.size())).run();
    }
    channel.runPendingTasks();
  }

  void runAllEvents() {
    channel.runPendingTasks();
    while (!events.isEmpty()) {
      runEvent();
    }
  }

  int countQueriesOfRead(int partition, long cursor) {
    queryCount = 0;
    queriedShardIds.clear();
    startRead(partition, cursor, 20);
    runAllEvents();
    return queryCount;
  }

  /** Writes of one key may overlap, and be acknowledged in another order than they commit. */
  void startWrite(long key, boolean isDelete, boolean inTransaction) {
    int bucket = bucketByKey.computeIfAbsent(key, _ -> random.nextInt(moves.getBucketCount()));
    int shardId = moves.getOwner(bucket);
    if (!moves.admitsRequest(shardId, BucketSet.of(bucket), true)) {
      return;
    }
    keysInFlight.add(key);
    writtenKeys.add(key);
    long value = writtenKeys.size();
    CommitObserver observer = observers.get(shardId);
    BucketSet pair = BucketSet.of(bucket, random.nextInt(moves.getBucketCount()));
    BucketSet buckets =
        value % 7 == 6 && moves.admitsRequest(shardId, pair, true) ? pair : BucketSet.of(bucket);
    runningWrites.add(buckets);
    var transaction =
        new ShardRequest.Participation(
            new TransactionId(0, value), Isolation.READ_COMMITTED, true, 0);
    WriteScope scope =
        switch ((int) value % 20) {
          case 18 -> null;
          case 19 -> new WriteScope(List.of(TABLE), List.of(), false, null);
          default -> createRowScope(isDelete);
        };
    ShardRequest.Execute request =
        createWrite(shardId, buckets, scope, inTransaction ? transaction : null);
    Consumer<ShardReply> acknowledge = _ -> keysInFlight.remove(Long.valueOf(key));
    Runnable endTransaction =
        () -> {
          observer.endTransaction(transaction.id(), true);
          observer
              .delayEndReply(transaction.id(), acknowledge)
              .accept(createReply(List.of(), false));
        };
    observer.observeStatement(
        request,
        inTransaction ? _ -> {} : acknowledge,
        (observed, replySink) -> {
          ShardReply.Completed reply = createWriteReply(key, value, !observed.equals(request));
          if (inTransaction) {
            replySink.accept(reply);
          }
          scheduleCommit(
              buckets,
              key,
              isDelete ? null : value,
              timestamp -> {
                if (!inTransaction) {
                  return () -> replySink.accept(reply.withTimestamp(timestamp));
                }
                // Some transactions end without a last step.
                if (value % 3 > 0) {
                  observer.beginCommit(transaction.id()).finish();
                }
                return endTransaction;
              });
        });
  }

  /** Tests whether the next {@link #startWrite} has one bucket and a scope with its row. */
  boolean returnsRowFromNextWrite() {
    int value = writtenKeys.size() + 1;
    return value % 20 < 18 && value % 7 != 6;
  }

  ShardReply.Completed createWriteReply(long key, long value, boolean isCaptured) {
    return createReply(
        List.of(List.of(key % PARTITION_COUNT, value, key).subList(0, isCaptured ? 3 : 1)), false);
  }

  /** Reports a write that may have changed any row of the shard. */
  void commitUnknownWrite(int shardId) {
    var id = new TransactionId(1, 0);
    observers.get(shardId).inheritTransaction(id, null);
    observers.get(shardId).endTransaction(id, true);
  }

  /** {@code beginCommit} gets the timestamp, and returns the agent's observation of the end. */
  private void scheduleCommit(
      BucketSet buckets, Long key, Long value, LongFunction<Runnable> beginCommit) {
    events.add(
        () -> {
          Runnable observeCommit = beginCommit.apply(++lastTimestamp);
          commitRow(key, value);
          events.add(
              () -> {
                runningWrites.remove(buckets);
                observeCommit.run();
              });
        });
  }

  private Stream<List<Long>> selectRows(
      NavigableMap<Long, Long> rows, BucketSet buckets, long partition, long cursor) {
    return rows.tailMap(cursor, false).entrySet().stream()
        .filter(
            row ->
                row.getKey() % PARTITION_COUNT == partition
                    && buckets.contains(bucketByKey.get(row.getKey())))
        .map(row -> List.of(row.getValue(), row.getKey()));
  }

  ShardRequest.ReadPage createPageRequest(int partition, long cursor, int rowCount) {
    long hash = hashPartition(partition);
    var lookup =
        new PageCall.Lookup(
            createParameters(partition, NO_CURSOR),
            hash,
            encodeLong(partition),
            cursor == NO_CURSOR ? new byte[0][] : new byte[][] {encodeLong(cursor)},
            false);
    return new ShardRequest.ReadPage(
        moves.createRoutedGroup(listedBuckets),
        index == null
            ? new PageCall(QUERY, createParameters(partition, cursor), lookup, null)
            : new PageCall(
                new PageQuery(
                    QUERY.statement(),
                    QUERY.sortKeys(),
                    QUERY.prefix(),
                    new PageQuery.Index(ShardStatement.of(Access.READ, "entries"), index.coverage)),
                createParameters(partition, cursor),
                random.nextBoolean() ? lookup : null,
                new PageCall.IndexLookup(hash, 0)),
        rowCount,
        SETTINGS,
        1,
        0,
        0,
        new long[observers.size()]);
  }

  /** Apart from the keys that are written meanwhile, the page must equal the committed rows. */
  void startRead(int partition, long cursor, int rowCount) {
    ShardRequest.ReadPage request = createPageRequest(partition, cursor, rowCount);
    var unstableKeys = new HashSet<>(keysInFlight);
    int firstWriteIndex = writtenKeys.size();
    pendingReadCount++;
    long startNanos = channel.eventLoop().ticker().nanoTime();
    readPage(
        request,
        reply -> {
          pendingReadCount--;
          BucketSet buckets = request.group().getBuckets();
          if (!(reply instanceof ShardReply.Page wholePage)) {
            refusedReadCount++;
            return;
          }
          rejectedPageCount += wholePage.crossShardAgeNanos() == 0 ? 1 : 0;
          if (ignoresRejectedPages && wholePage.crossShardAgeNanos() == 0) {
            return;
          }
          if (!wholePage.queriedShardIds().isEmpty()) {
            // A proxy rejects a page during which lags may have gone unobserved.
            if (wholePage.crossShardAgeNanos()
                <= channel.eventLoop().ticker().nanoTime() - startNanos) {
              return;
            }
            indexedPageCount++;
          }
          unstableKeys.addAll(writtenKeys.subList(firstWriteIndex, writtenKeys.size()));
          List<List<Long>> page = decodePage(wholePage);
          var expected = new TreeMap<>(committedRows);
          expected.keySet().removeAll(unstableKeys);
          page.stream()
              .filter(row -> unstableKeys.contains(row.getLast()))
              .forEach(row -> expected.put(row.getLast(), row.getFirst()));
          List<List<Long>> expectedPage =
              selectRows(expected, buckets, partition, cursor).limit(rowCount).toList();
          if (!page.equals(expectedPage)) {
            violations.add(page + " instead of " + expectedPage);
          }
        });
  }

  @Override
  public boolean canServeReads(
      int shardId, BucketSet buckets, long catalogVersion, long commitCounter) {
    return servesReads && moves.admitsRequest(shardId, buckets, false);
  }

  @Override
  public boolean isDiskBound() {
    return isDiskBound;
  }

  @Override
  public void expediteBatches(int shardId) {}

  @Override
  public void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink) {
    queryCount++;
    queriedShardIds.add(request.shardId());
    observers
        .get(request.shardId())
        .observeStatement(
            (ShardRequest.Execute) request,
            replySink,
            (query, sink) -> queryFence.accept(query, () -> runQuery(query, sink)));
  }

  private void runQuery(ShardRequest.Execute request, Consumer<ShardReply> replySink) {
    ShardCall call = request.call();
    BucketSet buckets = request.buckets();
    if (!moves.admitsRequest(request.shardId(), buckets, false)) {
      replySink.accept(new ShardReply.NotExecuted(ShardReply.Reason.NOT_OWNER));
      return;
    }
    long partition = DataRows.getLong(call.parameters().values()[0], 0);
    long cursor = DataRows.getLong(call.parameters().values()[1], 0);
    int limit = Integer.parseInt(call.statement().sql().replaceAll("\\D", ""));
    maxQueryLimit = Math.max(maxQueryLimit, limit);
    boolean readsEntries = call.statement().sql().startsWith("entries");
    Supplier<List<List<Long>>> query =
        () ->
            (readsEntries
                    ? selectRows(index.readEntries(), BucketSet.ALL, partition, cursor)
                    : selectRows(committedRows, buckets, partition, cursor))
                .limit(limit)
                .toList();
    List<List<Long>> rowsAtAdmission = query.get();
    events.add(
        () -> {
          // A source does not see the writes of its target.
          List<List<Long>> rows =
              moves.admitsRequest(request.shardId(), buckets, false)
                  ? query.get()
                  : rowsAtAdmission;
          events.add(
              () ->
                  replySink.accept(
                      createReply(rows, readsEntries || call.statement().sql().startsWith("prefix"))
                          .withCommitAge(tableCommitAgeNanos)));
        });
  }

  private byte[][] encodeRow(List<Long> row, boolean hasBucketColumn) {
    var values = new ArrayList<>(row.stream().map(PageMessages::encodeLong).toList());
    if (hasBucketColumn) {
      values.add(ByteBuffer.allocate(Integer.BYTES).putInt(bucketByKey.get(row.getLast())).array());
    }
    return values.toArray(byte[][]::new);
  }

  private ShardReply.Completed createReply(List<List<Long>> rows, boolean hasBucketColumn) {
    return new ShardReply.Completed(
        RowBatch.encodeRows(rows.stream().map(row -> encodeRow(row, hasBucketColumn)).toList()),
        "",
        0,
        List.of(),
        0);
  }
}
