package io.kiloshard.controller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.replication.FailoverSimulation.Defect;
import io.kiloshard.core.zone.Zones;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chooses between two promotable standbys, on the simulated clock. */
class ZonePreferenceTest {
  private static final String PRIMARY = "replica-0";

  @Test
  void staysSafeAndRecoversWithZones() {
    IntStream.range(0, 600)
        .parallel()
        .forEach(
            seed -> {
              var simulation = new FailoverSimulation(seed, Defect.NONE);
              simulation.zones = new Zones(Map.of("replica-" + seed % 3, "remote"));
              assertThat(simulation.findViolations()).as("seed %d", seed).isEmpty();
            });
  }

  @ParameterizedTest
  @CsvSource({"replica-1", "replica-2"})
  void failsOverToAnotherZone(String remoteName) {
    FailoverSimulation simulation = startShard(remoteName);

    losePrimary(simulation);

    assertThat(simulation.stored.value().primary()).isEqualTo(remoteName);
  }

  @ParameterizedTest
  @CsvSource({"replica-1, replica-2", "replica-2, replica-1"})
  void failsOverWithinTheZoneIfTheOtherMachineIsSlow(String remoteName, String localName) {
    FailoverSimulation simulation = startShard(remoteName);
    simulation.setSlowNodes(Set.of(remoteName), false, 1000);

    losePrimary(simulation);

    assertThat(simulation.stored.value().primary()).isEqualTo(localName);
  }

  @ParameterizedTest
  @CsvSource({"replica-1, replica-2", "replica-2, replica-1"})
  void switchesOverWithinTheZone(String remoteName, String localName) {
    FailoverSimulation simulation = startShard(remoteName);

    simulation.controllers.getFirst().startSwitchover();
    simulation.runForMillis(10_000);

    assertThat(simulation.stored.value().primary()).isEqualTo(localName);
  }

  private static void losePrimary(FailoverSimulation simulation) {
    simulation.controllers.getFirst().unreachableNames.add(PRIMARY);
    simulation.runForMillis(5000);
  }

  private static FailoverSimulation startShard(String remoteName) {
    FailoverSimulation simulation = SlowReplicaTest.startShard(2);
    simulation.zones = new Zones(Map.of(remoteName, "remote"));
    simulation.runForMillis(1000);
    return simulation;
  }
}
