package io.kiloshard.agent.schema;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;

/** Makes the login roles of a shard match the configured users. */
public final class ShardRoles {
  /** Owns all user objects. Every migration user acts as this role. */
  public static final String OWNER_ROLE = "kiloshard";

  /** Matches the rows of pg_roles that clients' backends log in as. */
  static final String CLIENT_ROLE_CONDITION =
      "NOT rolsuper AND pg_has_role(oid, 'kiloshard_read_only', 'MEMBER')";

  private ShardRoles() {}

  public static void synchronizeRoles(Connection connection, ClusterConfig config)
      throws SQLException {
    connection.setAutoCommit(false);
    for (String name : listClientRoles(connection)) {
      revokeAccess(connection, name);
    }
    enableRoles(connection, config, config.users());
    setPassword(connection, config, ClusterConfig.IMPORT_USER_NAME);
    setPassword(connection, config, ClusterConfig.MOVER_NAME);
    connection.setAutoCommit(true);
  }

  /** Lets {@code users} log in, in one transaction, and changes no other role. */
  public static void addRoles(Connection connection, ClusterConfig config, List<UserConfig> users)
      throws SQLException {
    connection.setAutoCommit(false);
    enableRoles(connection, config, users);
    connection.setAutoCommit(true);
  }

  private static List<String> listClientRoles(Connection connection) throws SQLException {
    return Queries.queryColumn(
        connection,
        String.class,
        "SELECT rolname::text FROM pg_roles WHERE rolname !~ '^kiloshard_' AND "
            + CLIENT_ROLE_CONDITION);
  }

  private static void enableRoles(
      Connection connection, ClusterConfig config, List<UserConfig> users) throws SQLException {
    List<String> existingRoles = listClientRoles(connection);
    for (UserConfig user : users) {
      if (!existingRoles.contains(user.name())) {
        Queries.execute(connection, "CREATE ROLE " + SqlText.quoteIdentifier(user.name()));
      }
      grantAccess(connection, user);
      setPassword(connection, config, user.name());
    }
  }

  /** The driver sends only a SCRAM verifier, so the password cannot reach the server's log. */
  private static void setPassword(Connection connection, ClusterConfig config, String name)
      throws SQLException {
    connection
        .unwrap(PGConnection.class)
        .alterUserPassword(name, config.deriveShardPassword(name).toCharArray(), "scram-sha-256");
  }

  private static void revokeAccess(Connection connection, String name) throws SQLException {
    String role = SqlText.quoteIdentifier(name);
    Queries.execute(connection, "ALTER ROLE " + role + " NOLOGIN");
    if (!name.equals(OWNER_ROLE)) {
      Queries.execute(connection, "ALTER ROLE " + role + " RESET role");
      for (String group :
          Queries.queryColumn(
              connection,
              String.class,
              "SELECT roleid::regrole::text FROM pg_auth_members WHERE member = ?::regrole",
              role)) {
        Queries.execute(connection, "REVOKE " + group + " FROM " + role);
      }
      // This membership is what identifies a client role, also while it cannot log in.
      Queries.execute(connection, "GRANT kiloshard_read_only TO " + role);
    }
  }

  /** Returns the quoted name. The role outlasts a change of access, and so keeps its privileges. */
  private static String createWriterRole(Connection connection, UserConfig user)
      throws SQLException {
    String role = SqlText.quoteIdentifier(UserConfig.getWriterRole(user.name()));
    if (Queries.queryValue(connection, Boolean.class, "SELECT to_regrole(?) IS NULL", role)) {
      Queries.execute(connection, "CREATE ROLE " + role + " IN ROLE kiloshard_read_only");
    }
    return role;
  }

  private static void grantAccess(Connection connection, UserConfig user) throws SQLException {
    String role = SqlText.quoteIdentifier(user.name());
    Queries.execute(connection, "ALTER ROLE " + role + " LOGIN");
    if (!user.name().equals(OWNER_ROLE)) {
      // A restored dump can name this role at any access level.
      String writerRole = createWriterRole(connection, user);
      Queries.execute(
          connection,
          switch (user.access()) {
            case MIGRATION ->
                "GRANT %1$s TO %2$s; ALTER ROLE %2$s SET role = %1$s".formatted(OWNER_ROLE, role);
            case APPLICATION -> "GRANT kiloshard_application, %s TO %s".formatted(writerRole, role);
            case READ_ONLY -> "GRANT kiloshard_read_only TO " + role;
          });
    }
  }
}
