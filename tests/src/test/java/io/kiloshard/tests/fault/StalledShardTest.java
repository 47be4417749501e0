package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every client writes to both shards in turn, so a stalled shard soon has all of them waiting. */
class StalledShardTest {
  private static final int CLIENT_COUNT = 16;
  private static final int KEY_COUNT = 1000;

  /** If each failure took a 5 s timeout, this many would not fit into the polling timeout. */
  private static final int EXPECTED_COUNT = 500;

  private final AtomicLong keySequence = new AtomicLong();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong refusedCount = new AtomicLong();
  private final AtomicLong unknownCount = new AtomicLong();
  private final Set<String> errorClasses = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  @Test
  void clientsKeepUsingTheOtherShardWhileAShardOrItsAgentIsPaused() throws Exception {
    try (var cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE counters (id bigint PRIMARY KEY, value int) WITH (shard_key = 'id')",
          "INSERT INTO counters SELECT generate_series(0, " + KEY_COUNT + "), 0");
      List<Future<Void>> clients =
          Stream.generate(() -> executor.submit(() -> runClient(cluster)))
              .limit(CLIENT_COUNT)
              .toList();
      try {
        for (String nodeName : List.of("shard-0", "agent-0")) {
          waitForIncrease("writes succeed", acknowledgedCount);
          cluster.pauseNode(nodeName);
          waitForIncrease("writes that need " + nodeName + " are refused", refusedCount);
          waitForIncrease("writes that do not need " + nodeName + " succeed", acknowledgedCount);
          queryOtherShard(connection);
          cluster.resumeNode(nodeName);
          waitUntil("both shards serve", () -> sumCounters(connection) > 0);
        }
      } finally {
        stopped = true;
      }
      for (Future<Void> client : clients) {
        client.get();
      }

      assertThat(errorClasses).isSubsetOf("08", "53");
      assertThat(sumCounters(connection) - acknowledgedCount.get())
          .isBetween(0L, unknownCount.get());
    }
  }

  @Test
  void readsOfAReferenceTableLeaveASilentAgent() throws Exception {
    try (var cluster = TestCluster.builder().withShards(2).withAgents(2).withProxies(1).start();
        Connection connection = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE countries (id int PRIMARY KEY) WITH (reference = true)",
          "INSERT INTO countries VALUES (1)");
      var readCounts = Stream.generate(AtomicLong::new).limit(CLIENT_COUNT).toList();
      List<Future<Void>> clients =
          readCounts.stream()
              .map(readCount -> executor.submit(() -> readCountries(cluster, readCount)))
              .toList();
      try {
        waitUntil("all clients read", () -> readCounts.stream().allMatch(count -> count.get() > 0));
        cluster.pauseNode("agent-1");
        readCounts.forEach(readCount -> readCount.set(0));
        waitUntil(
            "all clients read again",
            () ->
                clients.stream().anyMatch(Future::isDone)
                    || readCounts.stream().allMatch(count -> count.get() > 50));
      } finally {
        stopped = true;
        cluster.resumeNode("agent-1");
      }
      for (Future<Void> client : clients) {
        client.get();
      }
    }
  }

  /** A wait for the heartbeat timeout would close the connection that has the open cursor. */
  @Test
  void planningLeavesASilentHomeShardBeforeItsConnectionTimesOut() throws Exception {
    try (var cluster = TestCluster.builder().withShards(2).withAgents(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE counters (id bigint PRIMARY KEY, value int) WITH (shard_key = 'id')",
          "CREATE TABLE notes AS SELECT generate_series(1, 10000) AS id");
      waitUntil(
          "a cursor on the home shard outlasts the planning",
          () -> {
            try (Connection session = cluster.openConnection()) {
              session.setAutoCommit(false);
              try (var statement = session.createStatement()) {
                statement.setFetchSize(1);
                var cursor = statement.executeQuery("SELECT id FROM notes");
                cluster.pauseNode("agent-0");
                try {
                  Sql.queryRows(
                      session,
                      "SELECT value AS v%d FROM counters WHERE id = ?"
                          .formatted(keySequence.incrementAndGet()),
                      findKeyOfOtherShard());
                } finally {
                  cluster.resumeNode("agent-0");
                }
                int rowCount = 0;
                for (cursor.setFetchSize(10_000); cursor.next(); ) {
                  rowCount++;
                }
                return rowCount == 10_000;
              }
            }
          });
    }
  }

  private static int findKeyOfOtherShard() {
    int key = 0;
    while (Buckets.hashInteger(key) % 2 == 0) {
      key++;
    }
    return key;
  }

  private static void queryOtherShard(Connection connection) throws SQLException {
    int key = findKeyOfOtherShard();
    Sql.executeSql(
        connection,
        "PREPARE get_value(bigint) AS SELECT value FROM counters WHERE id = $1",
        "EXECUTE get_value(" + key + ")",
        "DEALLOCATE get_value");
    try (var statement =
        connection.prepareStatement(
            "SELECT FROM counters WHERE id = " + key + " AND current_date = ?")) {
      statement.setObject(1, "today", Types.OTHER);
      assertThat(statement.executeQuery().next()).isTrue();
    }
  }

  private Void readCountries(TestCluster cluster, AtomicLong readCount) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      while (!stopped) {
        readCount.addAndGet(Sql.queryLong(connection, "SELECT id FROM countries"));
      }
    }
    return null;
  }

  private Void runClient(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      while (!stopped) {
        try {
          acknowledgedCount.addAndGet(
              Sql.executeUpdate(
                  connection,
                  "UPDATE counters SET value = value + 1 WHERE id = ?",
                  keySequence.incrementAndGet() % KEY_COUNT));
        } catch (SQLException e) {
          errorClasses.add(e.getSQLState().substring(0, 2));
          (e.getSQLState().startsWith("08") ? unknownCount : refusedCount).incrementAndGet();
        }
      }
    }
    return null;
  }

  private static long sumCounters(Connection connection) throws SQLException {
    return Sql.queryLong(connection, "SELECT sum(value) FROM counters");
  }

  private static void waitForIncrease(String description, AtomicLong counter) {
    long expected = counter.get() + EXPECTED_COUNT;
    waitUntil(description, () -> counter.get() >= expected);
  }
}
