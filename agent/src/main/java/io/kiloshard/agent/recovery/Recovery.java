package io.kiloshard.agent.recovery;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.LockWaiters;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.snapshot.RetentionRelay;
import io.kiloshard.agent.transaction.RuntimeIsolationHost;
import io.kiloshard.agent.transaction.TransactionTable;
import io.kiloshard.core.concurrent.PeriodicTask;
import java.util.List;

/** Runs an agent's orphan resolution, decision row collection and deadlock detection. */
public final class Recovery implements AutoCloseable {
  private final List<Thread> threads;

  private Recovery(List<Thread> threads) {
    this.threads = threads;
  }

  /** Must be called before the agent activates a shard. */
  public static Recovery install(AgentContext agent) {
    RuntimeIsolationHost.registerControlMethods(agent);
    RetentionRelay.registerControlMethods(agent);
    TransactionTable.registerControlMethods(agent);
    var cluster = new AgentRecoveryCluster(agent);
    var detector = new DeadlockDetector(agent);
    var collector = new DecisionCollector(cluster);
    agent.addActivationHook(
        shard -> {
          shard.putService(LockWaiters.class, detector::fetchLockWaiterIds);
          var resolver =
              new OrphanResolver(
                  shard.getShardId(),
                  shard.getService(TransactionControl.class),
                  cluster,
                  task -> shard.startThread("orphan", task));
          shard.startThread(
              "orphan-resolver",
              new PeriodicTask(OrphanResolver.INTERVAL, resolver::resolveOrphans));
          shard.startThread(
              "wait-sampler",
              new PeriodicTask(
                  DeadlockDetector.SAMPLE_INTERVAL, () -> detector.sampleWaits(shard)));
        });
    return new Recovery(
        List.of(
            new PeriodicTask(DeadlockDetector.ROUND_INTERVAL, detector::abortVictims)
                .startThread("deadlock-detector"),
            new PeriodicTask(
                    DecisionCollector.INTERVAL,
                    () ->
                        collector.runRound(
                            agent.listShards().stream().map(ShardRuntime::getShardId).toList()))
                .startThread("decision-collector")));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
