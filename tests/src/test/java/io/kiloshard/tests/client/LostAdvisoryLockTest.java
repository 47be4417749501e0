package io.kiloshard.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("journal/bug-advisory-lock-two-holders.md")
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
