package io.kiloshard.cli.command;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.proxy.registry.RegisteredProxy;
import picocli.CommandLine.Option;

/** The address of a proxy that has no entry in the configuration. */
final class ProxyAddressOptions {
  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "The host name or IPv4 address to listen on, which other proxies connect to.")
  String host;

  @Option(names = "--port", paramLabel = "PORT", description = "The SQL port (default: 6432).")
  int port;

  @Option(
      names = "--rpc-port",
      paramLabel = "PORT",
      description = "The RPC port (default: 7410). The next port serves /ready and /metrics.")
  int rpcPort;

  NodeConfig createNode(ClusterConfig config) {
    NodeConfig node = RegisteredProxy.createNode(host, port, rpcPort);
    // Such a configuration may lack section tls, so nobody has chosen to disable it.
    if (!node.isOnLoopback()
        && !(config.tls().clients() && config.tls().internal())
        && config.nodes().stream().allMatch(NodeConfig::isOnLoopback)) {
      throw new IllegalArgumentException(
          "--host %s must be a loopback address, because the cluster runs on loopback without TLS"
              .formatted(host));
    }
    return node;
  }
}
