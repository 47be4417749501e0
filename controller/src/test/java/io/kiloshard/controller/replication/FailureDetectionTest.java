package io.kiloshard.controller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.metadata.Versioned;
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

  @Test
  void electsTheRestartedPrimaryIfNoStandbyHasAnAgent() {
    simulation.runForMillis(10_000);
    SimulatedNode primary = simulation.nodes.get(simulation.stored.value().primary());
    simulation.nodes.values().forEach(node -> node.agentResponsive = node.equals(primary));
    simulation.controllers.getFirst().isNewLeader = true;

    primary.running = false;
    simulation.runForMillis(2000);
    assertThat(simulation.stored.value().primary()).isEqualTo(primary.name);
    primary.restartServer();
    simulation.runForMillis(3000);

    assertThat(simulation.stored.value().primary()).isEqualTo(primary.name);
    assertThat(primary.served).isTrue();
  }

  @Test
  void forcesAPrimaryOnceAfterTheLossOfANodeWhoseTermWasNotPublished() {
    simulation.runForMillis(10_000);
    ReplicationState state = simulation.stored.value();
    SimulatedNode primary = simulation.nodes.get(state.primary());
    SimulatedNode lost = simulation.nodes.get(state.promotable().keySet().iterator().next());
    simulation.stored =
        new Versioned<>(
            state.createNextTerm(lost.name, lost.incarnation, 0, state.servedIncarnation()),
            simulation.stored.version() + 1);
    lost.running = false;
    primary.restartServer();
    simulation.controllers.set(0, new SimulatedController(simulation));
    simulation.runForMillis(2000);

    simulation.controllers.getFirst().forcePrimary(state.term(), primary.name);
    simulation.runForMillis(3000);
    assertThat(primary.served).isTrue();

    primary.restartServer();
    simulation.controllers.getFirst().forcePrimary(state.term(), primary.name);
    assertThat(simulation.stored.value().term()).isEqualTo(state.term() + 2);
  }

  @Test
  void reconnectsAStandbyThatStreamsUnderAnOutdatedName() {
    simulation.runForMillis(10_000);
    String name = simulation.stored.value().promotable().keySet().iterator().next();
    SimulatedNode standby = simulation.nodes.get(name);

    standby.restartServer();
    standby.hasOutdatedReceiver = true;
    simulation.runForMillis(3000);

    assertThat(simulation.stored.value().promotable()).containsEntry(name, standby.incarnation);
  }

  @Test
  void degradedPrimaryThatServesAfterAForcedStartCanRestartAlone() {
    simulation.runForMillis(10_000);
    SimulatedNode primary = simulation.nodes.get(simulation.stored.value().primary());
    simulation.nodes.values().forEach(node -> node.running = node.equals(primary));
    simulation.runForMillis(3000);
    simulation.metadataGeneration++;
    simulation.controllers.set(0, new SimulatedController(simulation));
    simulation.runForMillis(1000);

    primary.restartServer();
    simulation.runForMillis(3000);

    assertThat(primary.served).isTrue();
  }

  @Test
  void keepsTheServingPrimaryAfterAForcedStartBesideADeposedOne() {
    SimulatedNode deposed = isolatePrimary();
    simulation.runForMillis(5000);
    String current = simulation.stored.value().primary();
    simulation.metadataGeneration++;
    simulation.controllers.set(0, new SimulatedController(simulation));

    simulation.runForMillis(3000);

    assertThat(simulation.stored.value().primary()).isEqualTo(current).isNotEqualTo(deposed.name);
  }

  @Test
  void publishesTheNextPrimaryAfterTheRecordHasLostPublishedTerms() {
    simulation.runForMillis(10_000);
    String first = simulation.stored.value().primary();
    simulation.publishedShard = simulation.publishedShard.withPrimary(first, 9);
    simulation.runForMillis(3000);

    simulation.nodes.get(first).running = false;
    simulation.runForMillis(3000);

    assertThat(simulation.publishedShard.primary())
        .isEqualTo(simulation.stored.value().primary())
        .isNotEqualTo(first);
  }

  private SimulatedNode isolatePrimary() {
    simulation.runForMillis(10_000);
    SimulatedNode primary = simulation.nodes.get(simulation.stored.value().primary());
    simulation.controllers.getFirst().unreachableNames.add(primary.name);
    return primary;
  }
}
