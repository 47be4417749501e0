package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.CatalogBarrier;
import io.kiloshard.agent.admission.LockProbe;
import io.kiloshard.agent.admission.RequestRegistry;
import io.kiloshard.agent.admission.RowQueues;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.SnapshotProbes;
import io.kiloshard.agent.backend.BackendConnector;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.RoutineTypes;
import io.kiloshard.agent.cache.CommitObserver;
import io.kiloshard.agent.cache.PageCache;
import io.kiloshard.agent.commit.CommitPipeline;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.durability.CommitMarker;
import io.kiloshard.agent.durability.DiskWitness;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.BatchSizer;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.transaction.InheritedTransactions;
import io.kiloshard.agent.transaction.RuntimeIsolationHost;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.shard.DeferrableTables;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;

/** Assembles the {@link ShardExecutor} of a new shard runtime. */
final class ShardInstaller {
  private ShardInstaller() {}

  /** Loads the shard's state and registers its services. Blocks the caller. */
  static void installExecutor(
      ShardRuntime runtime,
      DiskWitness witness,
      BatchPacer pacer,
      LoopPinner pinner,
      PageCache pageCache)
      throws SQLException {
    var pool =
        new BackendPool(
            new BackendConnector(runtime)::connect,
            runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS),
            pinner,
            pacer::isHostBusy);
    pool.setRoutineTypes(runtime.withConnection(RoutineTypes::load));
    CommitCounter commitCounter =
        runtime.withConnection(connection -> CommitCounter.load(connection, runtime.getEpoch()));
    witness.checkShard(runtime, commitCounter);
    InheritedTransactions inherited = runtime.withConnection(InheritedTransactions::load);
    var metrics = new ShardMetrics(runtime);
    var requests = new RequestRegistry();
    var resources =
        new ShardResources(
            runtime,
            pool,
            new CatalogBarrier(runtime, pool, pageCache),
            commitCounter,
            new CommitPipeline(runtime, pool, commitCounter),
            witness,
            requests,
            new RowQueues(
                new LockProbe(pool, runtime.getEventLoop()),
                requests,
                () ->
                    ShardResources.createOverloadError(
                        runtime, metrics, "has too many statements waiting for rows"),
                runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS) / 6),
            new SnapshotProbes(pool, runtime.getEventLoop()),
            metrics,
            BatchSizer.start(runtime, metrics),
            pacer,
            CommitObserver.create(runtime, pageCache, requests.waits),
            new ShardIsolation(
                new RuntimeIsolationHost(runtime, pool),
                new ShardClock(
                    runtime.getAgent().getClock(runtime.getEventLoop())::getPhysicalTime,
                    runtime.withConnection(RuntimeIsolationHost::loadCeiling))),
            new DeferrableTables(),
            new CompletableFuture<>());
    ShardExecutor executor =
        runtime.callOnLoop(() -> new ShardExecutor(resources).startServing(inherited));
    // The first backend stays open, so that the runtime closes as soon as the server stops.
    runtime.awaitOnLoop(
        () -> pool.runReserved(BackendPool.SUPERUSER_SETTINGS, Command.ofUnprepared("SELECT")));
    executor.registerServices();
    CommitMarker.start(runtime, commitCounter);
    executor.stallDetector.startChecks();
  }
}
