package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkPresent;
import static io.kiloshard.core.config.ConfigException.checkValue;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process of the cluster. A port of 0 takes the role's default, or stays 0 if the role has no
 * such port.
 *
 * @param host the address that other nodes connect to
 * @param bindHost the address to listen on; null means {@code host}
 * @param port the SQL port of a proxy or shard, or the ZooKeeper client port of a metadata node
 * @param rpcPort the RPC port of every role except shard
 * @param httpPort the metrics and readiness port of every role except shard
 * @param quorumPort the ZooKeeper replication port of a metadata node
 * @param electionPort the ZooKeeper election port of a metadata node
 * @param agent for a shard node, the name of the agent that serves it
 * @param standbyOf for a shard node created as a standby, the name of its shard
 * @param added whether a shard node joins after the cluster was founded
 * @param zone the node's failure domain
 * @param postgresBin for a shard node, the directory of its PostgreSQL programs
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record NodeConfig(
    String name,
    Role role,
    String host,
    @Nullable String bindHost,
    int port,
    int rpcPort,
    int httpPort,
    int quorumPort,
    int electionPort,
    @Nullable String agent,
    @Nullable String standbyOf,
    boolean added,
    @Nullable String zone,
    @Nullable String postgresBin) {

  public NodeConfig {
    checkPresent(name, "name");
    checkPresent(role, "role");
    checkPresent(host, "host");
    checkValue(
        name.matches("[a-z0-9][a-z0-9-]{0,39}"),
        "name",
        "name '" + name + "' must be 1 to 40 lower-case letters, digits or hyphens");
    checkValue(
        host.matches("[\\w.-]+"), "host", "host '" + host + "' is not a host name or IPv4 address");
    checkValue(
        (role == Role.SHARD) == (agent != null),
        "agent",
        "key 'agent' is required for role shard and not allowed for other roles");
    checkValue(
        role == Role.SHARD || standbyOf == null,
        "standby_of",
        "key 'standby_of' is allowed only for role shard");
    checkValue(
        zone == null || zone.matches("[a-z0-9][a-z0-9._-]{0,62}"),
        "zone",
        "zone '"
            + zone
            + "' must be 1 to 63 lower-case letters, digits, dots, hyphens or underscores");
    checkValue(
        postgresBin == null || (role == Role.SHARD && postgresBin.startsWith("/")),
        "postgres_bin",
        "key 'postgres_bin' must be an absolute path, and is allowed only for role shard");
    port = resolvePort("port", port, role.defaultPort);
    rpcPort = resolvePort("rpc_port", rpcPort, role.defaultRpcPort);
    httpPort = resolvePort("http_port", httpPort, role == Role.SHARD ? 0 : rpcPort + 1);
    quorumPort = resolvePort("quorum_port", quorumPort, role == Role.METADATA ? rpcPort + 2 : 0);
    electionPort =
        resolvePort("election_port", electionPort, role == Role.METADATA ? rpcPort + 3 : 0);
  }

  /** Creates a Java node whose remaining ports follow {@code rpcPort}. */
  public static NodeConfig createService(
      String name, Role role, String host, int port, int rpcPort) {
    return new NodeConfig(
        name, role, host, null, port, rpcPort, 0, 0, 0, null, null, false, null, null);
  }

  /** Creates a PostgreSQL node. */
  public static NodeConfig createShard(
      String name, String host, int port, String agent, @Nullable String standbyOf) {
    return new NodeConfig(
        name, Role.SHARD, host, null, port, 0, 0, 0, 0, agent, standbyOf, false, null, null);
  }

  public NodeConfig asAdded() {
    return copyNode(true, zone, postgresBin);
  }

  public NodeConfig withZone(@Nullable String newZone) {
    return copyNode(added, newZone, postgresBin);
  }

  public NodeConfig withPostgresBin(@Nullable String directory) {
    return copyNode(added, zone, directory);
  }

  private NodeConfig copyNode(
      boolean isAdded, @Nullable String newZone, @Nullable String newPostgresBin) {
    return new NodeConfig(
        name,
        role,
        host,
        bindHost,
        port,
        rpcPort,
        httpPort,
        quorumPort,
        electionPort,
        agent,
        standbyOf,
        isAdded,
        newZone,
        newPostgresBin);
  }

  /** Returns the name of the shard that this node of role shard belongs to. */
  public String getShardName() {
    return standbyOf == null ? name : standbyOf;
  }

  public String getListenHost() {
    return bindHost == null ? host : bindHost;
  }

  public boolean isOnLoopback() {
    return getListenHost().matches("localhost|127(\\.\\d+){3}|::1");
  }

  /** Returns the local address to bind for one of this node's ports. */
  public InetSocketAddress getListenAddress(int listenPort) {
    return new InetSocketAddress(getListenHost(), listenPort);
  }

  /** Returns the address that RPC clients connect to. Resolves {@code host}, so it may block. */
  public InetSocketAddress getRpcAddress() {
    return new InetSocketAddress(host, rpcPort);
  }

  public List<Integer> listPorts() {
    return Stream.of(port, rpcPort, httpPort, quorumPort, electionPort)
        .filter(number -> number != 0)
        .toList();
  }

  private static int resolvePort(String key, int value, int defaultValue) {
    checkValue(value == 0 || defaultValue != 0, key, "this role has no '" + key + "'");
    int resolved = value == 0 ? defaultValue : value;
    checkValue(
        resolved >= 0 && resolved <= 65535, key, key + " " + resolved + " is outside 1..65535");
    return resolved;
  }
}
