package io.kiloshard.core.postgres;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.Address;
import io.netty.util.NetUtil;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;

/** Opens JDBC connections for monitoring and administering a shard node. */
public final class SuperuserConnections {
  private SuperuserConnections() {}

  /** {@code timeoutSeconds} limits connecting and each read from the socket. */
  public static Connection openConnection(ClusterConfig config, Address server, int timeoutSeconds)
      throws SQLException {
    return openConnection(config, server, ClusterConfig.DATABASE_NAME, timeoutSeconds);
  }

  public static Connection openConnection(
      ClusterConfig config, Address server, String databaseName, int timeoutSeconds)
      throws SQLException {
    return openConnection(config.createSuperuserProperties(), server, databaseName, timeoutSeconds);
  }

  /** Adds the timeouts to the driver's {@code properties}, which must have the credentials. */
  public static Connection openConnection(
      Properties properties, Address server, String databaseName, int timeoutSeconds)
      throws SQLException {
    properties.setProperty("connectTimeout", Integer.toString(timeoutSeconds));
    properties.setProperty("socketTimeout", Integer.toString(timeoutSeconds));
    String authority = NetUtil.toSocketAddressString(server.host(), server.port());
    return DriverManager.getConnection(
        "jdbc:postgresql://" + authority + "/" + databaseName, properties);
  }
}
