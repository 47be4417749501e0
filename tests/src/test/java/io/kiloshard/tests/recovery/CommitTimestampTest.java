package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.tests.harness.LoggedCommits;
import io.kiloshard.tests.harness.LoggedCommits.RowVersion;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Checks the timestamps in the shards' WAL after contended commits of every kind, and the reads at
 * a timestamp against them.
 */
class CommitTimestampTest {
  private static final int CLIENT_COUNT = 8;
  private static final int ROW_COUNT = 24;
  private static final String INCREMENT =
      "UPDATE counters SET version = version + 1, writer = ? WHERE id = ?";

  /**
   * The versions of the rows of {@code table} in {@code buckets}, as a read at {@code timestamp}
   * saw them.
   */
  private record Read(String table, BucketSet buckets, long timestamp, List<List<String>> rows) {}

  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Integer> bucketsById = new HashMap<>();
  private final List<Thread> clients = new ArrayList<>();
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong lastWriter = new AtomicLong();
  private volatile boolean isStopped;
  private TestCluster cluster;
  private LoggedCommits log;
  private TimestampReader reader;

  @AfterEach
  void stopCluster() throws InterruptedException {
    try (var _ = cluster;
        var _ = reader) {
      stopClients();
    }
  }

  @Test
  void ordersCommitsAndReadsAcrossCrashesJoinsAndMoves() throws Exception {
    startCluster(TestCluster.builder().withShards(2).withAgents(2).withProxies(2).start());
    reader = new TimestampReader(cluster);
    checkChosenTimestamps();
    startClients();
    for (String nodeName : List.of("proxy-0", "agent-0", "shard-1", "agent-1")) {
      cluster.killNode(nodeName);
      cluster.waitUntilReady();
      waitForProgress();
    }
    cluster.runCommand("shard", "add", "--no-rebalance");
    log.createSlot("shard-2");
    int bucket = bucketsById.get(1);
    cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-2");
    waitForProgress();
    cluster.runCommand("bucket", "move", Integer.toString(bucket), "--to", "shard-0");
    waitForProgress();
    stopClients();

    for (String nodeName : List.of("shard-0", "shard-1", "shard-2")) {
      log.readSlot(nodeName);
      checkIntegrity(nodeName);
    }
    checkLog();
    checkReads();
  }

  @Test
  void ordersCommitsAcrossFailoverAndMoveWithoutAClock() throws Exception {
    startCluster(TestCluster.builder().withShards(2).withStandbys(1).start());
    cluster.stopNode("id-server-0");
    waitUntil(
        "no node has a clock",
        () ->
            cluster.getStatus().get("clocks").findValues("width_micros").stream()
                .allMatch(JsonNode::isNull));
    startClients();
    stopClients();
    log.readSlot("shard-0");
    cluster.crashNode("shard-0");
    waitUntil(
        "the standby is the primary",
        () -> cluster.getStatus().at("/shards/0/primary").asText().equals("shard-0-standby-0"));
    try (Connection connection = cluster.openConnection()) {
      // A read of all shards could take a cut, which would tell them each other's timestamps.
      waitUntil(
          "the shard serves reads",
          () ->
              Sql.tryExecuteSql(connection, "SELECT FROM counters WHERE id = 1").equals("success"));
      log.createSlot("shard-0-standby-0");
      incrementEachRow(connection);
      // The new primary has continued from its ceiling, far ahead of the target.
      cluster.runCommand("bucket", "move", Integer.toString(bucketsById.get(1)), "--to", "shard-1");
      incrementEachRow(connection);
    }

    log.readSlot("shard-0-standby-0");
    log.readSlot("shard-1");
    checkLog();
  }

  /** These commits use one shard each, and so learn no timestamp from another. */
  private void incrementEachRow(Connection connection) throws SQLException {
    for (int id = 1; id <= ROW_COUNT; id++) {
      executeUpdate(connection, INCREMENT, lastWriter.incrementAndGet(), id);
    }
  }

