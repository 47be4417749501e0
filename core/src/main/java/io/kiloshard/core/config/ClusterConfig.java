package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkPresent;
import static io.kiloshard.core.config.ConfigException.checkValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.kiloshard.core.crypto.Hmac;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that every node of a cluster shares. Its shard nodes found the cluster; after
 * that the routing table is the live topology. The getters search and parse, so call them at
 * start-up, not per request.
 *
 * @param secret the root of all internal credentials
 * @param dataDirectory holds one subdirectory for each node on a host
 * @param postgresql parameters for postgresql.conf that override the computed defaults
 * @param locale null to keep the locale of an existing cluster, and to give a new one the default
 * @param extensions the untrusted extensions that the agents install on every shard
 */
public record ClusterConfig(
    int version,
    String secret,
    String dataDirectory,
    TlsConfig tls,
    List<UserConfig> users,
    Map<Setting, String> settings,
    Map<String, String> postgresql,
    @Nullable DatabaseLocale locale,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> extensions,
    List<NodeConfig> nodes) {

  public static final int FORMAT_VERSION = 1;

  /** The database on every shard, and the one that clients connect to. */
  public static final String DATABASE_NAME = "kiloshard";

  /** The PostgreSQL superuser that agents and replication log in as. */
  public static final String SUPERUSER_NAME = "kiloshard_admin";

  /** The built-in user of "kiloshard import", which may skip foreign keys and triggers. */
  public static final String IMPORT_USER_NAME = "kiloshard_import";

  /** The PostgreSQL role that reads and writes the rows of moving buckets. */
  public static final String MOVER_NAME = "kiloshard_mover";

  /** Keeps the objects of clients out of a superuser's name resolution. */
  public static final String SUPERUSER_SEARCH_PATH = "pg_catalog,pg_temp";

  private static final int MIN_SECRET_LENGTH = 32;

  public ClusterConfig {
    checkValue(
        version == FORMAT_VERSION,
        "version",
        "version must be " + FORMAT_VERSION + ", but is " + version);
    checkPresent(secret, "secret");
    checkPresent(dataDirectory, "data_directory");
    checkPresent(users, "users");
    checkPresent(nodes, "nodes");
    checkValue(
        secret.length() >= MIN_SECRET_LENGTH,
        "secret",
        "secret must have at least " + MIN_SECRET_LENGTH + " characters");
    users = List.copyOf(users);
    nodes = List.copyOf(nodes);
    settings = settings == null ? Map.of() : Map.copyOf(settings);
    postgresql = postgresql == null ? Map.of() : Map.copyOf(postgresql);
    extensions = extensions == null ? List.of() : List.copyOf(extensions);
    ConfigValidator.checkExtensions(extensions);
    settings.forEach(Setting::parseValue);
    ConfigValidator.checkUsers(users);
    ConfigValidator.checkNodes(nodes);
    ConfigValidator.checkPostgresParameters(postgresql);
    if (tls == null) {
      ConfigValidator.checkLoopbackOnly(nodes);
      tls = TlsConfig.DISABLED;
    }
  }

  /** Creates a configuration without a {@code locale} section. */
  public ClusterConfig(
      int version,
      String secret,
      String dataDirectory,
      TlsConfig tls,
      List<UserConfig> users,
      Map<Setting, String> settings,
      Map<String, String> postgresql,
      List<NodeConfig> nodes) {
    this(version, secret, dataDirectory, tls, users, settings, postgresql, null, List.of(), nodes);
  }

  /** Creates a configuration with default settings for nodes on loopback addresses. */
  public static ClusterConfig createLocal(
      String secret, Path dataDirectory, List<UserConfig> users, List<NodeConfig> nodes) {
    return new ClusterConfig(
        FORMAT_VERSION,
        secret,
        dataDirectory.toString(),
        TlsConfig.DISABLED,
        users,
        Map.of(),
        Map.of(),
        nodes);
  }

  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(
        version,
        secret,
        dataDirectory,
        tls,
        users,
        settings,
        postgresql,
        locale,
        extensions,
        newNodes);
  }

  public ClusterConfig withUsers(List<UserConfig> newUsers) {
    return new ClusterConfig(
        version,
        secret,
        dataDirectory,
        tls,
        newUsers,
        settings,
        postgresql,
        locale,
        extensions,
        nodes);
  }

  public ClusterConfig withLocale(@Nullable DatabaseLocale newLocale) {
    return new ClusterConfig(
        version,
        secret,
        dataDirectory,
        tls,
        users,
        settings,
        postgresql,
        newLocale,
        extensions,
        nodes);
  }

  public ClusterConfig withExtensions(List<String> newExtensions) {
    return new ClusterConfig(
        version,
        secret,
        dataDirectory,
        tls,
        users,
        settings,
        postgresql,
        locale,
        newExtensions,
        nodes);
  }

  public ClusterConfig withSettings(Map<Setting, String> newSettings) {
    return new ClusterConfig(
        version,
        secret,
        dataDirectory,
        tls,
        users,
        newSettings,
        postgresql,
        locale,
        extensions,
        nodes);
  }

  /** Adds entries to the sections {@code settings} and {@code postgresql}, or replaces them. */
  public ClusterConfig withOverrides(
      Map<Setting, String> settingOverrides, Map<String, String> postgresOverrides) {
    var newSettings = new HashMap<>(settings);
    newSettings.putAll(settingOverrides);
    var newParameters = new HashMap<>(postgresql);
    newParameters.putAll(postgresOverrides);
    return new ClusterConfig(
        version,
        secret,
        dataDirectory,
        tls,
        users,
        newSettings,
        newParameters,
        locale,
        extensions,
        nodes);
  }

  public Optional<NodeConfig> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public NodeConfig getNode(String name) {
    return findNode(name)
        .orElseThrow(() -> new IllegalArgumentException("no node is named '" + name + "'"));
  }

  /** Returns the nodes of {@code role} in file order. */
  public List<NodeConfig> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the node's zero-based index within its role, such as an ID server's number. */
  public int getNodeIndex(String name) {
    NodeConfig node = getNode(name);
    return getNodes(node.role()).indexOf(node);
  }

  /** Counts the nodes with the role and host of {@code node}, itself included. */
  public int countColocatedNodes(NodeConfig node) {
    return (int)
        getNodes(node.role()).stream().filter(other -> other.host().equals(node.host())).count();
  }

  /** Returns the directory for the node's durable state, which may not exist yet. */
  public Path getNodeDirectory(String name) {
    return Path.of(dataDirectory, name);
  }

  public Optional<UserConfig> findUser(String name) {
    return users.stream().filter(user -> user.name().equals(name)).findFirst();
  }

  public long getLong(Setting setting) {
    String text = settings.get(setting);
    return text == null ? setting.getDefaultValue() : setting.parseValue(text);
  }

  public int getInt(Setting setting) {
    return Math.toIntExact(getLong(setting));
  }

  public boolean getBoolean(Setting setting) {
    return getLong(setting) != 0;
  }

  /** Returns 64 hexadecimal digits that reveal neither the secret nor another purpose's value. */
  public String deriveSecret(String purpose) {
    return HexFormat.of()
        .formatHex(Hmac.computeHmac(secret.getBytes(UTF_8), purpose.getBytes(UTF_8)));
  }

  /** Returns the password of a PostgreSQL role on the shards: a user's or the superuser's. */
  public String deriveShardPassword(String roleName) {
    return deriveSecret("shard-role:" + roleName);
  }

  /** Returns the number of agents from which pages are read from one shared cache. */
  public int computeSharedCacheMinAgentCount() {
    return getInt(Setting.PAGE_CACHE_HEAP_PERCENT) == 0
        ? Integer.MAX_VALUE
        : getInt(Setting.SHARED_PAGE_CACHE_MIN_AGENTS);
  }

  /** Returns pgjdbc's properties for a superuser connection to a shard. */
  public Properties createSuperuserProperties() {
    Properties properties = new Properties();
    properties.setProperty("user", SUPERUSER_NAME);
    properties.setProperty("password", deriveShardPassword(SUPERUSER_NAME));
    properties.setProperty("options", "-c search_path=" + SUPERUSER_SEARCH_PATH);
    properties.setProperty("sslmode", tls.internal() ? "verify-full" : "disable");
    if (tls.internal()) {
      properties.setProperty("sslrootcert", tls.caFile());
    }
    return properties;
  }

  /**
   * Returns the directory of the shard nodes' Unix sockets. It is outside {@code dataDirectory}
   * because a socket path is limited to 107 bytes.
   */
  public Path getSocketDirectory() {
    return Path.of("/tmp", ".kiloshard-" + deriveSecret("socket-directory").substring(0, 16));
  }

  /** Returns a libpq URL for each proxy, with the first user's credentials. */
  public List<String> formatProxyUrls() {
    UserConfig user = users.getFirst();
    String password = URLEncoder.encode(user.password(), UTF_8).replace("+", "%20");
    String query = tls.clients() ? "?sslmode=require" : "";
    return getNodes(Role.PROXY).stream()
        .map(
            node ->
                "postgresql://%s:%s@%s:%d/%s%s"
                    .formatted(
                        user.name(), password, node.host(), node.port(), DATABASE_NAME, query))
        .toList();
  }

  /** Returns the password with which {@link #IMPORT_USER_NAME} logs in at a proxy. */
  public String deriveImportPassword() {
    return deriveSecret("import");
  }

  /** Returns ZooKeeper's connect string. */
  public String getMetadataConnectString() {
    return getNodes(Role.METADATA).stream()
        .map(node -> node.host() + ":" + node.port())
        .collect(Collectors.joining(","));
  }

  /** Returns the only credentials that the metadata nodes accept, for scheme "digest". */
  public byte[] getMetadataCredentials() {
    return ("kiloshard:" + deriveSecret("metadata")).getBytes(UTF_8);
  }

  /**
   * Returns routing version 0, with the founding shards in state CREATING. Once all of them have
   * been removed it lists the added shards, so that it still leads to the agents.
   */
  public RoutingTable createInitialRoutingTable() {
    List<ShardInfo> shards = new ArrayList<>();
    boolean allAdded = getNodes(Role.SHARD).stream().allMatch(NodeConfig::added);
    for (NodeConfig node : getNodes(Role.SHARD)) {
      if (node.standbyOf() == null && (allAdded || !node.added())) {
        String name = node.name();
        // With the ID in the identity, no shard serves under another ID after the file is edited.
        String identity =
            deriveSecret("shard-identity:" + shards.size() + ":" + name).substring(0, 32);
        List<ShardNode> shardNodes =
            getShardNodes(name).stream()
                .filter(member -> allAdded || !member.added())
                .map(this::createShardNode)
                .toList();
        shards.add(ShardInfo.createInitial(shards.size(), name, identity, shardNodes));
      }
    }
    return RoutingTable.createInitial(shards);
  }

  /** Returns the node named {@code shardName} and the nodes created as its standbys. */
  public List<NodeConfig> getShardNodes(String shardName) {
    return nodes.stream()
        .filter(node -> node.name().equals(shardName) || shardName.equals(node.standbyOf()))
        .toList();
  }

  /** Returns whether the shard that {@code node} belongs to has standbys. */
  public boolean isReplicated(NodeConfig node) {
    return node.standbyOf() != null || getShardNodes(node.name()).size() > 1;
  }

  /** Converts a node of role shard to its routing table entry. */
  public ShardNode createShardNode(NodeConfig node) {
    NodeConfig agent = getNode(Objects.requireNonNull(node.agent()));
    return new ShardNode(
        node.name(),
        new Address(node.host(), node.port()),
        agent.host().equals(node.host()) && getBoolean(Setting.SHARD_UNIX_SOCKETS)
            ? getSocketDirectory().toString()
            : null,
        agent.name(),
        new Address(agent.host(), agent.rpcPort()));
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "ClusterConfig[" + nodes.size() + " nodes in " + dataDirectory + "]";
  }
}
