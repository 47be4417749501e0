package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkValue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Checks the constraints that span several configuration entries. */
final class ConfigValidator {
  /** An ID has 3 bits for the server number. */
  private static final int MAX_ID_SERVERS = 8;

  /** Parameters that durability, bucket moves, routing or addressing depend on. */
  private static final Set<String> FIXED_POSTGRES_PARAMETERS =
      Set.of(
          "fsync",
          "synchronous_commit",
          "synchronous_standby_names",
          "wal_level",
          "port",
          "listen_addresses",
          "unix_socket_directories",
          "max_connections",
          "max_prepared_transactions",
          SessionParameters.VARIABLE_CONFLICT);

  /** Parameters whose other value can lose data after a crash or a disk error. */
  private static final Map<String, Boolean> REQUIRED_POSTGRES_VALUES =
      Map.of(
          "full_page_writes", true,
          "data_sync_retry", false,
          "ignore_checksum_failure", false,
          "ignore_invalid_pages", false,
          "zero_damaged_pages", false);

  private ConfigValidator() {}

  static void checkUsers(List<UserConfig> users) {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < users.size(); index++) {
      String name = users.get(index).name();
      checkValue(names.add(name), "users/" + index + "/name", "duplicate user '" + name + "'");
    }
  }

  static void checkExtensions(List<String> names) {
    for (int index = 0; index < names.size(); index++) {
      checkValue(
          names.get(index).matches("[a-z0-9_-]{1,63}"),
          "extensions/" + index,
          "extension '%s' must be 1 to 63 lower-case letters, digits, hyphens or underscores"
              .formatted(names.get(index)));
    }
  }

  static void checkNodes(List<NodeConfig> nodes) {
    Map<String, NodeConfig> nodesByName = new HashMap<>();
    Map<String, String> namesByAddress = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      NodeConfig node = nodes.get(index);
      checkValue(
          nodesByName.put(node.name(), node) == null,
          "nodes/" + index + "/name",
          "duplicate node '" + node.name() + "'");
      for (int port : node.listPorts()) {
        String address = node.host() + ":" + port;
        String otherName = namesByAddress.put(address, node.name());
        checkValue(
            otherName == null,
            "nodes/" + index,
            "address " + address + " is already used by node '" + otherName + "'");
      }
    }
    for (int index = 0; index < nodes.size(); index++) {
      checkReferences(nodes.get(index), "nodes/" + index, nodesByName);
    }
    checkValue(
        nodes.stream().filter(node -> node.role() == Role.ID_SERVER).count() <= MAX_ID_SERVERS,
        "nodes",
        "at most " + MAX_ID_SERVERS + " nodes may have role id-server");
  }

  static void checkPostgresParameters(Map<String, String> parameters) {
    for (String name : parameters.keySet()) {
      checkValue(
          name.matches("[\\w.]+")
              && !FIXED_POSTGRES_PARAMETERS.contains(name.toLowerCase(Locale.ROOT)),
          "postgresql/" + name,
          "PostgreSQL parameter '" + name + "' cannot be overridden");
      Boolean required = REQUIRED_POSTGRES_VALUES.get(name.toLowerCase(Locale.ROOT));
      if (required != null) {
        checkValue(
            String.valueOf(parameters.get(name))
                .matches(required ? "(?i)on|true|yes|1" : "(?i)off|false|no|0"),
            "postgresql/" + name,
            "PostgreSQL parameter '%s' must be %s".formatted(name, required ? "on" : "off"));
      }
    }
  }

  static void checkLoopbackOnly(List<NodeConfig> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      String host = nodes.get(index).getListenHost();
      checkValue(
          nodes.get(index).isOnLoopback(),
          "nodes/" + index + "/host",
          "'"
              + host
              + "' is not a loopback address, so section 'tls' is required;"
              + " 'tls: {clients: false, internal: false}' disables TLS");
    }
  }

  private static void checkReferences(
      NodeConfig node, String pointer, Map<String, NodeConfig> nodesByName) {
    if (node.agent() != null) {
      NodeConfig agent = nodesByName.get(node.agent());
      checkValue(
          agent != null && agent.role() == Role.AGENT,
          pointer + "/agent",
          "no agent is named '" + node.agent() + "'");
    }
    if (node.standbyOf() != null) {
      NodeConfig primary = nodesByName.get(node.standbyOf());
      checkValue(
          primary != null && primary.role() == Role.SHARD && primary.standbyOf() == null,
          pointer + "/standby_of",
          "no shard is named '" + node.standbyOf() + "'");
    }
  }
}
