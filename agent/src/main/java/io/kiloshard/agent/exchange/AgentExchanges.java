package io.kiloshard.agent.exchange;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.SpoolFile;
import io.micrometer.core.instrument.Gauge;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives each shard of an agent its {@link ShardExchanges}, which share one memory and disk quota.
 */
public final class AgentExchanges {
  private AgentExchanges() {}

  /** Must precede the installation of the shards' executors. Returns the action that stops it. */
  public static Runnable install(AgentContext agent) {
    ClusterConfig config = agent.getConfig();
    ExchangeLimits limits = ExchangeLimits.fromConfig(config);
    var store =
        new ExchangeStore(
            new SpoolFile.Storage(
                config.getNodeDirectory(agent.getName()),
                new AtomicLong(config.getLong(Setting.EXCHANGE_SPILL_BYTES))));
    EventLoopGroup group = Transport.createEventLoopGroup("exchange", 1);
    var loader = new InputLoader(store, new ExchangePeers(agent, group.next()), limits);
    Gauge.builder("kiloshard.exchange.spill.bytes", store::getUsedBytes)
        .register(agent.getMeterRegistry());
    Gauge.builder("kiloshard.exchange.memory.bytes", loader::getUsedBytes)
        .register(agent.getMeterRegistry());
    agent.addActivationHook(
        runtime -> {
          runtime.putService(
              ShardExchanges.class,
              new ShardExchanges(
                  runtime.getShardId(),
                  runtime.getEventLoop(),
                  store,
                  loader,
                  limits.getRunBytes()));
          runtime.addCloseHook(() -> store.deleteFiles(runtime.getShardId(), _ -> true));
        });
    return () -> Transport.stopEventLoopGroup(group);
  }
}
