package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.json.Json;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the history checker on a real cluster. */
class VerifyTest {
  @Test
  void keepsPromisesUnderFaultsAndMoves() {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(3)
            .withAgents(2)
            .withProxies(2)
            .start()) {
      CommandResult result =
          cluster.tryCommand(
              "bench",
              "verify",
              "--json",
              "--seed=1",
              "--duration=20",
              "--clients=2",
              "--faults=kill,stop,pause,old_disk,empty_disk,cluster_restart,move",
              "--history=target/verify-history.jsonl");

      assertThat(result.exitCode()).as("%s%n%s", result.errorOutput(), result.output()).isZero();
      JsonNode report =
          Json.decode(result.output().getBytes(StandardCharsets.UTF_8), JsonNode.class);
      assertThat(report.get("fault_counts")).isNotEmpty();
      assertThat(report.get("acknowledged_counts").fieldNames())
          .toIterable()
          .contains(
              "NEXT_IDS",
              "INCREMENT",
              "TRANSFER",
              "INSERT_ROW",
              "SCAN_ROWS",
              "STATIC_QUERY",
              "LOCKED_INCREMENT",
              "SELL",
              "READ_STOCK",
              "WRITE_GROUP",
              "READ_VERSIONS",
              "READ_SNAPSHOT");
    }
  }

  @Test
  void keepsPromisesWithStandbysAndResizing() {
    checkReplicatedCluster(40);
  }

  @Test
  @Tag("long")
  void keepsPromisesWithStandbysForSeveralRounds() {
    checkReplicatedCluster(180);
  }

  private static void checkReplicatedCluster(int durationSeconds) {
    try (TestCluster cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(2)
            .withProxies(2)
            .withStandbys(1)
            .start()) {
      CommandResult result =
          cluster.tryCommand(
              "bench",
              "verify",
              "--seed=2",
              "--duration=" + durationSeconds,
              "--clients=2",
              "--faults=kill,stop,pause,old_disk,empty_disk,move,resize,switchover",
              "--history=target/verify-standby-history.jsonl");

      assertThat(result.exitCode()).as("%s%n%s", result.errorOutput(), result.output()).isZero();
    }
  }

  @Test
  void injectsNoFaultWithoutExplicitDataDirectory() {
    CommandResult result = CommandResult.executeCommand("bench", "verify", "--faults=kill");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput()).contains("--faults requires an explicit --data-dir");
  }
}
