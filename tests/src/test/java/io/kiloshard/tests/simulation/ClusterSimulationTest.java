package io.kiloshard.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.recovery.OrphanResolver;
import io.kiloshard.agent.runtime.ShardRuntime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** To repeat one seed: {@code -Dsimulation.firstSeed=SEED -Dsimulation.seeds=1}. */
class ClusterSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 80);
  private static final int NEW_SEED_COUNT = 1000;

  static {
    // Each fault would be logged. A logger reads its level when it is created.
    for (String name :
        List.of(
            OrphanResolver.class.getName(),
            ShardRuntime.class.getName(),
            "io.kiloshard.proxy.transport.AgentConnection")) {
      System.setProperty("org.slf4j.simpleLogger.log." + name, "error");
    }
  }

  @Test
  void keepsThePromisesOnSlowAndCrashingNodes() {
    Map<String, Integer> countsByEvent = checkSeeds(FIRST_SEED, SEED_COUNT);

    for (Workload.Shape shape : Workload.Shape.values()) {
      assertThat(countsByEvent).containsKeys(shape.name(), shape + " repeated");
    }
    assertThat(countsByEvent)
        .containsKeys(
            "REPEATABLE READ",
            "error 40P01",
            "error 53000",
            "retention retained",
            "retention refused",
            "timestamp current_state",
            "timestamp snapshot");
  }

  @Test
  @Tag("long")
  void keepsThePromisesWithNewSeeds() {
    checkSeeds(ThreadLocalRandom.current().nextLong(1L << 48), NEW_SEED_COUNT);
  }

  @Test
  void repeatsTheHistoryOfASeed() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(ClusterSimulation.runSeed(seed, Defect.NONE).history.computeDigest())
          .as("seed %d; time and randomness must come from Environment", seed)
          .isEqualTo(ClusterSimulation.runSeed(seed, Defect.NONE).history.computeDigest());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NO_VALIDATION, saw only",
    "NO_VALIDATION, saw a later commit",
    "WRITES_DECLARE_NO_TABLE, missed the earlier",
    "SNAPSHOT_IMPORT_IS_IGNORED, saw only",
    "SAVEPOINT_UNDOES_NOTHING, is stored in"
  })
  void detectsViolationWhenRuleIsRemoved(Defect defect, String expectedText) {
    assertThat(
            LongStream.range(0, 200)
                .mapToObj(seed -> ClusterSimulation.runSeed(seed, defect).history.violations)
                .anyMatch(texts -> texts.stream().anyMatch(text -> text.contains(expectedText))))
        .isTrue();
  }

  private static Map<String, Integer> checkSeeds(long firstSeed, int seedCount) {
    var countsByEvent = new TreeMap<String, Integer>();
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      ClusterSimulation simulation = ClusterSimulation.runSeed(seed, Defect.NONE);
      assertThat(simulation.history.violations).as("seed %d", seed).isEmpty();
      simulation.countsByEvent.forEach(
          (name, count) -> countsByEvent.merge(name, count, Integer::sum));
    }
    System.out.println("Simulated: " + countsByEvent);
    return countsByEvent;
  }
}
