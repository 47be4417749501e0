package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SchemaLocksTest {
  private static final TableName TABLE = new TableName("public", "locked");

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final SchemaLocks locks = new SchemaLocks(channel.eventLoop());

  @Test
  void holdsOnlyStatementsOnTheLockedTableWithoutALockTimeout() {
    channel.freezeTime();
    locks.addLock(TABLE);
    CompletableFuture<Void> release = awaitRelease(TABLE, Map.of());

    assertThat(release).isNotDone();
    assertThat(awaitRelease(new TableName("public", "other"), Map.of())).isDone();
    assertThat(awaitRelease(TABLE, Map.of("lock_timeout", "10ms"))).isDone();
    locks.removeLock(TABLE);
    channel.runPendingTasks();
    assertThat(release).isDone();
  }

  @Test
  void leavesALongWaitToPostgres() {
    locks.addLock(TABLE);
    CompletableFuture<Void> release = awaitRelease(TABLE, Map.of());

    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();

    assertThat(release).isDone();
    assertThat(awaitRelease(TABLE, Map.of())).isDone();
  }

  private CompletableFuture<Void> awaitRelease(TableName table, Map<String, String> settings) {
    ShardCall call =
        ShardCall.ofText(ShardStatement.Access.READ, "SELECT")
            .withEffects(new Effects(List.of(table), List.of(), Set.of()));
    return locks.awaitRelease(
        new ShardRequest.Execute(
            0, call, new SessionSettings("user", settings), null, BucketSet.ALL, 1, null, 0, 0, 0));
  }
}
