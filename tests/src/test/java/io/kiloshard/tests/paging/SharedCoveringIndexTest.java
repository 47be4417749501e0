package io.kiloshard.tests.paging;

import io.kiloshard.core.config.Setting;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TestClusterBuilder;
import java.sql.SQLException;

/** Repeats {@link CoveringIndexTest} with one agent confirming each page for all shards. */
class SharedCoveringIndexTest extends CoveringIndexTest {
  SharedCoveringIndexTest() throws SQLException {}

  @Override
  TestClusterBuilder createBuilder() {
    return TestCluster.builder().withSetting(Setting.SHARED_PAGE_CACHE_MIN_AGENTS, 2);
  }
}
