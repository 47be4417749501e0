package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.clock.ClockFaults;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.tests.harness.LoggedCommits;
import io.kiloshard.tests.harness.LoggedCommits.RowVersion;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Compares the timestamps in the WAL with the order in which clients learned of the commits. Each
 * process has its own counter. The upper bound of agent-0 is far ahead of the others', so a commit
 * that follows one of shard-0 without a wait gets a lower timestamp.
 */
class ClockTest {
  private static final Duration LEAD = Duration.ofMillis(7);
  private static final List<String> SOURCES = List.of("id-server-0", "id-server-1", "id-server-2");
  private static final int ROUND_COUNT = 150;

  private static TestCluster cluster;
  private static final List<Connection> connections = new ArrayList<>();

  /** By shard index, the ID of a row on that shard. */
  private static final List<Integer> ids = new ArrayList<>();

  private static long lastVersion;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withPreparation(ClockTest::setCounters)
            .start();
    connections.add(cluster.openConnection(0));
    connections.add(cluster.openConnection(1));
    Sql.executeSql(
        connections.getFirst(),
        "CREATE TABLE counters (id int PRIMARY KEY, version bigint, writer bigint) WITH (shard_key = 'id')",
        "CREATE INDEX ON counters (writer, id)",
        "INSERT INTO counters SELECT id, 0, id FROM generate_series(1, 20) AS id");
    cluster
        .queryShards("SELECT min(id) FROM counters")
        .forEach(row -> ids.add(Integer.parseInt(row.getFirst())));
    new LoggedCommits(cluster).createSlot("shard-0");
    new LoggedCommits(cluster).createSlot("shard-1");
  }

  private static void setCounters(ClusterConfig config) {
    Map.of(
            "proxy-0",
            400,
            "proxy-1",
            -400,
            "agent-0",
            500,
            "agent-1",
            -500,
            "id-server-0",
            300,
            "id-server-1",
            -300,
            "id-server-2",
            0)
        .forEach((node, drift) -> ClockFaults.open(config, node).setDriftPpm(drift));
    ClockFaults.open(config, "agent-0").setSampleDelay(LEAD);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void waitForClocks() {
    waitUntil("every node has a clock", () -> countClocks() == 4);
  }

  @Test
  void aCommitAfterAnAcknowledgedOneHasAHigherTimestamp() throws SQLException {
    checkOrder(writeAlternately());
  }

  @Test
  void aCommitAfterOneThatAReadHasShownHasAHigherTimestamp() throws Exception {
    checkOrder(writeAfterReads("SELECT version FROM counters WHERE id = ?"));
  }

  @Test
  void aCommitAfterOneThatAPageHasShownHasAHigherTimestamp() throws Exception {
    checkOrder(
        writeAfterReads("SELECT version FROM counters WHERE writer = ? ORDER BY id LIMIT 5"));
  }

  @Test
  void anAgentWithSlowSamplesKeepsItsClock() throws Exception {
    ClockFaults faults = ClockFaults.open(cluster.getConfig(), "agent-0");
    faults.setSampleDelay(Duration.ofMillis(15));
    try {
      waitUntil(
          "the clock of agent-0 is 15 ms wide",
          () ->
              cluster.getStatus().get("clocks").findValues("width_micros").stream()
                  .anyMatch(width -> width.asLong() >= 15_000));
      checkOrder(writeAlternately());
    } finally {
      faults.setSampleDelay(LEAD);
    }
  }

  @Test
  void aFrozenAgentStampsWithItsProxysClock() throws SQLException {
    long firstVersion = lastVersion + 1;
    writeRow(0, ++lastVersion);
    ClockFaults.open(cluster.getConfig(), "agent-1").freezeCounter(Duration.ofSeconds(1));
    writeRow(1, lastVersion);
    writeAlternately();

    checkOrder(firstVersion);
  }

  @Test
  void aFrozenProxyExpiresNoStatementEarly() throws SQLException {
    try (Connection connection = cluster.openConnection(0)) {
      Sql.executeSql(
          connection, "CREATE TABLE visits (id int PRIMARY KEY) WITH (shard_key = 'id')");
      Sql.executeSql(connection, "INSERT INTO visits VALUES (1)", "SET statement_timeout = '20s'");
      Sql.executeSql(connection, "INSERT INTO visits VALUES (2)");
      ClockFaults.open(cluster.getConfig(), "proxy-0").freezeCounter(Duration.ofSeconds(30));
      Sql.executeSql(connection, "INSERT INTO visits VALUES (3)");

      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM visits")).isEqualTo(3);
    }
  }

  @Test
  void writesContinueWithoutSourcesAndTheClockResumesAboveThem() throws Exception {
    long firstVersion = writeAlternately();
    for (String source : SOURCES) {
      cluster.crashNode(source);
    }
    waitUntil("no node has a clock", () -> countClocks() == 0);
    assertThat(cluster.runCommand("status")).contains("Without a cluster clock: proxy-0");
    // The shard continues from its durable ceiling.
    cluster.killNode("agent-1");
    cluster.waitUntilReady();
    writeAlternately();
    for (String source : SOURCES) {
      cluster.startNode(source);
    }
    waitForClocks();

    checkOrder(writeAlternately());
    for (int id : ids) {
      assertThat(
              readTimestamps(id).entrySet().stream()
                  .filter(entry -> entry.getKey() >= firstVersion)
                  .sorted(Map.Entry.comparingByKey())
                  .map(Map.Entry::getValue))
          .isSorted()
          .hasSize(3 * ROUND_COUNT);
    }
  }

  /** Returns the first version. Each is written on shard-0, and then on shard-1. */
  private static long writeAlternately() throws SQLException {
    long firstVersion = lastVersion + 1;
    for (int round = 0; round < ROUND_COUNT; round++) {
      writeRow(0, ++lastVersion);
      writeRow(1, lastVersion);
    }
    return firstVersion;
  }

  /** The same, but shard-1 is written as soon as {@code query} shows the version on shard-0. */
  private static long writeAfterReads(String query) throws Exception {
    long firstVersion = lastVersion + 1;
    try (ExecutorService writer = Executors.newSingleThreadExecutor()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        long version = ++lastVersion;
        Future<Boolean> write = writer.submit(() -> writeRow(0, version));
        while (Sql.queryLong(connections.get(1), query, ids.getFirst()) != version) {
          if (write.isDone()) {
            write.get();
          }
        }
        writeRow(1, version);
        write.get();
      }
    }
    return firstVersion;
  }

  private static boolean writeRow(int shardIndex, long version) throws SQLException {
    return Sql.executeUpdate(
            connections.get(shardIndex),
            "UPDATE counters SET version = ? WHERE id = ?",
            version,
            ids.get(shardIndex))
        == 1;
  }

  private static void checkOrder(long firstVersion) throws SQLException {
    Map<Long, Long> earlier = readTimestamps(ids.get(0));
    Map<Long, Long> later = readTimestamps(ids.get(1));
    for (long version = firstVersion; version <= lastVersion; version++) {
      assertThat(later.get(version)).as("version %d", version).isGreaterThan(earlier.get(version));
    }
  }

  private static Map<Long, Long> readTimestamps(int id) throws SQLException {
    var log = new LoggedCommits(cluster);
    log.readSlot("shard-" + ids.indexOf(id));
    return log.rowVersions.stream().collect(toMap(RowVersion::version, RowVersion::timestamp));
  }

  private static long countClocks() {
    return cluster.getStatus().get("clocks").findValues("width_micros").stream()
        .filter(width -> !width.isNull())
        .count();
  }
}
