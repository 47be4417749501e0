package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.move.StartMove;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TimeBounds;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Drives the agents directly, with the controllers stopped, so no routing update is ever published.
 */
@Tag(TimeBounds.TAG)
class MoveUnderLoadTest {
  private static final int SHARD_COUNT = 3;
  private static final int SLOW_ROWS_PER_SECOND = 10;
  private static TestCluster cluster;
  private static ControlClient client;
  private static RoutingTable routing;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(SHARD_COUNT)
            .withAgents(SHARD_COUNT)
            .withProxies(2)
            .start();
    cluster.getConfig().getNodes(Role.CONTROLLER).forEach(node -> cluster.stopNode(node.name()));
    client = new ControlClient(RpcSecurity.from(cluster.getConfig()));
    routing = cluster.getConfig().createInitialRoutingTable();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  /** The naive move: copy the rows, switch the routing table, and trust every proxy to follow. */
  @Test
  void losesTheWriteOfAStaleRouterWithoutAnOwnershipCheck() throws SQLException {
    try (TestPostgres server = TestPostgres.start();
        Connection connection = server.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE source (id int)", "CREATE TABLE target (id int)");
      var routingTable = new HashMap<>(Map.of(MoveLoad.HOT_BUCKET, "source"));
      Map<Integer, String> staleCopy = Map.copyOf(routingTable);
      Sql.executeSql(connection, "INSERT INTO target SELECT * FROM source");
      routingTable.put(MoveLoad.HOT_BUCKET, "target");

      assertThat(
              Sql.executeUpdate(
                  connection, "INSERT INTO " + staleCopy.get(MoveLoad.HOT_BUCKET) + " VALUES (1)"))
          .isOne();
      assertThat(
              Sql.queryLong(
                  connection, "SELECT count(*) FROM " + routingTable.get(MoveLoad.HOT_BUCKET)))
          .isZero();
    }
  }

  @Test
  void keepsEveryWriteWhileTheBucketCirculates() throws Exception {
    try (var load = new MoveLoad(cluster)) {
      load.start(true);
      for (int moveIndex = 0; moveIndex < 12; moveIndex++) {
        moveBucket((findOwner() + 1 + moveIndex / 4 % 2) % SHARD_COUNT);
      }
      verifyLoad(load);
    }
  }

