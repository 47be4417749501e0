package io.kiloshard.core.postgres;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Keeps the locale equal on all shards. */
public final class ShardLocales {
  private static final int TIMEOUT_SECONDS = 5;

  private ShardLocales() {}

  /**
   * Returns the locale for a new server: the configured one, else that of a running shard.
   *
   * @param newNodes the nodes that have no database yet
   */
  public static Optional<DatabaseLocale> findClusterLocale(
      ClusterConfig config, List<NodeConfig> newNodes) {
    return Optional.ofNullable(config.locale())
        .or(
            () ->
                config.getNodes(Role.SHARD).stream()
                    .filter(node -> !newNodes.contains(node))
                    .flatMap(node -> tryReadLocale(config, node).stream())
                    .findFirst());
  }

  /**
   * Fails with 53000 if the shard's locale is not the configured one, as after an interrupted
   * change.
   */
  public static void checkLocale(Connection connection, ClusterConfig config) throws SQLException {
    DatabaseLocale actual = DatabaseLocale.readLocale(connection);
    if (config.locale() != null && !config.locale().equals(actual)) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "the database has %s, but the configuration has %s; run 'kiloshard locale set'"
              .formatted(actual, config.locale()));
    }
  }

  private static Optional<DatabaseLocale> tryReadLocale(ClusterConfig config, NodeConfig node) {
    try (Connection connection =
        SuperuserConnections.openConnection(
            config, new Address(node.host(), node.port()), TIMEOUT_SECONDS)) {
      return Optional.of(DatabaseLocale.readLocale(connection));
    } catch (SQLException _) {
      // Any shard will do, and a shard with another locale cannot join.
      return Optional.empty();
    }
  }
}
