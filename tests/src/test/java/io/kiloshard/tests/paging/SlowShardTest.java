package io.kiloshard.tests.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.health.Slowness;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.postgresql.PGConnection;

/** The controller is stopped, so that the tests decide which machine counts as slow. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SlowShardTest {
  private static final int POOL_SIZE = 12;
  private static final int MERCHANT_COUNT = 16;
  private static final String SUCCESS = "00000";
  private static final Pattern REQUESTED_SHARDS =
      Pattern.compile("(?m)^kiloshard_shared_page_requested_shards_total\\S* (\\S+)$");

  private final TestCluster cluster =
      TestCluster.builder()
          .withShards(2)
          .withAgents(2)
          .withProxies(1)
          .withSetting(Setting.SHARED_PAGE_CACHE_MIN_AGENTS, 2)
          .start();
  private final MetadataStore metadata = MetadataStore.connect(cluster.getConfig());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Connection connection = cluster.openConnection();
  private final List<List<String>> buyersByShard;
  private String slowAgent = "";
  private long healthyBuyer;
  private long slowBuyer;

  SlowShardTest() throws SQLException {
    Sql.executeSql(
        connection,
        "CREATE TABLE orders (buyer int, id bigint, merchant int NOT NULL, PRIMARY KEY (buyer, id)) WITH (shard_key = 'buyer')",
        "CREATE INDEX ON orders (merchant, id)",
        "INSERT INTO orders SELECT n, n, n % "
            + MERCHANT_COUNT
            + " FROM generate_series(1, 400) n");
    buyersByShard = cluster.queryShards("SELECT min(buyer) FROM public.orders");
    cluster.stopNode("controller-0");
    metadata.createRecord(SlowMachines.PATH, SlowMachines.NONE);
  }

  @BeforeEach
  void resetSlowShard() {
    selectSlowShard(1);
  }

  /** Shard 0 is the home shard, which gets the first request of DDL. */
  private void selectSlowShard(int shardIndex) {
    slowAgent = cluster.getConfig().getNode("shard-" + shardIndex).agent();
    slowBuyer = Long.parseLong(buyersByShard.get(shardIndex).getFirst());
    healthyBuyer = Long.parseLong(buyersByShard.get(1 - shardIndex).getFirst());
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster;
        metadata;
        executor) {
      connection.close();
    }
  }

  @Test
  void listingsLeaveASlowAgentAndReturn() throws Exception {
    for (boolean isSlow : List.of(false, true, false)) {
      setSlow(isSlow);
      waitForPlacement(isSlow);
      for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
        long id = Sql.queryLong(connection, "SELECT max(id) + 1 FROM orders");
        Sql.executeSql(
            connection,
            "INSERT INTO orders VALUES (%d, %d, %d)"
                .formatted(merchant % 2 == 0 ? slowBuyer : healthyBuyer, id, merchant));
        assertThat(readNewestId(merchant)).isEqualTo(id);
      }
    }
  }

  @Test
  void slowShardGetsHalfOfAPoolWhereasOnePauseOnlyQueues() throws Exception {
    assertThat(fillPoolDuringPause(false)).containsOnly(SUCCESS);

    List<String> sqlStates = fillPoolDuringPause(true);
    assertThat(sqlStates.subList(0, POOL_SIZE / 2)).containsOnly(SUCCESS);
    assertThat(sqlStates.subList(POOL_SIZE / 2, POOL_SIZE)).containsOnly(SqlState.OVERLOADED);
  }

  @Test
  void readOnlyTransactionThatHasBegunIsNotRejected() throws Exception {
    assertThat(
            fillPoolDuringPause(
                true,
                member -> {
                  member.setAutoCommit(false);
                  readBuyer(member, healthyBuyer);
                  readSlowBuyer(member);
                }))
        .containsOnly(SUCCESS);
  }

  @Test
  void copyIsNotRejected() throws Exception {
    selectSlowShard(0);
    assertThat(
            fillPoolDuringPause(
                true,
                member ->
                    member
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY orders TO STDOUT", Writer.nullWriter())))
        .containsOnly(SUCCESS);
  }

  @Test
  void schemaChangeIsNotRejected() throws Exception {
    selectSlowShard(0);
    assertThat(
            fillPoolDuringPause(
                true,
                member ->
                    Sql.executeSql(
                        member, "CREATE TABLE notes (id int PRIMARY KEY) WITH (shard_key = 'id')")))
        .containsOnly(SUCCESS);
  }

  @Test
  void holderOfAnAdvisoryLockIsNotRejected() throws Exception {
    assertThat(
            fillPoolDuringPause(
                true,
                member -> {
                  Sql.executeSql(member, "SELECT pg_advisory_lock(1)");
                  readSlowBuyer(member);
                }))
        .containsOnly(SUCCESS);
  }

  @Test
  void statementThatNeedsNoRowAvoidsTheSlowShard() throws Exception {
    assertThat(
            fillPoolDuringPause(
                true,
                member -> {
                  for (int count = 0; count < 20; count++) {
                    Sql.queryLong(member, "SELECT 1");
                  }
                }))
        .containsOnly(SUCCESS);
  }

  private interface Work {
    void run(Connection member) throws SQLException, IOException;
  }

  private List<String> fillPoolDuringPause(boolean isSlow) throws Exception {
    return fillPoolDuringPause(isSlow, null);
  }

  /**
   * Sends one read for the paused shard on each connection, and returns their SQLSTATEs. With
   * {@code lastWork}, it returns only the SQLSTATE of that, which follows the first rejected read.
   */
  private List<String> fillPoolDuringPause(boolean isSlow, @Nullable Work lastWork)
      throws Exception {
    setSlow(isSlow);
    waitForPlacement(isSlow);
    var properties = new Properties();
    properties.setProperty("ApplicationName", "pool-" + isSlow);
    // The driver otherwise sets the name only after its login.
    properties.setProperty("assumeMinServerVersion", "15");
    var pool = new ArrayList<Connection>();
    while (pool.size() < POOL_SIZE) {
      pool.add(cluster.openConnection(0, properties));
      assertThat(readBuyer(pool.getLast(), slowBuyer)).isEqualTo(SUCCESS);
    }
    var reads = new ArrayList<Future<String>>();
    List<Connection> readers = lastWork == null ? pool : pool.subList(0, POOL_SIZE / 2 + 2);
    cluster.pauseNode(slowAgent);
    try {
      for (Connection member : readers) {
        for (int count = 0; count < 20; count++) {
          assertThat(readBuyer(member, healthyBuyer)).isEqualTo(SUCCESS);
        }
        Work work =
            lastWork != null && member.equals(readers.getLast()) ? lastWork : this::readSlowBuyer;
        reads.add(executor.submit(() -> runWork(member, work)));
        Thread.sleep(50);
      }
      Thread.sleep(lastWork == null ? 0 : 200);
    } finally {
      cluster.resumeNode(slowAgent);
    }
    var sqlStates = new ArrayList<String>();
    for (Future<String> read : reads) {
      sqlStates.add(read.get());
    }
    for (Connection member : pool) {
      member.close();
    }
    if (lastWork == null) {
      return sqlStates;
    }
    assertThat(sqlStates.get(POOL_SIZE / 2)).isEqualTo(SqlState.OVERLOADED);
    return List.of(sqlStates.getLast());
  }

  @Test
  void writeDoesNotStartAfterItsStatementTimeout() throws Exception {
    setSlow(false);
    try (Connection writer = cluster.openConnection()) {
      String insert = "INSERT INTO orders VALUES (" + slowBuyer + ", %d, -1)";
      Sql.executeSql(
          writer, insert.formatted(-1), "SET statement_timeout = '10s'", insert.formatted(-2));
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM orders WHERE merchant = -1"))
          .isEqualTo(2);
      Sql.executeSql(writer, "SET statement_timeout = '500ms'");
      // The paused proxy sends no cancellation, so only the request's deadline stops the write.
      cluster.pauseNode(slowAgent);
      Future<?> write;
      try {
        write = executor.submit(() -> Sql.assertSqlState("57014", writer, insert.formatted(-3)));
        Thread.sleep(250);
        cluster.pauseNode("proxy-0");
        Thread.sleep(500);
      } finally {
        cluster.resumeNode(slowAgent);
        Thread.sleep(500);
        cluster.resumeNode("proxy-0");
      }
      write.get();
    }
    assertThat(Sql.queryLong(connection, "SELECT count(*) FROM orders WHERE merchant = -1"))
        .isEqualTo(2);
  }

  private void setSlow(boolean isSlow) {
    metadata.updateRecord(
        SlowMachines.PATH,
        SlowMachines.class,
        _ ->
            isSlow
                ? new SlowMachines(
                    Map.of(slowAgent, new SlowMachines.Reason(Slowness.PAUSED, 0.9, 0)))
                : SlowMachines.NONE);
  }

  private void waitForPlacement(boolean isSlow) {
    Polling.waitUntil(
        "the slow agent gets " + (isSlow ? "no pages" : "pages"),
        () -> {
          double initialCount = countRequestedShards();
          for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
            readNewestId(merchant);
          }
          return isSlow == (countRequestedShards() == initialCount);
        });
  }

  private double countRequestedShards() throws Exception {
    return REQUESTED_SHARDS
        .matcher(cluster.readMetrics(slowAgent))
        .results()
        .mapToDouble(match -> Double.parseDouble(match.group(1)))
        .sum();
  }

  private long readNewestId(int merchant) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT id FROM orders WHERE merchant = " + merchant + " ORDER BY id DESC LIMIT 1");
  }

  private void readSlowBuyer(Connection member) throws SQLException {
    Sql.queryLong(member, "SELECT count(*) FROM orders WHERE buyer = " + slowBuyer);
  }

  private static String readBuyer(Connection member, long buyer) throws IOException {
    return runWork(
        member, _ -> Sql.queryLong(member, "SELECT count(*) FROM orders WHERE buyer = " + buyer));
  }

  private static String runWork(Connection member, Work work) throws IOException {
    try {
      work.run(member);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
