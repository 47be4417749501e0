package io.kiloshard.proxy.registry;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All proxies of a cluster: the configuration's entries, and the registered ones. Immutable. */
public record ProxyDirectory(List<NodeConfig> configured, List<RegisteredProxy> registered) {
  /** The control method of a proxy that takes {@code Empty} and returns a {@link Listing}. */
  public static final String LIST_METHOD = "proxy.list_registered";

  /** The registered proxies that one proxy knows. */
  public record Listing(List<RegisteredProxy> proxies) {}

  public static ProxyDirectory create(ClusterConfig config, Stream<RegisteredProxy> registered) {
    return new ProxyDirectory(
        config.getNodes(Role.PROXY),
        registered.distinct().sorted(Comparator.comparingInt(RegisteredProxy::index)).toList());
  }

  /** A restarted proxy is listed once, although its former registration may not have expired. */
  public List<NodeConfig> listProxies() {
    return Stream.concat(configured.stream(), registered.stream().map(RegisteredProxy::toNode))
        .distinct()
        .toList();
  }

  /** Returns the proxy whose sessions' process IDs have {@code index} in their high bits. */
  public Optional<NodeConfig> findProxy(int index) {
    return index < configured.size()
        ? Optional.of(configured.get(index))
        : registered.stream()
            .filter(proxy -> proxy.index() == index)
            .findAny()
            .map(RegisteredProxy::toNode);
  }
}
