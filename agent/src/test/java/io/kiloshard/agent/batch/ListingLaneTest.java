package io.kiloshard.agent.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ListingLaneTest extends AgentFixture {
  private static final int BACKLOG_COUNT = 2_000;

  @Test
  void queryOfAListingOvertakesABacklog() throws Exception {
    ShardResources shard = agent.getRuntime().getService(ShardExecutor.class).getResources();
    var replyCount = new AtomicInteger();
    var listingIndex = new CompletableFuture<Integer>();
    var lastIndex = new CompletableFuture<Integer>();
    shard
        .runtime()
        .getEventLoop()
        .submit(
            () -> {
              var queues =
                  new BatchQueues(
                      shard,
                      statement -> statement.completeWithError(new SqlException("XX123", "alone")));
              for (int index = 0; index < BACKLOG_COUNT; index++) {
                queues.addStatement(createRead(shard, null, replyCount::incrementAndGet));
              }
              // The event loop sends no batch meanwhile, so the queue reaches this delay.
              Thread.sleep(20);
              queues.addStatement(
                  createRead(shard, null, () -> lastIndex.complete(replyCount.get())));
              queues.addStatement(
                  createRead(
                      shard, ReadScope.ofPage(1L), () -> listingIndex.complete(replyCount.get())));
              return null;
            })
        .get();

    assertThat(lastIndex.get(2, TimeUnit.MINUTES)).isGreaterThan(BACKLOG_COUNT / 2);
    assertThat(listingIndex.get(2, TimeUnit.MINUTES)).isLessThan(lastIndex.get() * 3 / 4);
  }

  private PendingStatement createRead(
      ShardResources shard, ReadScope scope, Runnable replyListener) {
    ShardCall call = ShardCall.ofText(Access.READ, "SELECT pg_sleep(0.001)");
    var request =
        new Execute(
            0,
            call,
            proxy.settings,
            null,
            BucketSet.of(1),
            proxy.catalogVersion,
            null,
            0,
            1500,
            0,
            scope,
            0,
            false,
            /* deadlineTime= */ 0);
    return shard
        .requests()
        .addRequest(
            new PendingStatement(
                shard,
                this,
                request,
                new StatementProfile(call.statement()),
                false,
                _ -> replyListener.run()));
  }
}
