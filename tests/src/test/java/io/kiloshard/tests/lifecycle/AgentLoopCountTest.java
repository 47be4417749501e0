package io.kiloshard.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgentLoopCountTest {
  private static final String PAGE =
      "SELECT version FROM orders WHERE merchant = 1 ORDER BY id DESC LIMIT 20";

  @Test
  void proxyWithAnotherLoopCountGetsCurrentRows() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().withAgents(1).withSetting(Setting.AGENT_EVENT_LOOPS, 3).start();
        Connection matching = cluster.openConnection(0)) {
      Sql.executeSql(
          matching,
          "CREATE TABLE orders (id int PRIMARY KEY, merchant int, version int) WITH (shard_key = 'id')",
          "CREATE INDEX ON orders (merchant, id)",
          "INSERT INTO orders SELECT n, 1, 0 FROM generate_series(1, 100) n");
      for (int loopCount : List.of(1, 8)) {
        cluster.runCommand("up", "--set=agent_event_loops=" + loopCount);
        cluster.killNode("proxy-1");
        cluster.waitUntilReady();
        try (Connection mismatched = cluster.openConnection(1)) {
          for (int round = 0; round < 5; round++) {
            assertUpdateIsVisible(matching, mismatched);
            assertUpdateIsVisible(mismatched, matching);
            assertUpdateIsVisible(mismatched, mismatched);
          }
        }
      }
    }
  }

  private static void assertUpdateIsVisible(Connection writer, Connection reader)
      throws SQLException {
    assertThat(Sql.executeUpdate(writer, "UPDATE orders SET version = version + 1")).isEqualTo(100);
    String version = Sql.queryString(writer, "SELECT version FROM orders WHERE id = 1");
    assertThat(Sql.queryRows(reader, PAGE)).hasSize(20).containsOnly(List.of(version));
  }
}
