package io.kiloshard.tests.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.bench.data.Variant;
import io.kiloshard.bench.run.OperationClass;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the benchmark's checked operations that the main job leaves out, with uuid shard keys. */
class WorkloadVariantsTest {
  private static final String DATASET = " --orders=20000 --merchants=3 --key-type=uuid";
  private static final String CLIENTS = " --warm-up=0 --duration=2 --connections=8";

  @Test
  void answersEveryOperationClassCorrectly() throws SQLException {
    List<String> weights = Stream.of(OperationClass.values()).map(name -> name + "=1").toList();
    String runCommand = "run --mix=" + String.join(",", weights) + DATASET + CLIENTS;
    try (TestCluster cluster = TestCluster.builder().withShards(3).withProxies(2).start()) {
      runBench(cluster, "load" + DATASET);

      assertThat(runBench(cluster, runCommand)).contains(" 0 errors, 0 wrong answers");
      assertThat(runBench(cluster, runCommand + " --simple-protocol"))
          .contains(" 0 errors, 0 wrong answers");
      assertThat(runBench(cluster, "ids --batches" + CLIENTS)).contains("next_id_batch");
      assertThat(runBench(cluster, "deep-page --page=300 --explain" + DATASET))
          .contains("Shards: 3");

      for (Variant variant : List.of(Variant.HOT_STOCK, Variant.MARKETPLACE)) {
        String dataset = " --orders=20000 --variant=" + variant;
        runBench(cluster, "load --replace" + dataset);
        assertThat(cluster.queryShards("SELECT count(*) > 0 FROM orders"))
            .containsOnly(List.of("t"));
        assertThat(runBench(cluster, "run" + dataset + CLIENTS))
            .contains(" 0 errors, 0 wrong answers");
      }
      List<Endpoint> endpoints = cluster.getUrls().stream().map(Endpoint::parse).toList();
      Map<Audit.Total, Long> totals = Audit.readTotals(endpoints.getFirst(), Variant.CHECKOUT);
      cluster.stopNode("proxy-0");
      assertThat(Audit.waitForTotals(endpoints, Variant.CHECKOUT)).isEqualTo(totals);
    }
  }

  private static String runBench(TestCluster cluster, String command) {
    String commandLine = "bench " + command + " --url=" + String.join(",", cluster.getUrls());
    CommandResult result = CommandResult.executeCommand(commandLine.split(" ", -1));
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return result.output();
  }
}
