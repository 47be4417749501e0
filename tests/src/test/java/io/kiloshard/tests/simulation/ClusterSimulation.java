package io.kiloshard.tests.simulation;

import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.TestCatalog;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.ShardClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs the production code from a proxy's gateway to an agent's backend connections, in virtual
 * time, over a model of PostgreSQL. Nodes are slow, pause and crash. The seed decides everything.
 * See journal/cluster-simulation.md.
 */
final class ClusterSimulation {
  private static final int PROXY_COUNT = 2;
  private static final int MAX_LOAD_MILLIS = 6000;
  private static final int MAX_READ_COUNT = 600;
  private static final int STEP_MILLIS = 50;
  private static final int RECOVERY_TIMEOUT_MILLIS = 60_000;
  private static final long CLOCK_SAMPLE_MILLIS = 100;

  private static final long FIRST_TIMESTAMP = TimeUnit.DAYS.toNanos(365);

  private enum Fault {
    SLOW_NODE,
    PAUSE,
    AGENT_CRASH,
    PROXY_CRASH,
    FROZEN_COUNTER
  }

  private record Proxy(SimulatedEventLoop loop, List<CompletableFuture<Void>> clients) {}

  final Defect defect;
  final SimulatedHosts hosts;
  final ClusterConfig config;
  final MeterRegistry meters = new SimpleMeterRegistry();
  final History history = new History();
  final Map<String, Integer> countsByEvent = new TreeMap<>();
  final Workload workload;
  final int writePercent;
  final int blockPercent;
  final int repeatableReadPercent;
  final int maxThinkMillis;
  boolean isLoadRunning = true;

  private final RandomGenerator random;
  private final RoutingTable routing;
  private final List<SimulatedShard> shards = new ArrayList<>();
  private final List<Proxy> proxies = new ArrayList<>();
  private final int clientsPerProxy;
  private final int faultPercent;
  private final List<Fault> faults;
  private final boolean hasTimeSource;
  private long frozenCounter;
  private long freezeEndNanos;

  /** Otherwise the shards with an even ID construct no snapshots, so their readers take cuts. */
  final boolean passesAllSelfTests;

  private ClusterSimulation(long seed, Defect defect) {
    this.defect = defect;
    hosts = new SimulatedHosts(seed);
    random = hosts.getRandom();
    hosts.network.tailPercent = 1 << random.nextInt(4);
    writePercent = random.nextInt(20, 80);
    blockPercent = 40 * random.nextInt(3);
    repeatableReadPercent = 30 * random.nextInt(3);
    maxThinkMillis = 1 << random.nextInt(1, 5);
    clientsPerProxy = random.nextInt(2, 8);
    faultPercent = random.nextInt(30);
    faults = Stream.of(Fault.values()).filter(_ -> random.nextBoolean()).toList();
    hasTimeSource = random.nextInt(4) > 0;
    passesAllSelfTests = random.nextBoolean();
    // The smallest pool has the fewest holders and exporters.
    config = createConfig(/* maxConnections= */ seed % 3 == 2 ? 20 : 100);
    routing = config.createInitialRoutingTable();
    var buckets = new ArrayList<Integer>();
    for (var shard : routing.shards()) {
      BucketSet owned = routing.getBuckets(shard.id());
      buckets.add(owned.findNext(0));
      buckets.add(owned.findNext(buckets.getLast() + 1));
    }
    workload = new Workload(buckets, Workload.drawShapes(random), defect);
  }

  /** Returns the finished simulation, whose history lists the violations. */
  static ClusterSimulation runSeed(long seed, Defect defect) {
    var simulation = new ClusterSimulation(seed, defect);
    try {
      simulation.hosts.runDriver(simulation::runSchedule);
    } catch (CompletionException e) {
      throw new AssertionError("seed " + seed + " has failed", e.getCause());
    }
    return simulation;
  }

  void countEvent(String name) {
    countsByEvent.merge(name, 1, Integer::sum);
  }

  /** Returns the clock of a new process. Its one source, if any, is the virtual time. */
  ClusterClock startClock(SimulatedEventLoop loop, LongSupplier counter) {
    var clock = new ClusterClock(counter, hasTimeSource ? 1 : 0);
    if (hasTimeSource) {
      loop.execute(() -> sampleClock(loop, clock, counter));
    }
    return clock;
  }

