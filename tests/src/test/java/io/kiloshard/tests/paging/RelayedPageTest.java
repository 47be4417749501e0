package io.kiloshard.tests.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Reads a busy listing through agents that forward its pages to the caching agent. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RelayedPageTest {
  private static final String PAGE =
      "SELECT id, version FROM orders WHERE merchant = 1 ORDER BY id DESC LIMIT 20";
  private static final String RELAYED_PAGES = "kiloshard_shared_page_relayed_pages_total";
  private static final int ROW_COUNT = 20;

  /**
   * A proxy with 32 event loops uses up to 8 relays. At one relay for each 2 pages a second, it
   * does so from 4 to 17 pages a second. This interval keeps the rate below the upper bound.
   */
  private static final long PAGE_INTERVAL_MILLIS = 65;

  // A caching agent needs four times the mean shard's share of the pages.
  private final TestCluster cluster =
      TestCluster.builder()
          .withShards(6)
          .withAgents(2)
          .withProxies(1)
          .withSetting(Setting.SHARED_PAGE_CACHE_MIN_AGENTS, 2)
          .withSetting(Setting.SHARED_PAGE_RELAY_RATE, 2)
          .withSetting(Setting.PROXY_EVENT_LOOPS, 32)
          .start();
  private final Connection reader = cluster.openConnection();
  private final Connection writer = cluster.openConnection();
  private final int[] versions = new int[ROW_COUNT];
  private int writeCount;

  RelayedPageTest() throws SQLException {
    Sql.executeSql(
        writer,
        "CREATE TABLE orders (id int PRIMARY KEY, merchant int NOT NULL, version int NOT NULL) WITH (shard_key = 'id')",
        "CREATE INDEX ON orders (merchant, id)",
        "INSERT INTO orders SELECT n, 1, 0 FROM generate_series(0, %d) n".formatted(ROW_COUNT - 1));
  }

  @AfterAll
  void stopCluster() throws SQLException {
    try (cluster;
        reader) {
      writer.close();
    }
  }

  @Test
  void relayedPagesShowEveryAcknowledgedWrite() throws Exception {
    assertRelayedPagesAreCurrent(ROW_COUNT);
  }

  @Test
  void pagesUseRelaysAgainAfterEachAgentRestarts() throws Exception {
    assertRelayedPagesAreCurrent(4);
    for (NodeConfig agent : cluster.getConfig().getNodes(Role.AGENT)) {
      cluster.killNode(agent.name());
      cluster.waitUntilReady();
      assertRelayedPagesAreCurrent(4);
    }
  }

  @Test
  void statementTimeoutEndsARelayedPageThatWaitsForALock() throws Exception {
    Polling.waitUntil(
        "a relayed page times out",
        () -> {
          assertRelayedPagesAreCurrent(1);
          double initialCount = countRelayedPages();
          Sql.executeSql(writer, "BEGIN", "LOCK TABLE orders");
          try {
            Sql.executeSql(reader, "SET statement_timeout = '500ms'");
            Sql.assertSqlState("57014", reader, PAGE);
          } finally {
            Sql.executeSql(writer, "ROLLBACK");
            Sql.executeSql(reader, "RESET statement_timeout");
          }
          return countRelayedPages() > initialCount;
        });
    assertRelayedPagesAreCurrent(1);
  }

  /** Checks a page after each write, until relays have forwarded {@code pageCount} of them. */
  private void assertRelayedPagesAreCurrent(int pageCount) throws Exception {
    double expectedCount = countRelayedPages() + pageCount;
    Polling.waitUntil(
        "relays forward " + pageCount + " pages",
        () -> {
          for (int index = 0; index < 8; index++) {
            Thread.sleep(PAGE_INTERVAL_MILLIS);
            assertThatNoException().isThrownBy(this::assertPageShowsNextWrite);
          }
          return countRelayedPages() >= expectedCount;
        });
  }

  private void assertPageShowsNextWrite() throws SQLException {
    int id = writeCount++ % ROW_COUNT;
    Sql.executeUpdate(writer, "UPDATE orders SET version = ? WHERE id = ?", ++versions[id], id);
    assertThat(Sql.queryRows(reader, PAGE)).isEqualTo(listExpectedRows());
  }

  private List<List<String>> listExpectedRows() {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(id -> List.of(String.valueOf(id), String.valueOf(versions[id])))
        .toList()
        .reversed();
  }

  private double countRelayedPages() throws IOException, InterruptedException {
    return cluster.sumMetric(Role.AGENT, RELAYED_PAGES);
  }
}
