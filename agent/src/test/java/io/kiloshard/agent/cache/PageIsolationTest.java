package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.PageQuery;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PageIsolationTest {
  @Property(tries = 500, seed = "1")
  void localPagesAreAtomicAndMonotonic(@ForAll long seed) {
    var random = new Random(seed);
    var simulation = new PageSimulation(random, 2 + random.nextInt(3), chooseCacheBytes(random), 0);
    runSimulation(new PageIsolationSimulation(simulation), simulation, () -> {});
  }

  @Property(tries = 1_500, seed = "1")
  void sharedPagesAreAtomicAndMonotonicThroughNetworkFaults(@ForAll long seed) {
    var random = new Random(seed);
    int shardCount = 2 + random.nextInt(3);
    var simulation =
        new SharedPageSimulation(
            random, 1 + random.nextInt(2), shardCount, shardCount, chooseCacheBytes(random), 0);
    runSimulation(new PageIsolationSimulation(simulation), simulation, simulation::runRandomFault);
  }

  @Property(tries = 400, seed = "1")
  void indexedPagesAreAtomicAndMonotonicThroughNetworkFaults(@ForAll long seed) {
    var random = new Random(seed);
    int shardCount = 2 + random.nextInt(5);
    var simulation =
        new SharedPageSimulation(
            random, 1 + random.nextInt(2), shardCount, shardCount, chooseCacheBytes(random), 0);
    var isolation = new PageIsolationSimulation(simulation);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    runSimulation(isolation, simulation, simulation::runRandomFault);
  }

  @Property(tries = 300, seed = "1")
  void pagesAreMonotonicBesideOverdueTransactions(@ForAll long seed) {
    var random = new Random(seed);
    int shardCount = 2 + random.nextInt(3);
    var simulation =
        new SharedPageSimulation(
            random, 1 + random.nextInt(2), shardCount, shardCount, chooseCacheBytes(random), 0);
    var isolation = new PageIsolationSimulation(simulation);
    isolation.hasLocalTransactions = true;
    if (random.nextInt(3) == 0) {
      simulation.createIndex(PageQuery.Coverage.ROWS);
    }
    runSimulation(isolation, simulation, simulation::runRandomFault);
  }

  @Property(tries = 400, seed = "1")
  void indexedPagesShowACheckoutOnceItsOtherPartIsVisible(@ForAll long seed) {
    var random = new Random(seed);
    int shardCount = 2 + random.nextInt(5);
    var simulation =
        new SharedPageSimulation(
            random, 1 + random.nextInt(2), shardCount, shardCount, chooseCacheBytes(random), 0);
    var isolation = new PageIsolationSimulation(simulation);
    isolation.useCheckoutTransactions();
    isolation.hasLocalTransactions = random.nextBoolean();
    simulation.createIndex(PageQuery.Coverage.ROWS);
    runSimulation(isolation, simulation, simulation::runRandomFault);
  }

  /** The smaller cache holds one listing, so that a read of another evicts it. */
  private static int chooseCacheBytes(Random random) {
    return random.nextBoolean() ? 1_500 : 1 << 20;
  }

  private static void runSimulation(
      PageIsolationSimulation isolation, PageSimulation simulation, Runnable faultInjector) {
    for (int step = 0; step < 3_000 || isolation.acceptedPageCount == 0 && step < 30_000; step++) {
      isolation.runRandomStep();
      faultInjector.run();
      switch (simulation.random.nextInt(300)) {
        case 0, 1, 2 ->
            simulation.advanceTime(
                simulation.random.nextInt(1 << simulation.random.nextInt(5, 12)));
        case 3, 4 -> simulation.moves.startRandomMove();
        case 5, 6, 7 -> simulation.startRead(1, PageSimulation.NO_CURSOR, 1);
        default -> {}
      }
    }
    assertThat(simulation.violations).isEmpty();
    assertThat(isolation.acceptedPageCount).isPositive();
  }
}