  private void sampleClock(SimulatedEventLoop loop, ClusterClock clock, LongSupplier counter) {
    long sentNanos = counter.getAsLong();
    long roundTripNanos = 1 + random.nextLong(TimeUnit.MILLISECONDS.toNanos(2));
    long time = FIRST_TIMESTAMP + hosts.getNanos() + random.nextLong(roundTripNanos);
    loop.schedule(() -> clock.addSample(0, sentNanos, time), roundTripNanos, TimeUnit.NANOSECONDS);
    loop.schedule(
        () -> sampleClock(loop, clock, counter), CLOCK_SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static ClusterConfig createConfig(int maxConnections) {
    int shardCount = TestCatalog.CATALOG.shardIds().size();
    LocalTopology topology = LocalTopology.create(/* firstPort= */ 1000, PROXY_COUNT, shardCount);
    for (int index = 0; index < shardCount; index++) {
      topology.addShard(0, false);
    }
    // No file is opened in that directory.
    return topology
        .createConfig(Path.of("simulation"))
        .withOverrides(
            Map.of(
                Setting.PIN_BUSY_EVENT_LOOPS,
                "false",
                Setting.BUSY_POLL_MICROS,
                "0",
                Setting.SHARD_MAX_CONNECTIONS,
                Integer.toString(maxConnections)),
            Map.of());
  }

  private void runSchedule() {
    routing.shards().forEach(shard -> shards.add(new SimulatedShard(this, shard)));
    shards.forEach(this::startAgent);
    for (int index = 0; index < PROXY_COUNT; index++) {
      proxies.add(startProxy(index));
    }
    for (int millis = 0;
        millis < MAX_LOAD_MILLIS && history.reads.size() < MAX_READ_COUNT;
        millis += STEP_MILLIS) {
      if (!faults.isEmpty() && random.nextInt(100) < faultPercent) {
        injectFault();
      }
      runStep();
    }
    isLoadRunning = false;
    for (int millis = 0; !isIdle(); millis += STEP_MILLIS) {
      if (millis == RECOVERY_TIMEOUT_MILLIS) {
        history.violations.add("P6: a client or a prepared transaction never ends");
        return;
      }
      runStep();
    }
    history.checkPromises(readFinalRows());
    for (Counter counter : meters.find("kiloshard.agent.timestamp.reads").counters()) {
      countsByEvent.merge(
          "timestamp " + counter.getId().getTag("outcome"), (int) counter.count(), Integer::sum);
    }
    for (Counter counter : meters.find("kiloshard.agent.snapshot.retentions").counters()) {
      countsByEvent.merge(
          "retention " + counter.getId().getTag("outcome"), (int) counter.count(), Integer::sum);
    }
    // This ends the threads of the control calls that are still waiting.
    proxies.forEach(proxy -> proxy.loop().crash());
    shards.forEach(SimulatedShard::crashAgent);
    hosts.network.runFor(RECOVERY_TIMEOUT_MILLIS);
  }

  /** Also does the work of the supervisor, and of the agents' recovery threads. */
  private void runStep() {
    hosts.network.runFor(STEP_MILLIS);
    for (SimulatedShard shard : shards) {
      if (!shard.isServing()) {
        shard.crashAgent();
        startAgent(shard);
      } else if (random.nextInt(5) == 0) {
        shard.resolveOrphans();
      }
    }
  }

  private void startAgent(SimulatedShard shard) {
    shard.startAgent(random.nextInt(4) == 0 ? 1 : 0);
  }

  private Proxy startProxy(int proxyIndex) {
    var proxy = new Proxy(hosts.startProcess(), new ArrayList<>());
    var view =
        new ClusterView(
            startClock(
                proxy.loop(), proxyIndex == 0 ? this::readFreezableCounter : hosts::getNanos),
            config);
    proxy
        .loop()
        .execute(
            () -> {
              var shardClient = new ShardClient(proxy.loop(), view, RpcSecurity.from(config));
              for (int index = 0; index < clientsPerProxy; index++) {
                proxy.clients().add(new SimulatedClient(this, shardClient).runTransactions());
              }
            });
    return proxy;
  }

  private void injectFault() {
    SimulatedShard shard = shards.get(random.nextInt(shards.size()));
    int proxyIndex = random.nextInt(PROXY_COUNT);
    SimulatedEventLoop proxyLoop = proxies.get(proxyIndex).loop();
    int node = List.of(shard.agentLoop, shard.postgres.loop, proxyLoop).get(random.nextInt(3)).node;
    switch (faults.get(random.nextInt(faults.size()))) {
      case SLOW_NODE ->
          hosts.network.slowDownNode(node, random.nextInt(5, 100), random.nextInt(2000));
      case PAUSE -> hosts.network.pauseNode(node, 1L << random.nextInt(3, 13));
      case AGENT_CRASH -> shard.crashAgent();
      case FROZEN_COUNTER -> freezeCounter(random.nextLong(TimeUnit.MILLISECONDS.toNanos(200)));
      case PROXY_CRASH -> {
        proxyLoop.crash();
        proxies.set(proxyIndex, startProxy(proxyIndex));
      }
    }
  }

  /** The clock tolerates a counter that stands still on one node, here the first proxy. */
  private void freezeCounter(long durationNanos) {
    frozenCounter = readFreezableCounter();
    freezeEndNanos = hosts.getNanos() + durationNanos;
  }

  private long readFreezableCounter() {
    return frozenCounter + Math.max(0, hosts.getNanos() - freezeEndNanos);
  }

  private boolean isIdle() {
    List<CompletableFuture<Void>> clients =
        proxies.stream().flatMap(proxy -> proxy.clients().stream()).toList();
    clients.forEach(client -> client.getNow(null));
    return clients.stream().allMatch(CompletableFuture::isDone)
        && shards.stream().allMatch(shard -> shard.isServing() && shard.postgres.store.isIdle());
  }

  private Map<String, List<Integer>> readFinalRows() {
    var idsByKey = new TreeMap<String, List<Integer>>();
    for (int bucket : workload.buckets()) {
      MvccStore store = shards.get(routing.getOwner(bucket).shardId()).postgres.store;
      for (var table : Workload.TABLES) {
        String key = new Workload.Rows(table, List.of(bucket)).listKeys().getFirst();
        idsByKey.put(key, Workload.parseIds(store.readCommittedRow(key).orElse("")));
      }
    }
    return idsByKey;
  }
}
