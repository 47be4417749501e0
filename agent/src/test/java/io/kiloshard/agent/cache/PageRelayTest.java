package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.ShardReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PageRelayTest {
  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 2, 4, 1 << 20, 300);
  private final List<ShardReply> replies = new ArrayList<>();

  @Test
  void forwardsCurrentPagesInGroups() {
    simulation.isRelayed = true;
    for (int index = 0; index < 1_000; index++) {
      simulation.startWrite(3L * simulation.random.nextInt(20), false, false);
      simulation.runAllEvents();
      simulation.startRead(0, NO_CURSOR, 20);
      advanceMicros(200);
    }
    advanceMicros(2_000);

    assertThat(simulation.relayedNanos).hasSize(1_000);
    assertThat(simulation.relayedNanos.stream().distinct().count()).isBetween(90L, 102L);
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Test
  void cancellationDoesNotWaitForTheCachingAgent() {
    simulation.isRelayed = true;
    simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 20), replies::add);

    simulation.cancelRelayedReads();
    assertThat(replies).containsExactly(PageRead.DECLINED);

    advanceMicros(2_000);
    assertThat(replies).hasSize(1);
  }

  @Test
  void lostConnectionFailsItsPages() {
    simulation.isRelayed = true;
    simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 20), replies::add);
    simulation.channel.runPendingTasks();

    simulation.partitionConnection();
    simulation.closePartitionedConnections();
    simulation.runAllEvents();

    assertThat(replies).containsExactly(new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
  }

  @Test
  void cachingAgentAsksForRelaysOnlyWhileItIsBusy() {
    simulation.cachingIndex = 0;

    assertThat(readForASecond(/* gapMicros= */ 250)).isZero();
    assertThat(readForASecond(/* gapMicros= */ 90)).isEqualTo(4);
    assertThat(readForASecond(/* gapMicros= */ 1_000)).isZero();
  }

  /** Returns the relay count of the last page. */
  private int readForASecond(long gapMicros) {
    for (long micros = 0; micros < 1_100_000; micros += gapMicros) {
      simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 20), replies::add);
      advanceMicros(gapMicros);
    }
    return ((ShardReply.Page) replies.getLast()).relayCount();
  }

  private void advanceMicros(long micros) {
    simulation.channel.advanceTimeBy(micros, TimeUnit.MICROSECONDS);
    simulation.runAllEvents();
  }
}
