package io.kiloshard.tests.paging;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TestClusterBuilder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repeats {@link PageCacheTest} with one agent caching each listing for all shards. */
class SharedPageCacheTest extends PageCacheTest {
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
