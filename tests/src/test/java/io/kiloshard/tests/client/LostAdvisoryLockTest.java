package io.kiloshard.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LostAdvisoryLockTest {
  private static final int LOCK_KEY = 918_273;

  @Test
  void runsNoStatementAfterTheLockIsLost() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    try (Connection holder = cluster.openConnection();
        Connection successor = cluster.openConnection()) {
      Sql.executeSql(holder, "SELECT pg_advisory_lock(" + LOCK_KEY + ")", "SELECT 1");
      for (NodeConfig node : cluster.getConfig().getNodes(Role.SHARD).reversed()) {
        try (Connection shard = cluster.openShardConnection(node.name())) {
          Sql.executeSql(
              shard,
              "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objid = "
                  + LOCK_KEY);
        }
      }
      Sql.executeSql(successor, "SELECT pg_advisory_lock(" + LOCK_KEY + ")");

      assertThatThrownBy(() -> Sql.executeSql(holder, "SELECT 1")).isInstanceOf(SQLException.class);
      assertThat(holder.isValid(5)).isFalse();
    }
  }

  @Test
  void locksOnTheSharedBackendConflictAsThoseOfSeparateSessions() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (Connection first = cluster.openConnection(0);
        Connection second = cluster.openConnection(1);
        Connection third = cluster.openConnection(0)) {
      for (String key : List.of("-9223372036854775808", "-2147483648, -1", "'+918274'")) {
        String canonical = key.replaceAll("['+]", "");
        Sql.executeSql(first, "SELECT pg_advisory_lock(" + key + ")");
        for (String mode : List.of("lock", "lock_shared", "xact_lock")) {
          assertThat(
                  Sql.queryString(
                      second, "SELECT pg_try_advisory_%s(%s)".formatted(mode, canonical)))
              .isEqualTo("f");
        }
        Sql.executeSql(first, "SELECT pg_advisory_unlock_all()");
      }

      Sql.executeSql(first, "SELECT pg_advisory_lock_shared(918274)");
      Sql.executeSql(second, "SELECT pg_advisory_lock_shared(918274)");
      Sql.executeSql(first, "SELECT pg_advisory_unlock_all()");
      var exclusive = startLock(first, "918274");
      Polling.waitUntil("the exclusive request waits", cluster::hasLockWaiter);
      assertThat(Sql.queryString(third, "SELECT pg_try_advisory_lock_shared(918274)"))
          .isEqualTo("f");
      Sql.executeSql(second, "SELECT pg_advisory_unlock_all()");
      assertThat(exclusive.get()).isEmpty();
    }
  }

  @Test
  void detectsDeadlockOfLocksOnTheSharedBackend() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (Connection first = cluster.openConnection(0);
        Connection second = cluster.openConnection(1)) {
      Sql.executeSql(first, "SELECT pg_advisory_lock(-918275)");
      Sql.executeSql(second, "SELECT pg_advisory_lock(-918275, -1)");
      var firstWait = startLock(first, "-918275, -1");
      var secondWait = startLock(second, "-918275");

      assertThat(List.of(firstWait.get(), secondWait.get()))
          .containsExactlyInAnyOrder("", SqlState.DEADLOCK_DETECTED);
    }
  }

  @Test
  void moreRequestsThanBackendsCanWait() throws Exception {
    var connections = new ArrayList<Connection>();
    var waits = new ArrayList<Future<String>>();
    try (Connection holder = TestCluster.getShared().openConnection()) {
      Sql.executeSql(holder, "SELECT pg_advisory_lock(918276)");
      for (int index = 0; index < 60; index++) {
        connections.add(TestCluster.getShared().openConnection());
        Sql.executeSql(
            connections.getLast(),
            List.of(
                    "SELECT",
                    "SET lock_timeout = 0",
                    "SET lock_timeout = '10min'",
                    "SELECT pg_advisory_lock(918276, %d)".formatted(index),
                    "BEGIN ISOLATION LEVEL REPEATABLE READ")
                .get(index % 5));
        waits.add(startLock(connections.getLast(), "918276"));
      }
      // A request waits for a backend for 5 s.
      long startNanos = System.nanoTime();
      Polling.waitUntil(
          "a request has failed, or all have waited for 30 s",
          () ->
              waits.stream().anyMatch(Future::isDone)
                  || System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(30));
    }
    var sqlStates = new ArrayList<String>();
    for (Future<String> wait : waits) {
      sqlStates.add(wait.get());
    }
    for (Connection connection : connections) {
      connection.close();
    }
    assertThat(sqlStates).containsOnly("");
  }

  @Test
  void deadlockIsDetectedWhileOtherRequestsUseAllBackends() throws Exception {
    try (Connection first = TestCluster.getShared().openConnection();
        Connection second = TestCluster.getShared().openConnection()) {
      Sql.executeSql(first, "SELECT pg_advisory_lock(918278)");
      Sql.executeSql(second, "SELECT pg_advisory_lock(918279)");
      assertThat(
              runBesideWaiters(
                  () -> {
                    var cycle = List.of(startLock(first, "918279"), startLock(second, "918278"));
                    Polling.waitUntil(
                        "both requests of the cycle have ended",
                        () -> cycle.stream().allMatch(Future::isDone));
                    return cycle.stream().map(Future::resultNow).toList();
                  }))
          .containsExactlyInAnyOrder("", "40P01");
    }
  }

  /** A request that waits for a backend would get 57014 after 4 s, or 53300 after 5 s. */
  @Test
  void requestsNeedNoBackendWhileOtherRequestsUseAll() throws Exception {
    try (Connection first = TestCluster.getShared().openConnection();
        Connection second = TestCluster.getShared().openConnection()) {
      assertThat(
              runBesideWaiters(
                  () -> {
                    Sql.executeSql(first, "SET statement_timeout = '4s'");
                    String attempt = Sql.queryString(first, "SELECT pg_try_advisory_lock(918277)");
                    Sql.executeSql(first, "SELECT pg_advisory_lock_shared(918280)");
                    Sql.executeSql(second, "SELECT pg_advisory_lock_shared(918280)");
                    Sql.executeSql(
                        second, "SELECT pg_advisory_unlock_all()", "SET lock_timeout = '200ms'");
                    return List.of(attempt, startLock(second, "918280").get());
                  }))
          .containsExactly("f", "55P03");
      Sql.executeSql(first, "SELECT pg_advisory_unlock_all()");
    }
  }

  /** Runs {@code action} while 50 sessions wait for the lock 918277. */
  private static List<String> runBesideWaiters(Callable<List<String>> action) throws Exception {
    TestCluster cluster = TestCluster.getShared();
    var connections = new ArrayList<Connection>();
    var waits = new ArrayList<Future<String>>();
    try (Connection holder = cluster.openConnection()) {
      Sql.executeSql(holder, "SELECT pg_advisory_lock(918277)");
      for (int index = 0; index < 50; index++) {
        connections.add(cluster.openConnection());
        waits.add(startLock(connections.getLast(), "918277"));
      }
      Polling.waitUntil(
          "the requests use all backends",
          () -> cluster.queryShards("SELECT pid FROM pg_locks WHERE NOT granted").size() >= 45);
      return action.call();
    } finally {
      for (Future<String> wait : waits) {
        wait.get();
      }
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  /** Takes a lock and then releases all. The result is the SQLSTATE of a failure, or empty. */
  private static Future<String> startLock(Connection connection, String key) {
    var task =
        new FutureTask<>(
            () -> {
              try {
                Sql.executeSql(connection, "SELECT pg_advisory_lock(" + key + ")");
                return "";
              } catch (SQLException e) {
                return e.getSQLState();
              } finally {
                Sql.executeSql(connection, "SELECT pg_advisory_unlock_all()");
              }
            });
    Thread.startVirtualThread(task);
    return task;
  }

  @Test
  void moreLocksThanBackendsCanBeHeld() throws SQLException {
    var holders = new ArrayList<Connection>();
    try {
      for (int index = 0; index < 120; index++) {
        if (index % 8 == 0) {
          holders.add(TestCluster.getShared().openConnection());
        }
        Sql.executeSql(
            holders.getLast(), "SELECT pg_advisory_lock(%d, %d)".formatted(LOCK_KEY, index));
      }
    } finally {
      for (Connection holder : holders) {
        try (holder) {
          Sql.executeSql(holder, "SELECT pg_advisory_unlock_all()");
        }
      }
    }
  }
}
