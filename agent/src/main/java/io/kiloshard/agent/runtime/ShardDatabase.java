package io.kiloshard.agent.runtime;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.ShardNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Opens blocking connections to one PostgreSQL server, by default as its superuser. They are not
 * fenced.
 */
public record ShardDatabase(ClusterConfig config, ShardNode node) {
  /** Starts the application name of the superuser backends that a starting agent terminates. */
  public static final String APPLICATION_NAME = "kiloshard-agent";

  private static final int CONNECT_TIMEOUT_SECONDS = 5;

  public Connection openConnection() throws SQLException {
    return createDataSource().getConnection();
  }

  /** Returns a new data source, which the caller may configure further. */
  public PGSimpleDataSource createDataSource() throws SQLException {
    var source = new PGSimpleDataSource();
    source.setServerNames(new String[] {node.address().host()});
    source.setPortNumbers(new int[] {node.address().port()});
    source.setDatabaseName(ClusterConfig.DATABASE_NAME);
    Properties credentials = config.createSuperuserProperties();
    for (String name : credentials.stringPropertyNames()) {
      source.setProperty(name, credentials.getProperty(name));
    }
    source.setApplicationName(APPLICATION_NAME);
    source.setAssumeMinServerVersion("15");
    source.setConnectTimeout(CONNECT_TIMEOUT_SECONDS);
    source.setTcpKeepAlive(true);
    source.setSocketFactory(KeepAliveSocketFactory.class.getName());
    return source;
  }

  /** As {@link #createDataSource}, for {@link ClusterConfig#MOVER_NAME}, which is no superuser. */
  public PGSimpleDataSource createMoverDataSource() throws SQLException {
    PGSimpleDataSource source = createDataSource();
    source.setUser(ClusterConfig.MOVER_NAME);
    source.setPassword(config.deriveShardPassword(ClusterConfig.MOVER_NAME));
    return source;
  }
}
