package io.kiloshard.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplyDelaysTest {
  private long nowNanos;
  private boolean needsCoalescing = true;
  private final ReplyDelays delays =
      new ReplyDelays(() -> needsCoalescing, () -> nowNanos, new SimpleMeterRegistry());

  @Test
  void delaysOnlyRepeatedlyLateRepliesThatOthersFollow() {
    assertThat(computeDelaysMillis(ShardStatement.Access.READ, 120)).containsExactly(0L, 50L, 0L);
    assertThat(computeDelaysMillis(ShardStatement.Access.READ, 15)).containsOnly(0L);
    assertThat(computeDelaysMillis(ShardStatement.Access.READ, 5000)).containsExactly(0L, 100L, 0L);
  }

  @Test
  void delaysNoDdlAndNothingOnAnIdleHost() {
    assertThat(computeDelaysMillis(ShardStatement.Access.DDL, 120)).containsOnly(0L);
    needsCoalescing = false;
    assertThat(computeDelaysMillis(ShardStatement.Access.READ, 120)).containsOnly(0L);
  }

  /** Returns the delays of three requests that arrive and finish together. */
  private List<Long> computeDelaysMillis(ShardStatement.Access access, long latencyMillis) {
    var call = new ShardCall(ShardStatement.of(access, ""), Parameters.EMPTY);
    var settings = new SessionSettings("user", Map.of());
    var request =
        new ShardRequest.Execute(0, call, settings, null, BucketSet.ALL, 1, null, 1, 0, 0);
    List<LongSupplier> replies =
        Stream.generate(() -> delays.startRequest(request)).limit(3).toList();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(latencyMillis);
    return replies.stream().map(reply -> TimeUnit.NANOSECONDS.toMillis(reply.getAsLong())).toList();
  }
}