  private void startCluster(TestCluster started) throws SQLException {
    cluster = started;
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE counters (id int PRIMARY KEY, version bigint, writer bigint) WITH (shard_key = 'id')",
          "INSERT INTO counters SELECT generate_series(1, " + ROW_COUNT + "), 0, 0",
          "CREATE TABLE totals (id int PRIMARY KEY, version bigint NOT NULL) WITH (shard_key = 'id')",
          "ALTER TABLE totals ALTER COLUMN version SET (escrow = true)",
          "INSERT INTO totals VALUES (1, 0), (2, 0)");
      for (int id = 1; id <= ROW_COUNT; id++) {
        bucketsById.put(
            id, (int) Sql.queryLong(connection, "SELECT kiloshard.get_bucket(" + id + ")"));
      }
    }
    log = new LoggedCommits(cluster);
    log.createSlot("shard-0");
    log.createSlot("shard-1");
  }

  /** A read at an earlier timestamp misses a later commit, and is refused after DDL. */
  private void checkChosenTimestamps() throws SQLException {
    BucketSet bucket = BucketSet.of(bucketsById.get(1));
    int shardId = reader.getBuckets(0).containsAll(bucket) ? 0 : 1;
    LongFunction<Optional<List<List<String>>>> readVersion =
        timestamp ->
            reader.readRows(
                shardId,
                bucket,
                "counters",
                "SELECT version FROM counters WHERE id = 1",
                timestamp);
    try (Connection connection = cluster.openConnection()) {
      waitUntil(
          "the shard serves an earlier timestamp",
          () -> {
            long timestamp = reader.readTimestamp();
            String version =
                Sql.queryString(connection, "SELECT version FROM counters WHERE id = 1");
            waitUntil(
                "the timestamp has passed",
                () -> reader.readTimestamp() > timestamp + 2 * ClusterClock.MAX_WIDTH_NANOS);
            executeUpdate(connection, INCREMENT, lastWriter.incrementAndGet(), 1);
            var rows = readVersion.apply(timestamp);
            rows.ifPresent(found -> assertThat(found).containsExactly(List.of(version)));
            return rows.isPresent();
          });
      long timestamp = reader.readTimestamp();
      executeSql(connection, "CREATE INDEX ON counters (version)");
      waitUntil(
          "the shard serves the new schema",
          () -> readVersion.apply(reader.readTimestamp()).isPresent());
      assertThat(readVersion.apply(timestamp)).isEmpty();
    }
  }

  /** Reads one row's bucket or a whole shard, at the present or up to 200 ms earlier. */
  private void runReads(int seed) {
    var random = new Random(seed);
    while (!isStopped) {
      int shardId = random.nextInt(3);
      String table = random.nextInt(4) == 0 ? "totals" : "counters";
      BucketSet buckets = reader.getBuckets(shardId);
      if (random.nextBoolean()) {
        buckets = buckets.intersect(BucketSet.of(bucketsById.get(random.nextInt(ROW_COUNT) + 1)));
      }
      if (!buckets.isEmpty()) {
        long timestamp =
            reader.readTimestamp() - (random.nextBoolean() ? 0 : random.nextLong(200_000_000));
        String sql =
            "SELECT id, version FROM "
                + table
                + (random.nextBoolean() ? "" : " WHERE version >= 0");
        BucketSet readBuckets = buckets;
        reader
            .readRows(shardId, buckets, table, sql, timestamp)
            .ifPresentOrElse(
                rows -> reads.add(new Read(table, readBuckets, timestamp, rows)),
                () -> LockSupport.parkNanos(1_000_000));
      }
    }
  }

  private void runVacuum() {
    for (int round = 0; !isStopped; round++) {
      try (Connection shard = cluster.openShardConnection("shard-" + round % 2)) {
        executeSql(shard, "VACUUM FREEZE counters, totals");
      } catch (SQLException expected) {
        // The shard is down.
      }
      LockSupport.parkNanos(50_000_000);
    }
  }

  private void checkReads() {
    for (String table : List.of("counters", "totals")) {
      for (int id = 1; id <= (table.equals("totals") ? 2 : ROW_COUNT); id++) {
        String idText = Integer.toString(id);
        var versionsByTimestamp = new TreeMap<>(Map.of(0L, 0L));
        listVersions(table, idText)
            .forEach(version -> versionsByTimestamp.put(version.timestamp(), version.version()));
        for (Read read : reads) {
          if (read.table().equals(table) && read.buckets().contains(bucketsById.get(id))) {
            assertThat(
                    read.rows().stream()
                        .filter(row -> row.getFirst().equals(idText))
                        .map(List::getLast))
                .as("row %d in %s", id, read)
                .containsExactly(
                    versionsByTimestamp.floorEntry(read.timestamp()).getValue().toString());
          }
        }
      }
    }
  }

  private void checkIntegrity(String nodeName) throws SQLException {
    try (Connection shard = cluster.openShardConnection(nodeName)) {
      executeSql(shard, "CREATE EXTENSION amcheck SCHEMA public");
      assertThat(Sql.queryRows(shard, "SELECT * FROM verify_heapam('counters')")).isEmpty();
      Sql.queryRows(shard, "SELECT bt_index_check('counters_pkey', heapallindexed => true)");
    }
  }

  private void checkLog() throws SQLException {
    assertThat(log.messageCounts).containsOnlyKeys("commit", "decision", "prepare", "decide");
    try (Connection connection = cluster.openConnection()) {
      for (List<String> row : Sql.queryRows(connection, "SELECT id, version FROM counters")) {
        assertThat(listVersions("counters", row.getFirst()).stream().map(RowVersion::version))
            .as("the logged versions of counter %s", row.getFirst())
            .containsExactlyElementsOf(
                LongStream.rangeClosed(1, Long.parseLong(row.getLast())).boxed().toList());
      }
      for (List<String> row : Sql.queryRows(connection, "SELECT id, version FROM totals")) {
        assertThat(listVersions("totals", row.getFirst()).getLast().version())
            .isEqualTo(Long.parseLong(row.getLast()));
      }
    }
    log.rowVersions.stream()
        .filter(version -> version.writer() != null)
        .collect(groupingBy(RowVersion::writer))
        .values()
        .forEach(
            versions ->
                assertThat(versions.stream().map(RowVersion::timestamp).distinct())
                    .as("the timestamps of %s", versions)
                    .hasSize(1));
  }

  /** Returns the versions of a row in order, and asserts that their timestamps increase. */
  private List<RowVersion> listVersions(String table, String id) {
    List<RowVersion> versions =
        log.rowVersions.stream()
            .filter(
                version -> version.table().equals(table) && version.id() == Integer.parseInt(id))
            .sorted(Comparator.comparingLong(RowVersion::version))
            .toList();
    for (int index = 1; index < versions.size(); index++) {
      RowVersion previous = versions.get(index - 1);
      RowVersion next = versions.get(index);
      if (!next.localId().equals(previous.localId())) {
        assertThat(next.timestamp())
            .as("%s after %s", next, previous)
            .isGreaterThan(previous.timestamp());
      }
    }
    return versions;
  }

  private void startClients() {
    isStopped = false;
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      clients.add(Thread.ofVirtual().start(() -> runClient(clientIndex)));
    }
    if (reader != null) {
      clients.add(Thread.ofVirtual().start(() -> runReads(0)));
      clients.add(Thread.ofVirtual().start(() -> runReads(1)));
      clients.add(Thread.ofVirtual().start(this::runVacuum));
    }
    waitForProgress();
  }

  private void waitForProgress() {
    long expectedCount = commitCount.get() + 400;
    int expectedReadCount = reader == null ? 0 : reads.size() + 100;
    waitUntil("the shards serve reads", () -> reads.size() >= expectedReadCount);
    waitUntil("the clients commit", () -> commitCount.get() >= expectedCount);
  }

  private void stopClients() throws InterruptedException {
    isStopped = true;
    for (Thread client : clients) {
      client.join();
    }
    clients.clear();
  }

  private void runClient(int clientIndex) {
    var random = new Random(clientIndex);
    while (!isStopped) {
      try (Connection connection = cluster.openConnection(clientIndex % cluster.getUrls().size())) {
        while (!isStopped) {
          runTransaction(connection, random);
          commitCount.incrementAndGet();
        }
      } catch (SQLException expected) {
        // The checks use the rows' final versions, so a transaction may have any outcome.
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  /** Rows are locked in ascending order, so that there is no deadlock. */
  private void runTransaction(Connection connection, Random random) throws SQLException {
    long writer = lastWriter.incrementAndGet();
    int firstId = random.nextInt(1, ROW_COUNT);
    int kind = random.nextInt(6);
    connection.setAutoCommit(kind < 2);
    if (kind == 2 || kind == 3) {
      connection.setSavepoint();
    }
    executeUpdate(connection, INCREMENT, writer, firstId);
    if (kind == 3 || kind == 4) {
      executeUpdate(connection, INCREMENT, writer, random.nextInt(firstId, ROW_COUNT) + 1);
    } else if (kind == 5) {
      executeUpdate(
          connection,
          "UPDATE totals SET version = version + 1 WHERE id = ?",
          random.nextInt(2) + 1);
    }
    connection.setAutoCommit(true);
  }
}
