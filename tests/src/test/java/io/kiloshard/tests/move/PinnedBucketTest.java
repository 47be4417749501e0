package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import org.junit.jupiter.api.Test;

class PinnedBucketTest {
  @Test
  void dedicatedShardKeepsItsBucketUntilThatIsUnpinned() {
    try (TestCluster cluster =
        TestCluster.builder().withShards(2).withAgents(1).withProxies(1).start()) {
      cluster.runCommand("shard", "add", "--no-rebalance");
      assertThat(cluster.runCommand("bucket", "move", "7", "--to", "shard-2", "--pin"))
          .contains("bucket 7 is on shard-2, and pinned");
      assertThat(cluster.runCommand("status")).containsPattern("PINNED BUCKET.*\\R7 +shard-2 +1");

      cluster.runCommand("moves", "cancel");
      assertThat(cluster.runCommand("rebalance")).contains("Buckets moved: 0");
      assertThat(cluster.tryCommand("shard", "remove", "shard-2").errorOutput())
          .contains("shard-2 has the pinned buckets [7]");
      cluster.runCommand("shard", "remove", "shard-1");
      assertThat(cluster.getStatus().at("/shards/1/buckets")).hasToString("[7]");
      assertThat(cluster.tryCommand("shard", "remove", "shard-0").errorOutput())
          .contains("all other active shards have only pinned buckets");

      assertThat(cluster.tryCommand("bucket", "unpin", "1024").errorOutput())
          .contains("bucket 1024 is outside 0..1023");
      assertThat(cluster.getStatus().at("/plan/pinned_buckets")).hasToString("[7]");
      cluster.runCommand("bucket", "unpin", "7");
      assertThat(cluster.runCommand("rebalance", "--dry-run")).contains("Buckets to move: 511");
    }
  }
}
