package io.kiloshard.agent.batch;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskReadLaneTest extends AgentFixture {
  /** The fixture's pool has 9 spare backends. */
  private static final int QUEUE_COUNT = 6;

  /** Spare leases are outside the other quotas, and the change's commit needs a backend too. */
  @Test
  void readsReleaseTheirSpareBackendsWhileASchemaChangeCommits() throws Exception {
    ShardRuntime runtime = agent.getRuntime();
    ShardResources shard = runtime.getService(ShardExecutor.class).getResources();
    // Opens the backends, so that the reads do not approach their queue timeout.
    waitUntil("the pool is idle", () -> countSpareBackends(shard) >= QUEUE_COUNT);
    var commit = new CompletableFuture<ShardReply>();
    List<CompletableFuture<ShardReply>> replies = new ArrayList<>();
    try {
      runtime.callOnLoop(
          () -> {
            var _ = shard.barrier().commitCatalogChange(true, 0, () -> commit);
            for (int index = 0; index < QUEUE_COUNT; index++) {
              replies.add(addReadToNewQueue(shard));
            }
            return true;
          });

      waitUntil("the reads have no backends", () -> countSpareBackends(shard) >= QUEUE_COUNT);
      assertThat(replies).noneMatch(CompletableFuture::isDone);
    } finally {
      runtime.callOnLoop(() -> commit.complete(ShardReply.Completed.ofCommand("COMMIT", 0)));
    }

    for (CompletableFuture<ShardReply> reply : replies) {
      assertThat(reply.get(2, TimeUnit.MINUTES)).isInstanceOf(ShardReply.Completed.class);
    }
  }

  private int countSpareBackends(ShardResources shard) {
    ShardRuntime runtime = shard.runtime();
    BackendPool pool = shard.pool();
    var backends = new ArrayList<Backend>();
    while (runtime.callOnLoop(pool::hasSpareBackend)) {
      backends.add(runtime.awaitOnLoop(() -> pool.acquireBackend(Purpose.SPARE, proxy.settings)));
    }
    return runtime.callOnLoop(
        () -> {
          backends.forEach(backend -> pool.releaseBackend(Purpose.SPARE, backend));
          return backends.size();
        });
  }

  private CompletableFuture<ShardReply> addReadToNewQueue(ShardResources shard) {
    var reply = new CompletableFuture<ShardReply>();
    ShardCall call = ShardCall.ofText(Access.READ, "SELECT 1");
    var request =
        new Execute(
            0, call, proxy.settings, null, BucketSet.of(1), proxy.catalogVersion, null, 0, 1500, 0);
    var profile = new StatementProfile(call.statement());
    var batcher =
        new StatementBatcher(
            shard,
            Lane.DISK_READS,
            new RecentReads(),
            proxy.settings,
            isolated -> isolated.completeWithReply(ShardReply.Completed.ofCommand("SELECT", 0)));
    batcher.addStatement(
        shard
            .requests()
            .addRequest(
                new PendingStatement(shard, this, request, profile, false, reply::complete)));
    return reply;
  }
}
