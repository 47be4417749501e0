package io.kiloshard.proxy.frontend;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.HostLock;
import io.kiloshard.core.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's event loops, which take new connections in turn. Its spare loops take part only while
 * the other proxies of the host have almost no clients. Clients that know one proxy then get as
 * many loops as those that use all. See journal/statement-cost.md. Thread-safe.
 */
public final class ProxyLoops {
  /** A proxy with fewer connections, such as an operator's, needs no CPU of its own. */
  static final int MIN_ACTIVE_CONNECTION_COUNT = 4;

  private final int regularCount;
  private final int spareCount;
  private final String lockName;
  private final List<String> neighborLockNames;
  private final EventLoopGroup group;
  private long assignmentCount;
  private int connectionCount;

  /** Is held while this proxy has {@link #MIN_ACTIVE_CONNECTION_COUNT} connections. */
  private @Nullable HostLock activityLock;

  public ProxyLoops(ClusterConfig config, NodeConfig node) {
    this(
        config.getInt(Setting.PROXY_EVENT_LOOPS),
        Epoll.isAvailable() ? config.getInt(Setting.PROXY_SPARE_EVENT_LOOPS) : 0,
        formatLockName(node),
        config.getNodes(Role.PROXY).stream()
            .filter(other -> other.host().equals(node.host()) && !other.equals(node))
            .map(ProxyLoops::formatLockName)
            .toList());
  }

  ProxyLoops(int regularCount, int spareCount, String lockName, List<String> neighborLockNames) {
    this.regularCount = regularCount;
    this.spareCount = spareCount;
    this.lockName = lockName;
    this.neighborLockNames = neighborLockNames;
    group =
        Transport.createEventLoopGroup(
            "proxy", regularCount + spareCount, loops -> () -> chooseLoop(loops));
  }

  public EventLoopGroup getGroup() {
    return group;
  }

  /** Counts a client's {@code channel} until it closes. */
  void trackConnection(Channel channel) {
    if (spareCount > 0) {
      addConnections(1);
      channel.closeFuture().addListener(_ -> addConnections(-1));
    }
  }

  private synchronized void addConnections(int delta) {
    connectionCount += delta;
    if (connectionCount >= MIN_ACTIVE_CONNECTION_COUNT && activityLock == null) {
      activityLock = HostLock.tryAcquire(lockName);
    } else if (connectionCount < MIN_ACTIVE_CONNECTION_COUNT && activityLock != null) {
      activityLock.close();
      activityLock = null;
    }
  }

  /** The first connections never get a spare loop, because a neighbor's may be arriving too. */
  private synchronized EventExecutor chooseLoop(EventExecutor[] loops) {
    boolean usesSpares =
        activityLock != null && neighborLockNames.stream().noneMatch(HostLock::isHeld);
    return loops[Math.floorMod(assignmentCount++, usesSpares ? loops.length : regularCount)];
  }

  private static String formatLockName(NodeConfig node) {
    return "active-proxy-" + node.port();
  }
}
