package io.kiloshard.controller.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.move.MoveRound.ShardPair;
import io.kiloshard.controller.placement.CountBalancerTest;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MoveRoundTest {
  /** Shard {@code bucket % 4} owns each bucket. */
  private static final RoutingTable TABLE = CountBalancerTest.createTable(4, 0);

  private final Map<Integer, BucketReport> reports = new HashMap<>();

  MoveRoundTest() {
    TABLE.shards().forEach(shard -> putReport(shard.id(), List.of()));
  }

  @Test
  void limitsNewPairs() {
    MoveRound round = createRound(Map.of(4, 3, 5, 3, 10, 3));

    assertThat(round.selectAttempts(4, 0, Map.of())).isEmpty();
    assertThat(round.selectAttempts(4, 1, Map.of())).hasSize(1);
  }

  @Test
  void startsWithTheBusiestSource() {
    MoveRound round = createRound(Map.of(4, 3, 5, 3, 10, 3));

    assertThat(round.selectAttempts(1, 1, Map.of(0, 0.9, 1, 1.7, 2, 1.0)))
        .containsOnlyKeys(new ShardPair(1, 3));
  }

  @Test
  void countsRunningAttemptsTowardPairLimit() {
    reportAttempt(2, 3, 10);

    assertThat(
            createRound(Map.of(4, 3, 8, 3, 5, 3, 10, 3))
                .selectAttempts(2, Integer.MAX_VALUE, Map.of()))
        .isEqualTo(
            Map.of(new ShardPair(0, 3), BucketSet.of(4, 8), new ShardPair(2, 3), BucketSet.of(10)));
  }

  @Test
  void requestsRunningAttemptAgainOnlyForMoreBucketsOrAnotherRate() {
    reportAttempt(0, 1, 4);
    MoveRound round = createRound(Map.of(4, 1));
    var pair = new ShardPair(0, 1);

    assertThat(round.isRunning(pair, BucketSet.of(4), 0)).isTrue();
    assertThat(round.isRunning(pair, BucketSet.of(4, 8), 0)).isFalse();
    assertThat(round.isRunning(pair, BucketSet.of(4), 1_000)).isFalse();
  }

  @Test
  void completesMoveOnlyOnReportOfTarget() {
    reports.remove(2);

    assertThat(createRound(Map.of(5, 1, 6, 2, 7, 0)).findObsoleteMoves()).isEqualTo(Map.of(5, 1));
  }

  @Test
  void cancelsAttemptWhoseBucketShouldStay() {
    reportAttempt(0, 1, 4);
    MoveRound round = createRound(Map.of(4, 0, 8, 2));

    assertThat(round.findSourcesToCancel()).containsExactly(0);
    assertThat(round.findObsoleteMoves()).isEmpty();
    assertThat(round.selectAttempts(4, Integer.MAX_VALUE, Map.of())).isEmpty();
  }

  @Test
  void keepsAttemptThatHasReleasedSomeBuckets() {
    reportAttempt(0, 1, 4, 5);

    assertThat(createRound(Map.of(4, 1)).findSourcesToCancel()).isEmpty();
  }

  @Test
  void stopsAllAttemptsWhilePaused() {
    reportAttempt(0, 1, 4);
    var round =
        new MoveRound(
            TABLE, MovePlan.EMPTY.withMoves(Map.of(4, 1, 6, 3)).withPaused(true), reports);

    assertThat(round.findSourcesToCancel()).containsExactly(0);
    assertThat(round.selectAttempts(4, Integer.MAX_VALUE, Map.of())).isEmpty();
    assertThat(round.findObsoleteMoves()).isEmpty();
  }

  private MoveRound createRound(Map<Integer, Integer> targetsByBucket) {
    return new MoveRound(TABLE, MovePlan.EMPTY.withMoves(targetsByBucket), reports);
  }

  private void reportAttempt(int sourceId, int targetId, int... buckets) {
    putReport(
        sourceId,
        List.of(
            new BucketReport.Progress(
                targetId, BucketSet.of(buckets), BucketReport.Phase.COPYING, 0, 0, null)));
  }

  private void putReport(int shardId, List<BucketReport.Progress> attempts) {
    List<BucketOwner> owned = TABLE.getBuckets(shardId).stream().mapToObj(TABLE::getOwner).toList();
    reports.put(shardId, new BucketReport(owned, BucketSet.EMPTY, attempts, null));
  }
}
