package io.kiloshard.agent.server;

import io.kiloshard.agent.cache.ChangePublisher;
import io.kiloshard.agent.cache.LeaseGrantor;
import io.kiloshard.agent.cache.PageService;
import io.kiloshard.agent.cache.SharedPageLoop;
import io.kiloshard.agent.durability.DiskWitness;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.CpuSampler;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.net.BusyPoller;
import io.kiloshard.core.rpc.RpcHandler;
import io.kiloshard.core.rpc.RpcPeer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import java.sql.SQLException;
import java.util.function.DoubleSupplier;

/**
 * What the shards of one event loop share. Loops share no request state, so proxies and page caches
 * address each one like an agent of its own. See journal/agent-event-loops.md.
 */
public final class AgentLoop {
  private final AgentContext agent;
  private final EventLoop loop;
  private final PageService pages;
  private final SharedPageLoop sharedPages;
  private final ChangePublisher publisher;
  private final BatchPacer pacer;
  private final LoopPinner pinner;

  /** {@code cacheLoop} runs the shared page cache, and may be {@code loop} itself. */
  public AgentLoop(AgentContext agent, EventLoop loop, EventLoop cacheLoop) {
    this(
        agent,
        loop,
        cacheLoop,
        CpuSampler.isSupported() ? new CpuSampler()::sampleHostUtilization : () -> 0);
  }

  /** {@code hostUtilization} returns the busy share of the CPUs since its last call. */
  public AgentLoop(
      AgentContext agent, EventLoop loop, EventLoop cacheLoop, DoubleSupplier hostUtilization) {
    this.agent = agent;
    this.loop = loop;
    ClusterConfig config = agent.getConfig();
    long cacheBytes =
        Runtime.getRuntime().maxMemory()
            / 100
            * config.getInt(Setting.PAGE_CACHE_HEAP_PERCENT)
            / agent.getEventLoops().size();
    var registry = new CompositeMeterRegistry().add(agent.getMeterRegistry());
    registry.config().commonTags("loop", Integer.toString(agent.getEventLoops().indexOf(loop)));
    pages = new PageService(loop, cacheBytes, registry, "kiloshard.page");
    sharedPages = new SharedPageLoop(agent, loop, cacheLoop, cacheBytes / 2, registry);
    publisher = sharedPages.createPublisher(pages.getCache(), registry);
    pacer =
        BatchPacer.start(
            config,
            loop,
            AgentLoad.countHostLoops(agent),
            () -> AgentLoad.measureDemand(agent, loop),
            hostUtilization);
    pinner = LoopPinner.start(loop, config.getBoolean(Setting.PIN_BUSY_EVENT_LOOPS));
    // The pacer would count the polling as load.
    BusyPoller.install(
        loop, config, () -> pinner.getCpu() != LoopPinner.NO_CPU && pacer.getIntervalNanos() == 0);
  }

  /** Registers the request services of a shard that this loop owns. Blocks the caller. */
  public void installShard(ShardRuntime runtime, DiskWitness witness) throws SQLException {
    LeaseGrantor.install(
        runtime, publisher, () -> runtime.getService(ShardExecutor.class).acceptsNewWork());
    ShardInstaller.installExecutor(runtime, witness, pacer, pinner, pages.getCache());
  }

  public RpcHandler createHandler(RpcPeer peer) {
    return new ProxyConnection(agent, loop, pages, sharedPages, publisher, pacer, peer);
  }
}
