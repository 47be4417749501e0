package io.kiloshard.proxy.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import java.util.UUID;

/**
 * A running proxy that has no entry in the configuration.
 *
 * @param index the high bits of its sessions' process IDs
 */
public record RegisteredProxy(int index, String host, int port, int rpcPort) {
  static final String DIRECTORY = "proxies";

  /** Lower indexes are those of the configuration's entries. */
  static final int MIN_INDEX = 1024;

  static final int INDEX_COUNT = 1024;

  /**
   * Returns a node whose name depends only on its address, so that no two running proxies share it.
   * A port of 0 takes the default.
   */
  public static NodeConfig createNode(String host, int port, int rpcPort) {
    NodeConfig unnamed = NodeConfig.createService("proxy", Role.PROXY, host, port, rpcPort);
    UUID digest = UUID.nameUUIDFromBytes((host + ":" + unnamed.rpcPort()).getBytes(UTF_8));
    String name = "proxy-%012x".formatted(digest.getMostSignificantBits() >>> 16);
    return NodeConfig.createService(name, Role.PROXY, host, port, rpcPort);
  }

  public NodeConfig toNode() {
    return createNode(host, port, rpcPort);
  }

  String toPath() {
    return DIRECTORY + "/" + index;
  }
}
