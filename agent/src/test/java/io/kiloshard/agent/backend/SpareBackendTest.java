package io.kiloshard.agent.backend;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.core.config.Setting;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class SpareBackendTest extends AgentFixture {
  @Test
  void spareLeasesExceedTheLimitOfBatchesAndLeaveThemBackends() {
    ShardRuntime runtime = agent.getRuntime();
    BackendPool pool = AgentLoad.getPool(runtime);
    int maxConnections = runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS);
    var backends = new ArrayList<Backend>();
    try {
      while (runtime.callOnLoop(pool::hasSpareBackend)) {
        backends.add(runtime.awaitOnLoop(() -> pool.acquireBackend(Purpose.SPARE, proxy.settings)));
      }

      assertThat(backends).hasSizeBetween(maxConnections / 3, maxConnections / 2);
      assertThat(proxy.runWrite("INSERT INTO items VALUES (1)")).isEqualTo("INSERT 0 1");
      assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("1");
    } finally {
      runtime.callOnLoop(
          () -> {
            backends.forEach(backend -> pool.releaseBackend(Purpose.SPARE, backend));
            return true;
          });
    }
  }
}
