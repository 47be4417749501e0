package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class PausedStandbyLockTest {
  @Test
  void advisoryLockOutlastsAPauseBelowTheFailoverTimeout() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withShards(1)
                .withStandbys(1)
                .withProxies(1)
                .withSetting(Setting.FAILOVER_TIMEOUT_MILLIS, 5000)
                .start();
        Connection holder = cluster.openConnection()) {
      waitUntil(
          "the standby is promotable",
          () -> !cluster.getStatus().at("/shards/0/degraded").asBoolean());
      Sql.executeSql(holder, "SELECT pg_advisory_lock(1)");

      cluster.pauseNode("shard-0-standby-0");
      Thread.sleep(4500);
      cluster.resumeNode("shard-0-standby-0");

      assertThat(Sql.queryString(holder, "SELECT pg_advisory_unlock(1)")).isEqualTo("t");
    }
  }
}
