package io.kiloshard.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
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
}
