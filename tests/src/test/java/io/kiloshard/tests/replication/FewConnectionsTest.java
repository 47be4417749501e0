package io.kiloshard.tests.replication;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import org.junit.jupiter.api.Test;

/** PostgreSQL refuses recovery with a lower {@code max_connections} than its control file has. */
class FewConnectionsTest extends FailoverFixture {
  @Test
  void startsAndSwitchesOverWithFewerConnectionsThanInitdbRecords() throws Exception {
    cluster =
        TestCluster.builder()
            .withShards(1)
            .withStandbys(1)
            .withProxies(1)
            .withSetting(Setting.SHARD_MAX_CONNECTIONS, 40)
            .start();
    load = new CounterLoad(cluster);
    waitForShard(FIRST, false);

    cluster.runCommand("shard", "switchover", FIRST);

    waitForShard(SECOND, false);
    load.verifyProgress("switchover");
  }
}
