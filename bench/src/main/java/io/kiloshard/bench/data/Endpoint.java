package io.kiloshard.bench.data;

import io.kiloshard.pgwire.client.ClientConnector;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import javax.net.ssl.SSLException;

/**
 * A PostgreSQL endpoint and its credentials.
 *
 * @param tls encryption without certificate verification, as with libpq's {@code sslmode=require}
 */
public record Endpoint(
    String host, int port, String database, String user, String password, boolean tls) {
  private static final int DEFAULT_PORT = 5432;

  /** Each generator process is an application with a connection pool of its own. */
  private static final String APPLICATION_NAME = "kiloshard-bench-" + ProcessHandle.current().pid();

  /** Parses {@code postgresql://user:password@host:port/database[?sslmode=require]}. */
  public static Endpoint parse(String url) {
    URI uri = URI.create(url.strip());
    if (uri.getHost() == null || uri.getUserInfo() == null || uri.getPath().length() < 2) {
      throw new IllegalArgumentException(
          "a URL must have the form postgresql://user:password@host:port/database");
    }
    if (uri.getQuery() != null && !uri.getQuery().matches("sslmode=(require|disable)")) {
      throw new IllegalArgumentException(
          "the only URL parameters are sslmode=require and sslmode=disable");
    }
    String[] credentials = uri.getUserInfo().split(":", 2);
    return new Endpoint(
        uri.getHost(),
        uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort(),
        uri.getPath().substring(1),
        credentials[0],
        credentials.length > 1 ? credentials[1] : "",
        "sslmode=require".equals(uri.getQuery()));
  }

  public Connection openConnection() throws SQLException {
    return openConnection(0);
  }

  /** Opens a connection that fails after {@code timeoutSeconds} without a reply; 0 is no limit. */
  public Connection openConnection(int timeoutSeconds) throws SQLException {
    return openConnection("socketTimeout=" + timeoutSeconds);
  }

  /** {@code timeoutSeconds} is as for {@link #openConnection(int)}. */
  public Connection openReplicationConnection(int timeoutSeconds) throws SQLException {
    return openConnection(
        "replication=database&preferQueryMode=simple&assumeMinServerVersion=15&socketTimeout="
            + timeoutSeconds);
  }

  private Connection openConnection(String parameters) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s?%s%s".formatted(this, parameters, tls ? "&sslmode=require" : ""),
        user,
        password);
  }

  public ClientConnector createConnector() {
    try {
      return new ClientConnector(
          new InetSocketAddress(host, port),
          tls
              ? SslContextBuilder.forClient()
                  .trustManager(InsecureTrustManagerFactory.INSTANCE)
                  .build()
              : null,
          Map.of(
              "user",
              user,
              "database",
              database,
              "client_encoding",
              "UTF8",
              "application_name",
              APPLICATION_NAME),
          password);
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return host + ":" + port + "/" + database;
  }
}
