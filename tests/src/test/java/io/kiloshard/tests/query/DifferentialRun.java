package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.query.DifferentialFixture.ConnectionPair;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Compares generated statements with one PostgreSQL while buckets move. */
final class DifferentialRun {
  private static final int MAX_REPORTED_DIFFERENCES = 20;
  private static final int MIN_MOVE_COUNT = 4;
  private static final long SEED = Long.getLong("differential.seed", 1);

  private final TestCluster cluster;
  private final DifferentialFixture fixture;
  private final boolean includesWrites;

  /** A write reaches the two databases at different times, so it excludes all other statements. */
  private final ReadWriteLock dataLock = new ReentrantReadWriteLock();

  DifferentialRun(TestCluster cluster, DifferentialFixture fixture, boolean includesWrites) {
    this.includesWrites = includesWrites;
    this.cluster = cluster;
    this.fixture = fixture;
  }

  /** What the clients of one run have seen. */
  private record Findings(
      List<String> differences,
      AtomicInteger nonEmptyCount,
      AtomicInteger oversizedCount,
      AtomicInteger moveCount) {}

  /** At most {@code maxOversizedCount} statements may get 54000. */
  void compareWhileMoving(int statementCount, int clientCount, int maxOversizedCount)
      throws Exception {
    var findings =
        new Findings(
            Collections.synchronizedList(new ArrayList<>()),
            new AtomicInteger(),
            new AtomicInteger(),
            new AtomicInteger());
    var clients = new ArrayList<Future<?>>();
    try (var executor = Executors.newFixedThreadPool(clientCount)) {
      for (int index = 0; index < clientCount; index++) {
        QueryGenerator generator = fixture.createGenerator(SEED * clientCount + index);
        clients.add(
            executor.submit(
                () -> {
                  compareStatements(generator, statementCount / clientCount, findings);
                  return null;
                }));
      }
      var random = new Random(SEED);
      try {
        while (!clients.stream().allMatch(Future::isDone)) {
          moveOccupiedBucket(random);
          findings.moveCount.incrementAndGet();
        }
      } finally {
        executor.shutdownNow();
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    assertThat(findings.differences).isEmpty();
    assertThat(findings.moveCount).hasValueGreaterThanOrEqualTo(MIN_MOVE_COUNT);
    assertThat(findings.nonEmptyCount).hasValueGreaterThan(statementCount / 2);
    assertThat(findings.oversizedCount).hasValueLessThanOrEqualTo(maxOversizedCount);
    System.out.printf("at least %d statements: %s%n", statementCount, findings);
  }

  private void compareStatements(QueryGenerator generator, int minCount, Findings findings)
      throws SQLException {
    try (ConnectionPair pair = fixture.openConnections()) {
      for (int index = 0;
          (index < minCount || findings.moveCount.get() < MIN_MOVE_COUNT)
              && findings.differences.size() < MAX_REPORTED_DIFFERENCES
              && !Thread.currentThread().isInterrupted();
          index++) {
        String sql = generator.generateStatement();
        Relation table = generator.getWrittenTable();
        if (table != null && !includesWrites) {
          continue;
        }
        boolean bindsLiterals = index % 2 == 0;
        Lock lock = table == null ? dataLock.readLock() : dataLock.writeLock();
        lock.lock();
        try {
          Outcome outcome =
              table == null
                  ? pair.assertSameOutcome(sql, bindsLiterals)
                  : pair.assertSameWrite(sql, bindsLiterals, table);
          findings.nonEmptyCount.addAndGet(outcome.rows().isEmpty() ? 0 : 1);
          findings.oversizedCount.addAndGet(outcome.exceedsSizeLimit() ? 1 : 0);
        } catch (AssertionError difference) {
          findings.differences.add("\n" + difference.getMessage());
        } finally {
          lock.unlock();
        }
      }
    }
  }

  private void moveOccupiedBucket(Random random) {
    int bucket =
        random.nextInt(8) == 0 ? Buckets.HOME_BUCKET : Buckets.hashInteger(random.nextInt(12));
    List<String> targets =
        cluster
            .getStatus()
            .get("shards")
            .valueStream()
            .filter(shard -> !ownsBucket(shard, bucket))
            .map(shard -> shard.get("name").asText())
            .toList();
    String target = Domain.chooseElement(random, targets);
    cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", target);
    assertThat(cluster.getStatus().get("shards"))
        .filteredOn(shard -> ownsBucket(shard, bucket))
        .extracting(shard -> shard.get("name").asText())
        .containsExactly(target);
  }

  private static boolean ownsBucket(JsonNode shard, int bucket) {
    return shard.get("buckets").valueStream().anyMatch(owned -> owned.asInt() == bucket);
  }
}
