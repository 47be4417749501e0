package io.kiloshard.tests.placement;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.EmptyCluster;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A placement change outlasts the crash of each node, and loses no write. */
class PlacementFaultTest {
  @Test
  void finishesAfterCrashesOfTheControllerAndTheProxy() throws Exception {
    changePlacementAcross(0, List.of("controller-0", "proxy-0"));
  }

  @Test
  @Tag("long")
  void finishesAfterCrashesOfAPrimaryAnAgentAndZooKeeper() throws Exception {
    changePlacementAcross(1, List.of("shard-1", "agent-0", "metadata-0"));
  }

  @Test
  @Tag("long")
  void restoresABackupOfAnUnfinishedChangeToTheOldPlacement(@TempDir Path directory)
      throws Exception {
    String archive = directory.resolve("archive").toString();
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection migration = cluster.openConnection()) {
      executeSql(migration, "CREATE TABLE items AS SELECT generate_series(1, 100000) AS id");
      var _ =
          new PlacementFixture(cluster)
              .startHeldChange(migration, "ALTER TABLE items SET (shard_key = 'id')");
      cluster.runCommand("backup", "create", "--to=" + archive);
      cluster.runCommand("backup", "stop");
      migration.abort(Runnable::run);
    }
    EmptyCluster empty = EmptyCluster.create();
    try (TestCluster restored = empty.cluster()) {
      restored.runCommand("backup", "restore", "--from=" + archive, "--port=" + empty.firstPort());
      restored.runCommand("up");
      var fixture = new PlacementFixture(restored);

      waitUntil("the copies are dropped", () -> fixture.countCopies() == 0);
      assertThat(fixture.getOptions("items")).isEqualTo("{}");
      try (Connection connection = restored.openConnection()) {
        assertThat(queryLong(connection, "SELECT count(*) FROM items")).isEqualTo(100_000);
      }
    }
  }

  private static void changePlacementAcross(int standbyCount, List<String> crashedNodes)
      throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .withShards(2)
                .withProxies(1)
                .withStandbys(standbyCount)
                .withSetting(Setting.MOVE_CHUNK_MILLIS, 100)
                .withSetting(Setting.MOVE_TARGET_CPU_PERCENT, 100)
                .start();
        var writers = new OrderWriters(cluster, "WITH (shard_key = 'buyer')");
        Connection migration = cluster.openConnection()) {
      var fixture = new PlacementFixture(cluster);
      String sql = "ALTER TABLE orders SET (shard_key = 'seller')";
      var _ = fixture.startHeldChange(migration, sql);
      for (String node : crashedNodes) {
        cluster.killNode(node);
        cluster.waitUntilReady();
        writers.waitForWrites();
        fixture.waitForCopiedRows();
      }
      fixture.resumeCopy();
      fixture.waitForEnd();

      assertThat(fixture.getOptions("orders")).isEqualTo("{shard_key=seller}");
      assertThat(fixture.countCopies()).isZero();
      try (Connection repetition = cluster.openConnection()) {
        executeSql(repetition, sql);
      }
      writers.checkRows();
    }
  }
}
