package io.kiloshard.controller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.replication.FailoverSimulation.Defect;
import io.kiloshard.controller.replication.NodeStatus.BackendCounts;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Gives the production replicator verdicts about its machines, on the simulated clock. */
class SlowReplicaTest {
  private static final String PRIMARY = "replica-0";
  private static final String STANDBY = "replica-1";
  private static final String SECOND_STANDBY = "replica-2";

  @Test
  void staysSafeAndRecoversWhateverTheVerdictsAre() {
    IntStream.range(0, 1200)
        .parallel()
        .forEach(
            seed -> {
              var simulation = new FailoverSimulation(seed, Defect.NONE);
              simulation.enableSlowMachines();
              assertThat(simulation.findViolations()).as("seed %d", seed).isEmpty();
            });
  }

  @Test
  void leavesASlowPrimaryOnceAndKeepsItAsTheOnlyStandby() {
    FailoverSimulation simulation = startShard(1);
    long term = getState(simulation).term();

    simulation.setSlowNodes(Set.of(PRIMARY), false, 1000);
    simulation.runForMillis(600_000);

    assertThat(getState(simulation).primary()).isEqualTo(STANDBY);
    assertThat(getState(simulation).term()).isEqualTo(term + 1);
    assertThat(getState(simulation).promotable()).containsOnlyKeys(PRIMARY);
  }

  @Test
  void keepsASlowPrimaryWithoutAHealthyStandby() {
    FailoverSimulation simulation = startShard(1);
    ReplicationState before = getState(simulation);

    simulation.health = new ShardHealth(Set.of(PRIMARY), Set.of(), true, 1000);
    simulation.runForMillis(60_000);

    assertThat(getState(simulation).term()).isEqualTo(before.term());
  }

  @Test
  void backsOffWhileTheVerdictFollowsThePrimary() {
    FailoverSimulation simulation = startShard(1);
    long term = getState(simulation).term();

    for (int second = 0; second < 600; second++) {
      simulation.setSlowNodes(Set.of(getState(simulation).primary()), false, 1000);
      simulation.runForMillis(1000);
    }

    // At 0, 15, 45, 105, 225 and 465 s.
    assertThat(getState(simulation).term()).isEqualTo(term + 6);
  }

  @Test
  void failsOverWhileTheDrainHasNoReply() {
    FailoverSimulation simulation = startDrain();
    long term = getState(simulation).term();

    simulation.controllers.getFirst().unreachableNames.add(PRIMARY);
    simulation.runForMillis(3000);
    assertThat(getState(simulation).primary()).isEqualTo(STANDBY);

    simulation.controllers.getFirst().unreachableNames.clear();
    simulation.setSlowNodes(Set.of(), false, 1000);
    simulation.runForMillis(10_000);
    assertThat(getState(simulation).promotable()).containsOnlyKeys(PRIMARY);
    simulation.drainReply.complete(true);
    simulation.runForMillis(10_000);
    assertThat(getState(simulation).term()).as("after the late reply").isEqualTo(term + 1);
  }

  @Test
  void keepsThePrimaryRunningIfTheSuccessorIsLostDuringTheDrain() {
    FailoverSimulation simulation = startDrain();
    long incarnation = simulation.nodes.get(PRIMARY).incarnation;

    simulation.nodes.get(STANDBY).running = false;
    simulation.drainReply.complete(true);
    simulation.runForMillis(5000);

    assertThat(simulation.nodes.get(PRIMARY).incarnation).isEqualTo(incarnation);
    assertThat(simulation.nodes.get(PRIMARY).configuredStandbys).isEmpty();
  }

  @Test
  void backsOffAfterAFailedDrainButNotAfterADeclinedOne() {
    FailoverSimulation simulation = startDrain();

    simulation.drainReply.completeExceptionally(new TimeoutException());
    simulation.runForMillis(60_000);
    // At 0, 15 and 45 s.
    assertThat(simulation.drainRequestCount).isEqualTo(3);

    simulation.drainReply = CompletableFuture.completedFuture(false);
    simulation.runForMillis(600_000);
    assertThat(getState(simulation).primary()).isEqualTo(PRIMARY);

    simulation.drainReply = CompletableFuture.completedFuture(true);
    simulation.runForMillis(2000);
    assertThat(getState(simulation).primary()).isEqualTo(STANDBY);
  }

