package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;

/** A replicated cluster under checked load, for one test. */
abstract class FailoverFixture {
  static final String FIRST = "shard-0";
  static final String SECOND = "shard-0-standby-0";

  TestCluster cluster;
  CounterLoad load;

  @AfterEach
  void stopCluster() {
    try (var _ = cluster) {
      if (load != null) {
        load.close();
      }
    }
  }

  void startCluster(int standbyCount) throws Exception {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withStandbys(standbyCount)
            .start();
    load = new CounterLoad(cluster);
    load.verifyProgress("start");
  }

  void waitForShard(String primary, boolean degraded) {
    waitUntil(
        "the primary is " + primary + " and degraded is " + degraded,
        () -> {
          JsonNode shard = getShardStatus();
          return shard.get("primary").asText().equals(primary)
              && shard.get("degraded").asBoolean() == degraded;
        });
  }

  JsonNode getShardStatus() {
    return cluster.getStatus().at("/shards/0");
  }

  Path getDirectory(String nodeName) {
    return cluster.getConfig().getNodeDirectory(nodeName);
  }
}
