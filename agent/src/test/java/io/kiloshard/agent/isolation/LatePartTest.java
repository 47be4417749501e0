package io.kiloshard.agent.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** A part with the proposal 90 commits at 150, when the shard's clock is at 200. */
class LatePartTest {
  private final ShardIsolation isolation =
      new ShardIsolation(createHost(), new ShardClock(() -> 0, /* recoveredTimestamp= */ 100));
  private final Fence fence =
      isolation.inheritFence(
          new PreparedName(new TransactionId(1, 1), List.of(1), 90), new WriteSet());

  LatePartTest() {
    isolation.getClock().observeTimestamp(200);
  }

  @Test
  void earlierBaseServesOnlyTimestampsBelowTheCommit() {
    LongPredicate hasCommitsUpTo = isolation.markEndedCommits();

    commitPart();

    assertThat(hasCommitsUpTo.test(149)).isTrue();
    assertThat(hasCommitsUpTo.test(150)).isFalse();
    assertThat(isolation.markEndedCommits().test(150)).isTrue();
  }

  @Test
  void noSnapshotHidesAPartOfAnEarlierEpoch() {
    TimestampHistory history = isolation.getTimestampHistory();
    assertThat(history.awaitXidsAfter(149, Footprint.ALL).join()).isPresent();

    commitPart();

    assertThat(history.awaitXidsAfter(149, Footprint.ALL).join()).isEmpty();
    assertThat(history.awaitXidsAfter(150, Footprint.ALL).join()).isPresent();
  }

  private void commitPart() {
    assertThat(isolation.awaitPreparedCommit(fence, 150)).isCompletedWithValue(150L);
    isolation.removeFence(fence);
  }

  private static IsolationHost createHost() {
    return (IsolationHost)
        Proxy.newProxyInstance(
            IsolationHost.class.getClassLoader(),
            new Class<?>[] {IsolationHost.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getNanos" -> 0L;
                  case "storeCeiling" -> CompletableFuture.allOf();
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
