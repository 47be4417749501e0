package io.kiloshard.id;

import static io.kiloshard.id.SimulatedIdService.WITNESS_ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Address;
import io.kiloshard.id.SimulatedIdService.ServerProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs competing processes of one server number, and checks the order of their IDs at every tick.
 */
class SuccessionSimulationTest {
  private static final int TICK_MILLIS = 500;

  private final Simulation simulation = new Simulation(0);

  @Test
  void serverWithoutZooKeeperIssuesWhileOneWitnessConfirmsIt() {
    ServerProcess process = simulation.startIssuingProcess();

    simulation.withoutMetadata.add(process);
    process.unreachableWitnesses.add(WITNESS_ADDRESSES.getFirst());
    simulation.runSeconds(60);

    assertThat(process.fence.isOpen()).isTrue();
  }

  @Test
  void replacedServerWithoutZooKeeperStopsBeforeItsSuccessorIssues() {
    ServerProcess replaced = simulation.startIssuingProcess();
    simulation.withoutMetadata.add(replaced);

    simulation.startIssuingProcess();

    assertThat(replaced.fence.isOpen()).isFalse();
  }

  @Test
  void successorWaitsForAWitnessThatOnlyItsPredecessorReaches() {
    ServerProcess replaced = simulation.startIssuingProcess();
    simulation.withoutMetadata.add(replaced);
    ServerProcess successor = simulation.startProcess();

    successor.unreachableWitnesses.add(WITNESS_ADDRESSES.getFirst());
    simulation.runSeconds(60);

    assertThat(replaced.fence.isOpen()).isTrue();
    assertThat(successor.fence.isOpen()).isFalse();
  }

  @Test
  void successorOnAnotherMachineWithTheSameHostNameWaitsForItsPredecessor() {
    ServerProcess replaced = simulation.startIssuingProcess();
    simulation.withoutMetadata.add(replaced);
    ServerProcess successor =
        simulation.service.startProcess(
            replaced.leaser.getHolder().address(), new Endpoint("other-machine", "other-address"));
    simulation.processes.add(successor);

    simulation.runSeconds(5);

    assertThat(replaced.fence.isOpen()).isFalse();
    assertThat(successor.fence.isOpen()).isTrue();
  }

  @Test
  void witnessThatTheStoreDoesNotNameConfirmsNothing() {
    ServerProcess replaced = simulation.startIssuingProcess();
    replaced.leaser.setWitnesses(Set.of(WITNESS_ADDRESSES.getFirst()));
    simulation.runSeconds(1);
    simulation.withoutMetadata.add(replaced);
    replaced.leaser.setWitnesses(Set.of(WITNESS_ADDRESSES.getLast()));
    ServerProcess successor = simulation.startProcess();
    successor.unreachableWitnesses.add(WITNESS_ADDRESSES.getLast());

    simulation.runSeconds(5);

    assertThat(replaced.fence.isOpen()).isFalse();
    assertThat(successor.fence.isOpen()).isTrue();
  }

  @Test
  void cleanStopSparesOnlyTheNextHolderTheWait() {
    ServerProcess stopped = simulation.startIssuingProcess();
    simulation.processes.remove(stopped);
    simulation.service.stoppedToken = stopped.leaser.getHolder().token();
    ServerProcess second = simulation.startProcess();
    second.unreachableWitnesses.add(WITNESS_ADDRESSES.getFirst());
    simulation.runSeconds(1);
    assertThat(second.fence.isOpen()).isTrue();

    simulation.withoutMetadata.add(second);
    ServerProcess third = simulation.startProcess();
    third.unreachableWitnesses.add(WITNESS_ADDRESSES.getLast());
    simulation.runSeconds(60);

    assertThat(second.fence.isOpen()).isTrue();
    assertThat(third.fence.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebootedServerNeedsItsDiskOrItsWitnessesOrAnOperator(boolean hasDisk) {
    Address address = simulation.startIssuingProcess().leaser.getHolder().address();
    if (!hasDisk) {
      simulation.service.highWaterMark = 0;
    }
    ServerProcess rebooted =
        simulation.service.startProcess(address, new Endpoint("second-boot", address.toString()));
    simulation.processes.set(0, rebooted);
    rebooted.unreachableWitnesses.add(WITNESS_ADDRESSES.getFirst());

    simulation.runSeconds(60);
    assertThat(rebooted.fence.isOpen()).isEqualTo(hasDisk);
    assertThat(rebooted.fence.skipSilentWitnesses()).hasSize(hasDisk ? 0 : 1);
    simulation.runSeconds(5);
    assertThat(rebooted.fence.isOpen()).isTrue();
  }

  @Test
  void idsIncreaseUnderRandomReplacementsRestartsPausesAndPartitions() {
    long issuedCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      var seeded = new Simulation(seed);
      seeded.startIssuingProcess();
      for (int step = 0; step < 40; step++) {
        seeded.injectFault();
      }
      issuedCount += seeded.issuedCount;
    }
    assertThat(issuedCount).isGreaterThan(50_000);
  }

  private static final class Simulation {
    private final SimulatedIdService service = new SimulatedIdService();
    private final List<ServerProcess> processes = new ArrayList<>();
    private final Set<ServerProcess> withoutMetadata = new HashSet<>();
    private final Set<ServerProcess> paused = new HashSet<>();
    private final SplittableRandom random;
    private final int seed;
    private long highestPosition;
    private long issuedCount;

    Simulation(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    ServerProcess startProcess() {
      processes.add(service.startProcess());
      return processes.getLast();
    }

    ServerProcess startIssuingProcess() {
      ServerProcess process = startProcess();
      runSeconds(5);
      assertThat(process.fence.isOpen()).isTrue();
      return process;
    }

    void injectFault() {
      int index = random.nextInt(Math.max(0, processes.size() - 3), processes.size());
      ServerProcess process = processes.get(index);
      Address witness = WITNESS_ADDRESSES.get(random.nextInt(WITNESS_ADDRESSES.size()));
      switch (random.nextInt(9)) {
        case 0 -> startProcess();
        case 1 -> processes.set(index, service.startProcess(process.leaser.getHolder().address()));
        case 2 -> toggleMembership(paused, process);
        case 3, 4 -> toggleMembership(withoutMetadata, process);
        case 5 -> toggleMembership(process.unreachableWitnesses, witness);
        case 6 -> service.restartWitness(witness);
        default ->
            service
                .witnesses
                .get(witness)
                .loadGenerations(_ -> service.ceilings.getLast().value().generation());
      }
      runSeconds(random.nextInt(5));
    }

    void runSeconds(int seconds) {
      for (int tick = 0; tick < seconds * 1000 / TICK_MILLIS; tick++) {
        service.elapsedMillis += TICK_MILLIS;
        processes.stream().filter(process -> !paused.contains(process)).forEach(this::runTick);
      }
    }

    private void runTick(ServerProcess process) {
      long position = process.fence.isOpen() ? process.allocateRowId() : IdAllocator.EXHAUSTED;
      if (position != IdAllocator.EXHAUSTED) {
        assertThat(position).as("order, seed %d", seed).isGreaterThan(highestPosition);
        highestPosition = position;
        issuedCount++;
      }
      if (!withoutMetadata.contains(process)) {
        process.renewLease();
      }
      process.fence.contactWitnesses();
    }

    private static <T> void toggleMembership(Set<T> set, T element) {
      if (!set.remove(element)) {
        set.add(element);
      }
    }
  }
}
