package io.kiloshard.agent.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup;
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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Runs the cache over simulated shards whose commits and replies are delayed at random. */
class PageServiceTest {
  private static final TableName TABLE = new TableName("public", "t");
  private static final WriteScope.PartitionColumn COLUMN =
      new WriteScope.PartitionColumn(1, TypeOids.INT8);
  private static final SessionSettings SETTINGS = new SessionSettings("user", Map.of());
  private static final PageQuery QUERY =
      new PageQuery(
          ShardStatement.of(Access.READ, "page"),
          List.of(new SortKey(0, TypeOids.INT8, false, false)),
          new PageQuery.Prefix(ShardStatement.of(Access.READ, "prefix"), TABLE));
  private static final int PARTITION_COUNT = 3;
  private static final long NO_CURSOR = -1;

  @Property(tries = 300, seed = "1")
  void pagesReflectEveryAcknowledgedWrite(@ForAll long seed) {
    var random = new Random(seed);
    var simulation =
        new Simulation(
            random,
            1 + random.nextInt(12),
            random.nextBoolean() ? 3_000 : 1 << 20,
            random.nextInt(1 << random.nextInt(12)));
    for (int step = 0; step < 2_000; step++) {
      switch (random.nextInt(20)) {
        case 0 -> simulation.startWrite(random.nextInt(1_500));
        case 1 ->
            simulation.startRead(
                random.nextInt(PARTITION_COUNT),
                random.nextBoolean() ? NO_CURSOR : random.nextInt(1 << random.nextInt(12)),
                1 + random.nextInt(20));
        default -> simulation.runEvent();
      }
    }
    simulation.runAllEvents();

    assertThat(simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void queriesOnlyTheShardsThatChanged() {
    var simulation = new Simulation(new Random(1), 16, 1 << 20, 3_000);
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isGreaterThanOrEqualTo(16);
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    assertThat(simulation.countQueriesOfRead(0, 19 * PARTITION_COUNT)).isZero();

    simulation.startWrite(0);
    simulation.startWrite(1);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isEqualTo(1);

    simulation.servesReads = false;
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isGreaterThanOrEqualTo(16);
    assertThat(simulation.violations).isEmpty();
  }

  /** A row is one key, whose remainder by the partition count is its partition. */
  private static final class Simulation implements PageSource {
    private final Random random;
    private final ShardGroup group;
    private final PageService service;
    private final List<WriteObserver> observers;
    private final List<Runnable> events = new ArrayList<>();
    private final TreeMap<Long, Integer> shardByCommittedKey = new TreeMap<>();
    private final Set<Long> keysInFlight = new HashSet<>();
    private final List<Long> writtenKeys = new ArrayList<>();
    final List<String> violations = new ArrayList<>();
    int pendingReadCount;
    int queryCount;
    boolean servesReads = true;

    Simulation(Random random, int shardCount, int maxCacheBytes, int rowCount) {
      this.random = random;
      group =
          new ShardGroup(
              IntStream.range(0, shardCount)
                  .mapToObj(id -> new ShardGroup.Assignment(id, BucketSet.of(id)))
                  .toList());
      service = new PageService(maxCacheBytes, new SimpleMeterRegistry());
      observers =
          IntStream.range(0, shardCount)
              .mapToObj(id -> new WriteObserver(service.getCache(), id, () -> 1))
              .toList();
      boolean isSkewed = random.nextInt(4) == 0;
      for (long key = 0; key < rowCount; key++) {
        shardByCommittedKey.put(key, isSkewed && key % 7 > 0 ? 0 : random.nextInt(shardCount));
      }
    }

    void runEvent() {
      if (!events.isEmpty()) {
        events.remove(random.nextInt(events.size())).run();
      }
    }

    void runAllEvents() {
      while (!events.isEmpty()) {
        runEvent();
      }
    }

    int countQueriesOfRead(int partition, long cursor) {
      queryCount = 0;
      startRead(partition, cursor, 20);
      runAllEvents();
      return queryCount;
    }

    /** Deletes the key if it exists, and inserts it otherwise. */
    void startWrite(long key) {
      if (!keysInFlight.add(key)) {
        return;
      }
      writtenKeys.add(key);
      int shardId = shardByCommittedKey.getOrDefault(key, random.nextInt(observers.size()));
      WriteObserver observer = observers.get(shardId);
      var transaction =
          random.nextBoolean()
              ? null
              : new ShardRequest.Participation(
                  new TransactionId(0, key), Isolation.READ_COMMITTED, true, false);
      WriteScope scope =
          key % 10 == 9
              ? null
              : new WriteScope(List.of(TABLE), key % 10 == 8 ? List.of() : List.of(COLUMN), false);
      var call =
          new ShardCall(
              new ShardStatement("write", null, new int[0], Access.WRITE, scope), Parameters.EMPTY);
      var request =
          new ShardRequest.Execute(
              shardId, call, SETTINGS, BucketSet.EMPTY, 1, transaction, 0, 0, 0);
      Runnable reply =
          () ->
              observer
                  .observeStatement(request, _ -> {})
                  .accept(createReply(List.of(key % PARTITION_COUNT)));
      if (transaction != null) {
        reply.run();
      }
      Runnable acknowledge =
          transaction == null ? reply : () -> observer.endTransaction(transaction.id());
      events.add(
          () -> {
            shardByCommittedKey.compute(key, (_, owner) -> owner == null ? shardId : null);
            events.add(
                () -> {
                  acknowledge.run();
                  keysInFlight.remove(key);
                });
          });
    }

    /** Apart from the keys that are written meanwhile, the page must equal the committed rows. */
    void startRead(int partition, long cursor, int rowCount) {
      long hash =
          PartitionHashes.hashValue(COLUMN, TypeOids.INT8, true, encodeLong(partition))
              .orElseThrow();
      var lookup =
          new PageCall.Lookup(
              createParameters(partition, NO_CURSOR),
              hash,
              cursor == NO_CURSOR ? new byte[0][] : new byte[][] {encodeLong(cursor)},
              false);
      var request =
          new ShardRequest.ReadPage(
              group,
              new PageCall(QUERY, createParameters(partition, cursor), lookup),
              rowCount,
              SETTINGS,
              1,
              0,
              0,
              new long[observers.size()]);
      var unstableKeys = new HashSet<>(keysInFlight);
      int firstWriteIndex = writtenKeys.size();
      pendingReadCount++;
      service.readPage(
          this,
          request,
          reply -> {
            unstableKeys.addAll(writtenKeys.subList(firstWriteIndex, writtenKeys.size()));
            List<Long> page =
                ((ShardReply.Page) reply)
                    .rows().decodeRows().stream().map(row -> DataRows.getLong(row[0], 0)).toList();
            var expected = new TreeSet<>(shardByCommittedKey.keySet());
            expected.removeAll(unstableKeys);
            page.stream().filter(unstableKeys::contains).forEach(expected::add);
            List<Long> expectedPage =
                expected.tailSet(cursor, false).stream()
                    .filter(key -> key % PARTITION_COUNT == partition)
                    .limit(rowCount)
                    .toList();
            if (!page.equals(expectedPage)) {
              violations.add(page + " instead of " + expectedPage);
            }
            pendingReadCount--;
          });
    }

    @Override
    public boolean canServeReads(
        int shardId, BucketSet buckets, long catalogVersion, long commitCounter) {
      return servesReads;
    }

    @Override
    public void expediteBatches(int shardId) {}

    @Override
    public void dispatchRequest(ShardRequest request, Consumer<ShardReply> replySink) {
      queryCount++;
      ShardCall call = ((ShardRequest.Execute) request).call();
      long partition = DataRows.getLong(call.parameters().values()[0], 0);
      long cursor = DataRows.getLong(call.parameters().values()[1], 0);
      int limit = Integer.parseInt(call.statement().sql().replaceAll("\\D", ""));
      events.add(
          () -> {
            List<Long> keys =
                shardByCommittedKey.tailMap(cursor, false).entrySet().stream()
                    .filter(
                        row ->
                            row.getValue() == request.shardId()
                                && row.getKey() % PARTITION_COUNT == partition)
                    .map(Map.Entry::getKey)
                    .limit(limit)
                    .toList();
            events.add(() -> replySink.accept(createReply(keys)));
          });
    }
  }

  private static ShardReply createReply(List<Long> values) {
    return new ShardReply.Completed(
        RowBatch.encodeRows(
            values.stream().map(value -> new byte[][] {encodeLong(value)}).toList()),
        "",
        0,
        List.of(),
        0);
  }

  private static Parameters createParameters(long partition, long cursor) {
    return Parameters.EMPTY
        .appendValue(Parameters.BINARY_FORMAT, encodeLong(partition))
        .appendValue(Parameters.BINARY_FORMAT, encodeLong(cursor));
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}
