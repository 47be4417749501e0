package io.kiloshard.tests.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TestClusterBuilder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repeats {@link PageCacheTest} with one agent caching each listing for all shards. */
class SharedPageCacheTest extends PageCacheTest {
  private static final String SHARD_QUERIES = "kiloshard_shared_page_shard_queries_total";
  private static final String REVOCATIONS = "kiloshard_shared_page_revocations_total";

  SharedPageCacheTest() throws SQLException {}

  @Override
  TestClusterBuilder createBuilder() {
    return TestCluster.builder().withSetting(Setting.SHARED_PAGE_CACHE_MIN_AGENTS, 2);
  }

  @Test
  void statementTimeoutEndsAPageThatWaitsForALock() throws SQLException {
    try (Connection locker = cluster.openConnection();
        Connection waiter = cluster.openConnection()) {
      String page = PAGE.formatted("merchant = %d");
      Sql.executeSql(waiter, "SET statement_timeout = '2s'", page.formatted(50));
      Sql.executeSql(locker, "BEGIN", "ALTER TABLE pages.orders ADD locked int");
      Sql.assertSqlState("57014", waiter, page.formatted(51));
      Sql.executeSql(locker, "ROLLBACK");
    }
  }

  @Test
  void writesRevokeTheLeasesOfAPausedAgentWhosePagesThenShowThem() throws Exception {
    double revocationCount = 0;
    for (int pausedIndex = 0; pausedIndex < 2; pausedIndex++) {
      String pausedAgent = "agent-" + pausedIndex;
      NodeConfig healthyShard =
          cluster.getConfig().getNodes(Role.SHARD).stream()
              .filter(node -> !pausedAgent.equals(node.agent()))
              .findFirst()
              .orElseThrow();
      long buyer;
      try (Connection shard = cluster.openShardConnection(healthyShard.name())) {
        buyer = Sql.queryLong(shard, "SELECT min(buyer) FROM pages.buyers WHERE buyer > 20");
      }
      String insert =
          "INSERT INTO orders VALUES (%1$d, -7001, 0, '2040-01-01Z'), (%1$d, -7002, 1, '2040-01-01Z')"
              .formatted(buyer);
      String delete = "DELETE FROM orders WHERE id IN (-7001, -7002)";
      // Planning would wait for a paused home shard, until the leases have expired by themselves.
      schema.executeOnBoth(insert, delete);
      double initialCount = cluster.sumMetric(Role.AGENT, REVOCATIONS);
      warmCache();

      cluster.pauseNode(pausedAgent);
      try {
        schema.executeOnBoth(insert);
      } finally {
        cluster.resumeNode(pausedAgent);
      }
      revocationCount += cluster.sumMetric(Role.AGENT, REVOCATIONS) - initialCount;

      assertPagesAreCurrent();
      schema.executeOnBoth(delete);
    }
    assertThat(revocationCount).isPositive();
  }

  @Test
  void agentReadsADeepPageWithAnotherSelectListThanItsListing() throws Exception {
    String page =
        "SELECT note, buyer, id FROM pages.orders WHERE merchant = 1 AND (at, id) < ('2025-12-31 23:45:00+00', 0) ORDER BY at DESC, id DESC, buyer DESC LIMIT 20";
    Polling.waitUntil(
        "the caching agent queries the shards",
        () -> {
          warmCache();
          double queryCount = cluster.sumMetric(Role.AGENT, SHARD_QUERIES);
          assertThat(Sql.queryRows(reader, page))
              .hasSize(20)
              .isEqualTo(Sql.queryRows(schema.getOracleConnection(), page));
          return cluster.sumMetric(Role.AGENT, SHARD_QUERIES) > queryCount;
        });
  }

  @Test
  void pagesShowTheFirstWritesAfterARestart() throws SQLException {
    for (String nodeName : List.of("agent-0", "shard-1")) {
      warmCache();
      cluster.killNode(nodeName);
      cluster.waitUntilReady();
      schema.executeOnBoth("UPDATE orders SET note = '" + nodeName + "'");
      assertPagesAreCurrent();
    }
  }
}
