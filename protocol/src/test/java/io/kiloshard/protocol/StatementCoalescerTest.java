package io.kiloshard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatementCoalescerTest {
  private static final ShardReply COMPLETED = ShardReply.Completed.ofCommand("SELECT 0", 0);
  private static final ShardReply UNSENT =
      new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE);
  private static final ShardRequest READ =
      new ShardRequest.Execute(
          0,
          new ShardCall(ShardStatement.of(ShardStatement.Access.READ, "SELECT"), Parameters.EMPTY),
          new SessionSettings("user", Map.of()),
          null,
          BucketSet.ALL,
          1,
          null,
          1,
          0,
          0);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<ShardRequest> sentRequests = new ArrayList<>();
  private final Queue<CompletableFuture<ShardReply>> pendingReplies = new ArrayDeque<>();
  private final StatementCoalescer coalescer =
      new StatementCoalescer(channel.eventLoop(), this::transmitRequest);
  private boolean isClosed;

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
    coalescer.setAgentBusy(true);
  }

  @Test
  void spacesGroupsByTheQueueingDelay() {
    receiveSlowReplies(4, 120);
    coalescer.sendRequest(READ);
    coalescer.sendRequest(READ);
    CompletableFuture<ShardReply> lastReply = coalescer.sendRequest(READ);

    advanceMillis(99);
    assertThat(sentRequests).hasSize(1);
    advanceMillis(1);
    assertThat(sentRequests).hasSize(3);
    pendingReplies.forEach(reply -> reply.complete(COMPLETED));
    assertThat(lastReply).isCompletedWithValue(COMPLETED);
  }

  @Test
  void fewSlowStatementsDelayNoOther() {
    receiveSlowReplies(3, 5_000);
    coalescer.sendRequest(READ);
    coalescer.sendRequest(READ);

    assertThat(sentRequests).hasSize(2);
  }

  @Test
  void slowStatementsOfAnIdleHostDelayNoOther() {
    receiveSlowReplies(4, 5_000);
    coalescer.setAgentBusy(false);
    coalescer.sendRequest(READ);
    coalescer.sendRequest(READ);

    assertThat(sentRequests).hasSize(2);
  }

  @Test
  void cancellationFollowsItsHeldStatementAtOnce() {
    receiveSlowReplies(4, 120);
    coalescer.sendRequest(READ);
    coalescer.sendRequest(READ);
    var cancel = new ShardRequest.Cancel(0, 1);
    coalescer.sendRequest(cancel);

    assertThat(sentRequests).containsExactly(READ, READ, cancel);
  }

  @Test
  void lostConnectionReturnsAllHeldStatementsAsUnsent() {
    receiveSlowReplies(4, 120);
    coalescer.sendRequest(READ);
    List<CompletableFuture<ShardReply>> replies =
        Stream.generate(() -> coalescer.sendRequest(READ)).limit(20_000).toList();

    isClosed = true;
    pendingReplies.remove().complete(UNSENT);

    assertThat(replies).allMatch(reply -> UNSENT.equals(reply.getNow(COMPLETED)));
  }

  private void receiveSlowReplies(int count, long latencyMillis) {
    for (int index = 0; index < count; index++) {
      coalescer.sendRequest(READ);
      advanceMillis(latencyMillis);
      pendingReplies.remove().complete(COMPLETED);
    }
    sentRequests.clear();
  }

  private void advanceMillis(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }

  private CompletableFuture<ShardReply> transmitRequest(ShardRequest request) {
    if (isClosed) {
      return CompletableFuture.completedFuture(UNSENT);
    }
    var reply = new CompletableFuture<ShardReply>();
    sentRequests.add(request);
    pendingReplies.add(reply);
    return reply;
  }
}
