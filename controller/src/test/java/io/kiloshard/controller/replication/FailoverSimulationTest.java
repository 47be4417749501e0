package io.kiloshard.controller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.replication.FailoverSimulation.Defect;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailoverSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("failover.seeds", 1200);

  /** About one schedule in 2,000 shows an unreported final replay. */
  private static final int RARE_DEFECT_SEED_COUNT = 5 * SEED_COUNT;

  @Test
  void losesNoWriteServesNoStaleReadAndRecovers() {
    long termCount =
        IntStream.range(0, RARE_DEFECT_SEED_COUNT)
            .parallel()
            .mapToLong(
                seed -> {
                  var simulation = new FailoverSimulation(seed, Defect.NONE);
                  assertThat(simulation.findViolations()).as("seed %d", seed).isEmpty();
                  return simulation.stored.value().term();
                })
            .sum();
    assertThat(termCount).isGreaterThan(5L * RARE_DEFECT_SEED_COUNT);
  }

  @Test
  void staysSafeAndRecoversWhileStandbysAreRemoved() {
    int removalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new FailoverSimulation(seed, Defect.NONE);
      simulation.enableStandbyRemoval();
      assertThat(simulation.findViolations()).as("seed %d", seed).isEmpty();
      removalCount += simulation.removalCount;
    }
    assertThat(removalCount).isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void staysSafeAndRecoversAfterForcedStartsWithAnOldRecord() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new FailoverSimulation(seed, Defect.NONE);
      simulation.enableMetadataLoss();
      assertThat(simulation.findViolations()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void divergedOldDiskLosesTheElectionWithACurrentMissingOrOldRecord() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(
              new FailoverSimulation(seed, Defect.NONE)
                  .findViolationsAfterDivergence(state -> state))
          .isEmpty();
      assertThat(
              new FailoverSimulation(seed, Defect.NONE)
                  .findViolationsAfterDivergence(
                      _ -> ReplicationState.createInitial(1, "replica-0")))
          .isEmpty();
      var simulation = new FailoverSimulation(seed, Defect.NONE);
      simulation.runForMillis(10_000);
      ReplicationState current = simulation.stored.value();
      ReplicationState degraded = current.withPromotable(current.primaryIncarnation(), Map.of(), 0);
      assertThat(simulation.findViolationsAfterDivergence(_ -> degraded)).isEmpty();
    }
  }

  @Test
  void servesNoStaleReadAfterPromotingAStandbyWhoseReplayLags() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(new FailoverSimulation(seed, Defect.NONE).findViolationsWithPausedReplay())
          .isEmpty();
    }
    assertThat(
            IntStream.range(0, 10)
                .boxed()
                .flatMap(
                    seed ->
                        new FailoverSimulation(seed, Defect.FINAL_REPLAY_NOT_REPORTED)
                            .findViolationsWithPausedReplay().stream()))
        .anyMatch(violation -> violation.startsWith("stale read"));
  }

  @Test
  void standbyBecomesPromotableOnlyOnceTheRunningActivationHasALease() {
    var simulation = new FailoverSimulation(0, Defect.NONE);
    while (simulation.stored.value().promotable().isEmpty()) {
      // An activation takes its lease from the setting that it finds on the server.
      simulation.nodes.values().stream()
          .filter(node -> node.configuredStandbys.isEmpty())
          .forEach(node -> node.leaseEnabled = false);
      simulation.runForMillis(100);
    }

    assertThat(simulation.nodes.get(simulation.stored.value().primary()).leaseEnabled).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void detectsViolationWhenRuleIsBroken(Defect defect) {
    int seedCount =
        defect == Defect.FINAL_REPLAY_NOT_REPORTED ? RARE_DEFECT_SEED_COUNT : SEED_COUNT;
    var violations =
        IntStream.range(0, seedCount)
            .parallel()
            .boxed()
            .flatMap(seed -> new FailoverSimulation(seed, defect).findViolations().stream());
    String expected =
        defect == Defect.PROMOTION_NOT_FENCED || defect == Defect.FINAL_REPLAY_NOT_REPORTED
            ? "stale read"
            : "lost write";
    assertThat(violations.anyMatch(violation -> violation.startsWith(expected))).isTrue();
  }
}
