package io.kiloshard.tests.notify;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class NotificationFaultTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withShards(1).withAgents(1).withProxies(2).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void lossOfRelayEndsListenersAndFailsNotifyingTransactions() throws SQLException, IOException {
    try (Connection sender = cluster.openConnection(0);
        Listener listener = Listener.open(cluster, 1, "restart")) {
      executeSql(sender, "BEGIN", "NOTIFY restart, 'rolled back'");
      cluster.stopNode("agent-0");
      try {
        Sql.assertSqlState(SqlState.UNAVAILABLE, sender, "COMMIT");
        assertThatThrownBy(listener::readNotifications)
            .isInstanceOfSatisfying(
                SQLException.class,
                error -> assertThat(error.getSQLState()).isEqualTo(SqlState.ADMIN_SHUTDOWN))
            .hasMessageContaining("may have missed notifications");
      } finally {
        cluster.startNode("agent-0");
        cluster.waitUntilReady();
      }

      try (Listener successor = Listener.open(cluster, 1, "restart")) {
        executeSql(sender, "NOTIFY restart, 'delivered'", "NOTIFY restart, '" + Listener.END + "'");
        assertThat(successor.readUntilEnd()).containsExactly("delivered");
      }
    }
  }

  @Test
  void stalledListenerIsDisconnectedAndDelaysNoOther() throws SQLException {
    try (Connection sender = cluster.openConnection(0);
        Listener stalled = Listener.open(cluster, 1, "bulk");
        Listener reader = Listener.open(cluster, 1, "bulk")) {
      // The default timeout would disconnect the listener whatever its backlog.
      executeSql(stalled.connection(), "SET idle_in_transaction_session_timeout = 0", "BEGIN");
      var script = new StringBuilder();
      for (int index = 0; index < 100; index++) {
        script.append("NOTIFY bulk, '%s%d';".formatted("x".repeat(7900), index));
      }
      // 79 MB in all, which exceeds the limit of 64 MiB by more than one check interval.
      for (int round = 0; round < 100; round++) {
        executeSql(sender, script + "NOTIFY bulk, '" + Listener.END + "'");
        assertThat(reader.readUntilEnd()).hasSize(100);
      }
      Polling.waitUntil(
          "the stalled listener is disconnected", () -> !stalled.connection().isValid(0));
    }
  }
}