  @Test
  void waitsForASlowStandbyWhileTheOtherHasNoAgent() {
    FailoverSimulation simulation = startShard(2);
    simulation.setSlowNodes(Set.of(STANDBY), false, 1000);
    simulation.runForMillis(5000);

    simulation.nodes.get(SECOND_STANDBY).agentResponsive = false;
    simulation.runForMillis(5000);
    simulation.nodes.get(PRIMARY).running = false;
    simulation.runForMillis(5000);

    assertThat(getState(simulation).primary()).isEqualTo(STANDBY);
  }

  @Test
  void leavesOutASlowStandbyOnlyWhileAnotherRemains() {
    FailoverSimulation simulation = startShard(2);

    simulation.setSlowNodes(Set.of(STANDBY), false, 1000);
    simulation.runForMillis(60_000);
    assertThat(getState(simulation).promotable()).containsOnlyKeys(SECOND_STANDBY);
    assertThat(simulation.nodes.get(PRIMARY).configuredStandbys).hasSize(1);

    simulation.nodes.get(SECOND_STANDBY).running = false;
    simulation.runForMillis(5000);
    assertThat(getState(simulation).promotable()).containsOnlyKeys(STANDBY);
  }

  @Test
  void keepsOneOfTwoSlowStandbys() {
    FailoverSimulation simulation = startShard(2);

    simulation.setSlowNodes(Set.of(STANDBY, SECOND_STANDBY), false, 1000);
    simulation.runForMillis(60_000);

    assertThat(getState(simulation).promotable()).hasSize(1);
  }

  @Test
  void keepsTheOnlyStandbyUnlessItIsSlowAndCausesALastingBacklog() {
    FailoverSimulation simulation = startShard(1);
    ReplicationState before = getState(simulation);

    simulation.setSlowNodes(Set.of(), true, 1000);
    simulation.runForMillis(60_000);
    assertThat(getState(simulation)).as("overload").isEqualTo(before);

    for (int burstCount = 0; burstCount < 10; burstCount++) {
      simulation.setSlowNodes(Set.of(STANDBY), true, 1000);
      simulation.runForMillis(1500);
      simulation.setSlowNodes(Set.of(STANDBY), false, 1000);
      simulation.runForMillis(500);
    }
    assertThat(getState(simulation)).as("bursts").isEqualTo(before);

    simulation.nodes.get(PRIMARY).backends = new BackendCounts(1, 6);
    simulation.setSlowNodes(Set.of(STANDBY), true, 1000);
    simulation.runForMillis(60_000);
    assertThat(getState(simulation)).as("overload beside a slow standby").isEqualTo(before);
  }

  @Test
  void releasesTheOnlyStandbyUntilItRecoversOrTheLoadFalls() {
    for (boolean recovers : new boolean[] {true, false}) {
      FailoverSimulation simulation = startShard(1);

      simulation.setSlowNodes(Set.of(STANDBY), true, 1000);
      simulation.runForMillis(2500);
      assertThat(getState(simulation).promotable()).isEmpty();
      simulation.setSlowNodes(Set.of(STANDBY), false, 2000);
      simulation.runForMillis(120_000);
      assertThat(getState(simulation).promotable()).isEmpty();

      simulation.setSlowNodes(recovers ? Set.of() : Set.of(STANDBY), false, recovers ? 2000 : 400);
      simulation.runForMillis(recovers ? 2000 : 32_000);
      assertThat(getState(simulation).promotable()).containsOnlyKeys(STANDBY);
    }
  }

  /** Returns a shard with one standby, whose slow primary has yet to reply to the drain. */
  private static FailoverSimulation startDrain() {
    FailoverSimulation simulation = startShard(1);
    simulation.drainReply = new CompletableFuture<>();
    simulation.setSlowNodes(Set.of(PRIMARY), false, 1000);
    simulation.runForMillis(1000);
    assertThat(simulation.drainRequestCount).isOne();
    return simulation;
  }

  static FailoverSimulation startShard(int standbyCount) {
    FailoverSimulation simulation =
        IntStream.range(0, 100)
            .mapToObj(seed -> new FailoverSimulation(seed, Defect.NONE))
            .filter(candidate -> candidate.nodes.size() == standbyCount + 1)
            .findFirst()
            .orElseThrow();
    simulation.runForMillis(10_000);
    assertThat(getState(simulation).primary()).isEqualTo(PRIMARY);
    assertThat(getState(simulation).promotable()).hasSize(standbyCount);
    return simulation;
  }

  private static ReplicationState getState(FailoverSimulation simulation) {
    return simulation.stored.value();
  }
}
