package io.kiloshard.tests.simulation;

import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.durability.CommitRecorder;
import io.kiloshard.agent.durability.DiskWitness;
import io.kiloshard.agent.exchange.AgentExchanges;
import io.kiloshard.agent.recovery.AgentRecoveryCluster;
import io.kiloshard.agent.recovery.OrphanResolver;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.server.AgentLoop;
import io.kiloshard.agent.server.CeilingWait;
import io.kiloshard.agent.snapshot.RetentionRelay;
import io.kiloshard.agent.transaction.RuntimeIsolationHost;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.core.testing.TestCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link SimulatedPostgres} and the production code of its agent, without moves, standbys and
 * background threads. Its methods block.
 */
final class SimulatedShard implements DiskWitness {
  final SimulatedPostgres postgres;
  SimulatedEventLoop agentLoop;

  private final ClusterSimulation simulation;
  private final ShardInfo info;
  private final NodeConfig agentNode;
  private ShardRuntime runtime;
  private OrphanResolver orphanResolver;

  SimulatedShard(ClusterSimulation simulation, ShardInfo info) {
    this.simulation = simulation;
    this.info = info;
    NodeConfig node = simulation.config.getNode(info.primary());
    agentNode = simulation.config.getNode(Objects.requireNonNull(node.agent()));
    postgres = new SimulatedPostgres(simulation.hosts, node.port(), simulation.defect);
  }

  /** {@code hostUtilization} decides the pacing of batches, and the commit protocol. */
  void startAgent(double hostUtilization) {
    ClusterConfig config = simulation.config;
    RpcSecurity security = RpcSecurity.from(config);
    agentLoop = simulation.hosts.startProcess();
    var agent =
        new AgentContext(
            config,
            agentNode.name(),
            List.of(agentLoop),
            simulation.startClock(agentLoop, simulation.hosts::getNanos),
            new ControlClient(security, agentLoop),
            /* metadataStore= */ null,
            simulation.meters);
    runtime = new ModelRuntime(agent, postgres.startEpoch());
    AgentLoop server =
        runtime.callOnLoop(() -> new AgentLoop(agent, agentLoop, agentLoop, () -> hostUtilization));
    // No exchange runs, so the event loop for them is stopped at once.
    AgentExchanges.install(agent).run();
    agent.addActivationHook(shard -> server.installShard(shard, this));
    agent.addActivationHook(CeilingWait::waitForCeiling);
    RuntimeIsolationHost.registerControlMethods(agent);
    RetentionRelay.registerControlMethods(agent);
    var recoveryCluster = new AgentRecoveryCluster(agent);
    simulation.hosts.listenersByPort.put(
        agentNode.rpcPort(),
        new SimulatedHosts.Listener(
            agentLoop,
            channel ->
                RpcServer.serveChannel(
                    channel,
                    agentLoop,
                    security,
                    agent.getControlMethods(),
                    server::createHandler)));
    BucketSet buckets = agent.getRoutingTable().getBuckets(info.id());
    agentLoop.execute(() -> runtime.getGate().setState(buckets, buckets, List.of()));
    try {
      agent.activateShard(runtime);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
    orphanResolver =
        new OrphanResolver(
            info.id(),
            runtime.getService(TransactionControl.class),
            recoveryCluster,
            Runnable::run);
  }

  /** PostgreSQL still runs the commands that it has received, until the next agent starts. */
  void crashAgent() {
    agentLoop.crash();
    runtime.restart("the agent has crashed");
  }

  boolean isServing() {
    return runtime.isOpen();
  }

  void resolveOrphans() {
    orphanResolver.resolveOrphans();
  }

  @Override
  public void checkShard(ShardRuntime shard, CommitCounter history) {
    shard.putService(CommitRecorder.class, CompletableFuture::allOf);
  }

  @Override
  public void reportMissingCommit(ShardRuntime shard, long counter) {
    simulation.history.violations.add(info.name() + " was said to lack the commit " + counter);
  }

  private final class ModelRuntime extends ShardRuntime {
    ModelRuntime(AgentContext agent, long epoch) {
      super(agent, info, epoch, TestCatalog.CATALOG);
    }

    @Override
    public <T> T withConnection(ConnectionFunction<T> function) throws SQLException {
      return function.apply(openConnection());
    }

    @Override
    public Connection openConnection() {
      return ActivationQueries.createConnection(postgres);
    }

    @Override
    public Thread startThread(String name, Runnable task) {
      if (name.equals("snapshot-self-test")
          && (simulation.passesAllSelfTests || info.id() % 2 == 1)) {
        agentLoop.execute(task);
      }
      return Thread.ofVirtual().unstarted(task);
    }
  }
}
