package io.kiloshard.cli.local;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.Address;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** Network checks of configured nodes. */
public final class NodeProbe {
  private static final int TIMEOUT_SECONDS = 2;
  private static final int MAX_CONCURRENT_PROBES = 32;

  /**
   * A probe sends no credentials, and with only {@code tls.clients} there is no {@code ca_file}.
   */
  private static final class UnverifiedTls {
    static final SSLSocketFactory SOCKET_FACTORY = createSocketFactory();

    private static SSLSocketFactory createSocketFactory() {
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return context.getSocketFactory();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("TLS is unavailable", e);
      }
    }
  }

  private NodeProbe() {}

  /** Returns those of {@code nodes} that do not serve at present. */
  public static List<NodeConfig> findUnreadyNodes(ClusterConfig config, List<NodeConfig> nodes) {
    return nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_PROBES,
                node -> Optional.of(node).filter(_ -> !isReady(config, node))))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns whether an agent has recorded that the disk of {@code shard} lacks commits. */
  static boolean hasStaleDisk(ClusterConfig config, NodeConfig shard) {
    try (Connection connection =
            SuperuserConnections.openConnection(
                config, new Address(shard.host(), shard.port()), TIMEOUT_SECONDS);
        Statement statement = connection.createStatement()) {
      return statement.executeQuery("SELECT FROM kiloshard.shard WHERE stale").next();
    } catch (SQLException uninitialized) {
      return false;
    }
  }

  /** Returns whether {@code host} resolves to an address of this machine. */
  static boolean isLocalHost(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Throws if a port of one of {@code nodes} cannot be bound. */
  public static void checkPortsFree(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      for (int port : node.listPorts()) {
        try (ServerSocket socket = new ServerSocket()) {
          socket.bind(node.getListenAddress(port));
        } catch (IOException e) {
          throw new IOException(
              "node %s cannot listen on %s:%d".formatted(node.name(), node.getListenHost(), port),
              e);
        }
      }
    }
  }

  private static boolean isReady(ClusterConfig config, NodeConfig node) {
    try {
      return node.role() == Role.SHARD
          ? acceptsLogin(config, node)
          : reportsReady(node, config.tls().usesHttps());
    } catch (IOException | SQLException | URISyntaxException e) {
      return false;
    }
  }

  private static boolean acceptsLogin(ClusterConfig config, NodeConfig node) throws SQLException {
    try (var _ =
        SuperuserConnections.openConnection(
            config, new Address(node.host(), node.port()), TIMEOUT_SECONDS)) {
      return true;
    }
  }

  private static boolean reportsReady(NodeConfig node, boolean usesHttps)
      throws IOException, URISyntaxException {
    URI uri =
        new URI(
            usesHttps ? "https" : "http", null, node.host(), node.httpPort(), "/ready", null, null);
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(UnverifiedTls.SOCKET_FACTORY);
      secure.setHostnameVerifier((_, _) -> true);
    }
    try {
      connection.setConnectTimeout(TIMEOUT_SECONDS * 1000);
      connection.setReadTimeout(TIMEOUT_SECONDS * 1000);
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } finally {
      connection.disconnect();
    }
  }
}
