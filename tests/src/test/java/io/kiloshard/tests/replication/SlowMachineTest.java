package io.kiloshard.tests.replication;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Lets the primary's machine run for a tenth of the time, under checked load. */
class SlowMachineTest extends FailoverFixture {
  private static final String THIRD = "shard-0-standby-1";

  @Test
  void switchesOverWithoutErrorAndLeavesTheSlowNodeOut() throws Exception {
    // A busy host can lengthen a stop, and a failover must not replace the switchover.
    cluster =
        TestCluster.builder()
            .withShards(1)
            .withAgents(3)
            .withStandbys(2)
            .withSetting(Setting.FAILOVER_TIMEOUT_MILLIS, 10_000)
            .start();
    load = new CounterLoad(cluster);
    Connection idleSession = cluster.openConnection();
    executeSql(idleSession, "BEGIN", "INSERT INTO counters VALUES (-1, 0)");
    long beginNanos = System.nanoTime();
    waitForShard(FIRST, false);
    load.verifyProgress("start");
    long term = getShardStatus().get("term").asLong();
    String agent = cluster.getConfig().getNode(FIRST).agent();
    var runDirectory = LocalCluster.open(cluster.getConfigFile()).getRunDirectory();
    var isDone = new AtomicBoolean();

    // The agent declines a drain once a transaction is 10 s old, and a verdict takes over 2 s.
    Thread.sleep(Duration.ofSeconds(8).minusNanos(System.nanoTime() - beginNanos));

    try (idleSession;
        var executor = Executors.newSingleThreadExecutor()) {
      Future<?> throttle =
          executor.submit(
              () -> {
                Signals.throttleProcesses(
                    () ->
                        List.of(agent, FIRST).stream()
                            .flatMap(name -> runDirectory.findProcess(name).stream())
                            .flatMap(process -> Signals.listProcessTree(process.pid()).stream())
                            .toList(),
                    isDone::get);
                return null;
              });
      try {
        waitUntil(
            "the open transaction defers the switchover",
            () -> cluster.readLog("controller-0").contains(FIRST + " stays the primary"));
        assertThat(cluster.readLog(agent)).doesNotContain("did not drain");
        executeSql(idleSession, "COMMIT");
        waitUntil(
            "a standby serves, and the other is promotable",
            () ->
                getShardStatus().get("primary").asText().equals(SECOND)
                    && getShardStatus().at("/promotable_standbys/0").asText().equals(THIRD));
        load.verifyProgress("switchover");
        JsonNode machines = cluster.getStatus().get("slow_machines");
        assertThat(machines).hasSize(1);
        assertThat(machines.at("/0/agent").asText()).isEqualTo(agent);
        assertThat(machines.at("/0/nodes/0").asText()).isEqualTo(FIRST);
        assertThat(cluster.runCommand("status"))
            .containsPattern(agent + " +shard-0 +paused +does not run");
        assertThat(cluster.readMetrics("controller-0"))
            .contains("kiloshard_slow_machine{agent=\"%s\",reason=\"paused\"} 1".formatted(agent));
      } finally {
        isDone.set(true);
      }
      throttle.get();
    }

    load.verifyProgress("recovery");
    assertThat(load.errors).isEmpty();
    assertThat(getShardStatus().get("term").asLong()).isEqualTo(term + 1);
    assertThat(getShardStatus().get("promotable_standbys")).hasSize(1);
  }
}
