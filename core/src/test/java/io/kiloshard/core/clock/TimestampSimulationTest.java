package io.kiloshard.core.clock;

import static io.kiloshard.core.clock.SimulatedHosts.SECOND;
import static io.kiloshard.core.clock.TimestampSimulation.Fault.FROZEN_AGENT;
import static io.kiloshard.core.clock.TimestampSimulation.Fault.FROZEN_PROXY;
import static io.kiloshard.core.clock.TimestampSimulation.Fault.FROZEN_SOURCE;
import static io.kiloshard.core.clock.TimestampSimulation.Fault.LOST_SAMPLES;
import static io.kiloshard.core.clock.TimestampSimulation.Fault.PAUSES;
import static io.kiloshard.core.clock.TimestampSimulation.Fault.SOURCE_RESTARTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.kiloshard.core.clock.TimestampSimulation.Defect;
import io.kiloshard.core.clock.TimestampSimulation.Fault;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TimestampSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("clock.seeds", 25);

  static Stream<Arguments> listToleratedFaults() {
    Set<Fault> outages = Set.of(PAUSES, LOST_SAMPLES, SOURCE_RESTARTS);
    return Stream.of(
        arguments(1, outages),
        arguments(2, outages),
        arguments(3, outages),
        arguments(3, Set.of(PAUSES, FROZEN_AGENT)),
        arguments(3, Set.of(PAUSES, FROZEN_PROXY)),
        arguments(4, Set.of(PAUSES, FROZEN_SOURCE)),
        arguments(5, Set.of(PAUSES, FROZEN_SOURCE)));
  }

  @ParameterizedTest
  @MethodSource("listToleratedFaults")
  void readsAtATimestampFollowRealTime(int sourceCount, Set<Fault> faults) {
    long servedReadCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TimestampSimulation simulation = runSimulation(seed, sourceCount, faults, Defect.NONE);
      assertThat(simulation.violations).as("seed %d", seed).isEmpty();
      servedReadCount += simulation.servedReadCount;
    }
    assertThat(servedReadCount).isGreaterThan(500L * SEED_COUNT);
  }

  static Stream<Arguments> listDefects() {
    return Stream.of(
        arguments(Defect.NO_WAIT_AFTER_WRITE, 3, Set.of()),
        arguments(Defect.NO_WAIT_AFTER_READ, 3, Set.of()),
        arguments(Defect.NO_WAIT_WITHOUT_CLOCK, 3, Set.of(LOST_SAMPLES)),
        arguments(Defect.NO_HORIZON, 3, Set.of(LOST_SAMPLES)),
        arguments(Defect.NO_PROXY_TIME, 3, Set.of(FROZEN_AGENT)),
        arguments(Defect.NO_AGENT_TIME, 3, Set.of(FROZEN_PROXY)),
        arguments(Defect.EXCESSIVE_DRIFT, 3, Set.of()),
        arguments(Defect.NONE, 1, Set.of(FROZEN_SOURCE)));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void eachRuleAndAssumptionIsNeeded(Defect defect, int sourceCount, Set<Fault> faults) {
    assertThat(
            LongStream.range(0, 200)
                .anyMatch(
                    seed -> !runSimulation(seed, sourceCount, faults, defect).violations.isEmpty()))
        .isTrue();
  }

  @Test
  void writesContinueWithoutWaitsWhileAllSourcesAreDown() {
    var simulation = new TimestampSimulation(1, 3, Set.of(), Defect.NONE);
    simulation.hosts.runUntil(10 * SECOND);
    assertThat(simulation.servedReadCount).isPositive();
    simulation.hosts.sources.forEach(source -> source.restartSource(20 * SECOND));
    simulation.hosts.runUntil(13 * SECOND);
    long waitNanos = simulation.totalWaitNanos;
    int writeCount = simulation.writeCount;
    int readCount = simulation.servedReadCount;

    simulation.hosts.runUntil(30 * SECOND);
    assertThat(simulation.writeCount).isGreaterThan(writeCount + 1000);
    assertThat(simulation.totalWaitNanos).isEqualTo(waitNanos);
    assertThat(simulation.servedReadCount).isEqualTo(readCount);

    simulation.hosts.runUntil(40 * SECOND);
    assertThat(simulation.servedReadCount).isGreaterThan(readCount + 100);
    assertThat(simulation.violations).isEmpty();
  }

  @Test
  void oneRestartingSourceOfThreeRefusesNoRead() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new TimestampSimulation(seed, 3, Set.of(), Defect.NONE);
      simulation.hosts.runUntil(12 * SECOND);
      int refusedCount = simulation.refusedReadCount;
      simulation.hosts.sources.get(seed % 3).restartSource(3 * SECOND);
      simulation.hosts.runUntil(22 * SECOND);
      assertThat(simulation.refusedReadCount).as("seed %d", seed).isEqualTo(refusedCount);
    }
  }

  @Test
  void anAgentsTimeContradictsTheIntervalsOfAFrozenCounter() {
    var hosts = new SimulatedHosts(1, 3, 0);
    SimulatedHosts.Host proxy = hosts.new Host();
    SimulatedHosts.Host agent = hosts.new Host();
    hosts.runUntil(10 * SECOND);
    TimeInterval healthy = TimeInterval.readClock(proxy.clock);
    proxy.clock.checkPeerTime(agent.clock.getEarliest());
    assertThat(healthy.isKnown()).isTrue();
    assertThat(proxy.clock.isContradicted(healthy)).isFalse();

    proxy.freeze(SECOND / 10);
    hosts.runUntil(10 * SECOND + SECOND / 10);
    TimeInterval frozen = TimeInterval.readClock(proxy.clock);
    proxy.clock.checkPeerTime(agent.clock.getEarliest());
    assertThat(proxy.clock.isContradicted(frozen)).isTrue();
    assertThat(proxy.clock.getLatest()).isEqualTo(ClusterClock.UNKNOWN);

    hosts.runUntil(13 * SECOND);
    TimeInterval recovered = TimeInterval.readClock(proxy.clock);
    assertThat(recovered.isKnown()).isTrue();
    assertThat(proxy.clock.isContradicted(recovered)).isFalse();
  }

  private static TimestampSimulation runSimulation(
      long seed, int sourceCount, Set<Fault> faults, Defect defect) {
    var simulation = new TimestampSimulation(seed, sourceCount, faults, defect);
    simulation.hosts.runUntil(TimestampSimulation.DURATION);
    return simulation;
  }
}
