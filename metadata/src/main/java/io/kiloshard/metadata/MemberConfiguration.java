package io.kiloshard.metadata;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.ServerNumbers;
import io.kiloshard.core.config.TlsConfig;
import io.kiloshard.core.file.DurableFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.apache.zookeeper.server.command.FourLetterCommands;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.jspecify.annotations.Nullable;

/** Derives a ZooKeeper member's configuration, part of which is global to the process. */
final class MemberConfiguration {
  private static final String ID_FILE_NAME = "myid";

  private MemberConfiguration() {}

  /** Fails if the member has run under another ID, which its peers may still count as its vote. */
  static void checkMemberId(ClusterConfig config, NodeConfig node) {
    try {
      ServerNumbers.checkStoredNumber(
          config.getNodeDirectory(node.name()).resolve(ID_FILE_NAME), getMemberId(config, node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int getMemberId(ClusterConfig config, NodeConfig member) {
    return config.getNodeIndex(member.name()) + 1;
  }

  static QuorumPeerConfig configureMember(ClusterConfig config, NodeConfig node)
      throws IOException, QuorumPeerConfig.ConfigException, ReflectiveOperationException {
    Path directory = Files.createDirectories(config.getNodeDirectory(node.name()));
    Files.writeString(directory.resolve(ID_FILE_NAME), String.valueOf(getMemberId(config, node)));
    var properties = new Properties();
    try (var defaults = MemberConfiguration.class.getResourceAsStream("zookeeper.properties")) {
      properties.load(defaults);
    }
    properties.put("dataDir", directory.toString());
    String portKey = config.tls().internal() ? "secureClientPort" : "clientPort";
    properties.put(portKey, node.port());
    properties.put(portKey + "Address", node.getListenHost());
    properties.put(
        "quorumListenOnAllIPs",
        node.getListenAddress(node.port()).getAddress().isAnyLocalAddress());
    for (NodeConfig member : config.getNodes(Role.METADATA)) {
      properties.put(
          "server." + getMemberId(config, member),
          NetUtil.toSocketAddressString(member.host(), member.quorumPort())
              + ":"
              + member.electionPort());
    }
    if (config.tls().internal()) {
      addTlsProperties(properties, config.tls(), directory);
    }
    installCredentials(config);
    disableFourLetterCommands();
    var peerConfig = new QuorumPeerConfig();
    peerConfig.parseProperties(properties);
    return peerConfig;
  }

  private static void addTlsProperties(Properties properties, TlsConfig tls, Path directory)
      throws IOException {
    // ZooKeeper reads the key and its certificate from one file.
    Path keyStore = directory.resolve("key-store.pem");
    DurableFiles.writeAtomically(
        keyStore,
        Files.readString(Path.of(requireNonNull(tls.keyFile())))
            + "\n"
            + Files.readString(Path.of(requireNonNull(tls.certificateFile()))));
    properties.put("sslQuorum", true);
    properties.put("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
    for (String prefix : List.of("ssl.", "ssl.quorum.")) {
      properties.put(prefix + "keyStore.location", keyStore.toString());
      properties.put(prefix + "keyStore.type", "PEM");
      properties.put(prefix + "trustStore.location", tls.caFile());
      properties.put(prefix + "trustStore.type", "PEM");
      properties.put(prefix + "clientAuth", "none");
    }
  }

  /**
   * Four-letter commands skip authentication. ZooKeeper adds "srvr" to the configured list when it
   * first reads it, and has no setting or method that removes it.
   */
  private static synchronized void disableFourLetterCommands() throws ReflectiveOperationException {

    if (FourLetterCommands.isEnabled("srvr")) {
      Field enabledCommands = FourLetterCommands.class.getDeclaredField("whiteListedCommands");
      enabledCommands.setAccessible(true);
      ((Set<?>) enabledCommands.get(null)).clear();
    }
  }

  private static void installCredentials(ClusterConfig config) {
    ClusterAuthenticationProvider.setCredentials(config.getMetadataCredentials());
    String password = config.deriveSecret("metadata-quorum");
    var options = Map.of("username", "member", "password", password, "user_member", password);
    var entry =
        new AppConfigurationEntry(
            DigestLoginModule.class.getName(), LoginModuleControlFlag.REQUIRED, options);
    Configuration.setConfiguration(
        new Configuration() {
          @Override
          public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String section) {
            return section.startsWith("Quorum") ? new AppConfigurationEntry[] {entry} : null;
          }
        });
  }
}
