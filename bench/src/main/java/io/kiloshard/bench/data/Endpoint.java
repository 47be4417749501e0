package io.kiloshard.bench.data;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** A PostgreSQL endpoint and its credentials. */
public record Endpoint(String host, int port, String database, String user, String password) {
  private static final int DEFAULT_PORT = 5432;

  /** Parses {@code postgresql://user:password@host:port/database}. */
  public static Endpoint parse(String url) {
    URI uri = URI.create(url.strip());
    if (uri.getHost() == null || uri.getUserInfo() == null || uri.getPath().length() < 2) {
      throw new IllegalArgumentException(
          "a URL must have the form postgresql://user:password@host:port/database");
    }
    String[] credentials = uri.getUserInfo().split(":", 2);
    return new Endpoint(
        uri.getHost(),
        uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort(),
        uri.getPath().substring(1),
        credentials[0],
        credentials.length > 1 ? credentials[1] : "");
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:postgresql://" + this, user, password);
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return host + ":" + port + "/" + database;
  }
}
