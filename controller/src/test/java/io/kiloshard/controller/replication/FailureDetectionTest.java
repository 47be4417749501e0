package io.kiloshard.controller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Times the production replicator on the simulated clock. */
class FailureDetectionTest {
  private final FailoverSimulation simulation =
      new FailoverSimulation(0, FailoverSimulation.Defect.NONE);

  @Test
  void waitsForTheLeasesWhileItDetectsALostPrimary() {
    SimulatedNode primary = isolatePrimary();
    primary.replicationPartitioned = true;

    simulation.runForMillis(900);
    SimulatedNode successor = simulation.nodes.get(simulation.stored.value().primary());
    assertThat(successor).isNotEqualTo(primary);
    assertThat(successor.served).isFalse();
    simulation.runForMillis(500);
    assertThat(successor.served).isTrue();
  }

  @Test
  void keepsAnUnreachablePrimaryLongerWhileItsWalArrives() {
    SimulatedNode primary = isolatePrimary();

    simulation.runForMillis(2000);
    assertThat(simulation.stored.value().primary()).isEqualTo(primary.name);
    simulation.runForMillis(500);
    assertThat(simulation.stored.value().primary()).isNotEqualTo(primary.name);
  }

  private SimulatedNode isolatePrimary() {
    simulation.runForMillis(10_000);
    SimulatedNode primary = simulation.nodes.get(simulation.stored.value().primary());
    simulation.controllers.getFirst().unreachableNames.add(primary.name);
    return primary;
  }
}