  @Test
  void rollsBackATransactionThatKeepsBlockingTheCutover() throws Exception {
    try (var load = new MoveLoad(cluster);
        Connection blocker = cluster.openConnection()) {
      load.start(true);
      int targetShardId = startSlowMove();
      blocker.setAutoCommit(false);
      Sql.executeUpdate(blocker, "INSERT INTO events VALUES (?, -1, 1)", MoveLoad.HOT_KEY);
      moveBucket(targetShardId);

      assertThatThrownBy(blocker::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
      verifyLoad(load);
    }
  }

  /** The long orphan age of a COPY must end with its proxy's heartbeats. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesThePreparedCopyOfAPausedProxyAndMoves(boolean losesLastPart) throws Exception {
    int sourceShardId = findOwner();
    try (Connection blocker = cluster.openConnection(0);
        Connection loader = cluster.openConnection(1)) {
      Sql.executeSql(blocker, "CREATE TABLE loaded (id int) WITH (shard_key = 'id')");
      String rows = IntStream.range(0, 100).mapToObj(id -> id + "\n").collect(Collectors.joining());
      Sql.executeSql(loader, "BEGIN");
      Sql.copyText(loader, "COPY loaded FROM STDIN", rows);
      var commit = new FutureTask<>(() -> Sql.tryExecuteSql(loader, "COMMIT"));
      try {
        // One shard cannot finish its part of the commit until the proxy is paused.
        int lastShardId = SHARD_COUNT - 1;
        long backendPid;
        try (Connection shard = cluster.openShardConnection(getNode(lastShardId).name())) {
          backendPid =
              Sql.queryLong(
                  shard,
                  "SELECT pid FROM pg_locks WHERE relation = 'loaded'::regclass AND mode = 'RowExclusiveLock'");
        }
        cluster.pauseNode(getNode(lastShardId).name());
        long startNanos;
        try {
          Thread.startVirtualThread(commit);
          Polling.waitUntil(
              "a part of the COPY is prepared", () -> countPreparedTransactions(lastShardId) > 0);
          cluster.pauseNode("proxy-1");
          if (losesLastPart) {
            ProcessHandle.of(backendPid).orElseThrow().destroy();
          }
          startNanos = System.nanoTime();
        } finally {
          cluster.resumeNode(getNode(lastShardId).name());
        }
        Polling.waitUntil("no part is prepared", () -> countPreparedTransactions(SHARD_COUNT) == 0);
        TimeBounds.checkBound(
            "orphaned COPY", System.nanoTime() - startNanos, Duration.ofSeconds(5));
        moveBucket((sourceShardId + 1) % SHARD_COUNT);
      } finally {
        cluster.resumeNode("proxy-1");
      }
      String outcome = commit.get();
      long rowCount = Sql.queryLong(blocker, "SELECT count(*) FROM loaded");
      if (losesLastPart) {
        assertThat(rowCount).isZero();
      }
      assertThat(rowCount)
          .as("the rows after %s", outcome)
          .isIn(
              outcome.equals("success")
                  ? List.of(100L)
                  : outcome.startsWith("08") ? List.of(0L, 100L) : List.of(0L));
      Polling.waitUntil(
          "the proxy has reconnected",
          () -> Sql.queryLong(loader, "SELECT count(*) FROM loaded") == rowCount);
      Sql.executeSql(blocker, "DROP TABLE loaded");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleansUpAndMovesAgainAfterTheTargetDies(boolean killsAgent) throws Exception {
    try (var load = new MoveLoad(cluster)) {
      load.start(false);
      int targetShardId = startSlowMove();
      ShardNode target = getNode(targetShardId);
      cluster.killNode(killsAgent ? target.agentName() : target.name());
      startMove(targetShardId, 0);
      cluster.waitUntilReady();
      moveBucket(targetShardId);
      verifyLoad(load);
    }
  }

  private void verifyLoad(MoveLoad load) throws Exception {
    load.stopAndVerify();
    TimeBounds.checkBound("slowest write", load.getMaxWriteNanos(), Duration.ofSeconds(2));
  }

  private static long countPreparedTransactions(int shardCount) throws SQLException {
    long count = 0;
    for (int shardId = 0; shardId < shardCount; shardId++) {
      try (Connection shard = cluster.openShardConnection(getNode(shardId).name())) {
        count += Sql.queryLong(shard, "SELECT count(*) FROM pg_prepared_xacts");
      }
    }
    return count;
  }

  private static int startSlowMove() {
    int sourceShardId = findOwner();
    int targetShardId = (sourceShardId + 1) % SHARD_COUNT;
    startMove(targetShardId, SLOW_ROWS_PER_SECOND);
    Polling.waitUntil(
        "the copy runs",
        () ->
            tryReadReport(sourceShardId).orElseThrow().moves().stream()
                .anyMatch(move -> move.copiedRowCount() > 0));
    return targetShardId;
  }

  private static void moveBucket(int targetShardId) {
    Polling.waitUntil(
        "shard " + targetShardId + " owns the bucket",
        () -> {
          startMove(targetShardId, 0);
          return findOwner() == targetShardId;
        });
  }

  private static void startMove(int targetShardId, int maxRowsPerSecond) {
    int sourceShardId = findOwner();
    if (sourceShardId >= 0) {
      callAgent(
          sourceShardId,
          StartMove.METHOD,
          new StartMove(
              sourceShardId,
              targetShardId,
              BucketSet.of(MoveLoad.HOT_BUCKET),
              routing,
              maxRowsPerSecond),
          Empty.class);
    }
  }

  /** Returns -1 between the release and the activation. */
  private static int findOwner() {
    return IntStream.range(0, SHARD_COUNT)
        .boxed()
        .flatMap(shardId -> tryReadReport(shardId).stream())
        .flatMap(report -> report.owned().stream())
        .filter(claim -> claim.bucket() == MoveLoad.HOT_BUCKET)
        .mapToInt(BucketOwner::shardId)
        .findFirst()
        .orElse(-1);
  }

  private static Optional<BucketReport> tryReadReport(int shardId) {
    try {
      return Optional.ofNullable(
          callAgent(shardId, BucketReport.METHOD, new Empty(), BucketReport.Reply.class)
              .reportsByShard()
              .get(shardId));
    } catch (SqlException e) {
      return Optional.empty();
    }
  }

  private static <T> T callAgent(int shardId, String method, Object request, Class<T> replyType) {
    return client.call(
        getNode(shardId).agentAddress().toSocketAddress(), method, request, replyType);
  }

  private static ShardNode getNode(int shardId) {
    return routing.findShard(shardId).orElseThrow().getPrimaryNode();
  }
}
