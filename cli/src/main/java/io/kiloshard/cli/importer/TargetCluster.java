package io.kiloshard.cli.importer;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.sql.ddl.DdlStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The cluster's proxies, and the record of the import's completed steps. Thread-safe. */
final class TargetCluster {
  private static final String STATE_SCHEMA = "import_progress";
  static final String STEP_TABLE = STATE_SCHEMA + ".steps";
  private static final String TRANSIENT_SQL_STATES = "(08|40|53|57)...|55P03";
  private static final int MAX_TRY_COUNT = 30;
  private static final long RETRY_DELAY_MILLIS = 1000;

  /** Work that is safe to repeat after its transaction has failed. */
  interface Work {
    void run(Connection connection) throws SQLException, InterruptedException;
  }

  interface Connector {
    Connection openConnection() throws SQLException;
  }

  private final ClusterConfig config;
  private final AtomicInteger proxyIndex = new AtomicInteger();

  TargetCluster(ClusterConfig config) {
    this.config = config;
  }

  /** Opens a connection that may change the schema, with the settings that pg_dump assumes. */
  Connection openOwnerConnection() throws SQLException {
    UserConfig owner =
        config.users().stream()
            .filter(user -> user.access() == AccessLevel.MIGRATION)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "an import needs a user with access level migration"));
    return openConnection(
        owner.name(), owner.password(), "SET search_path = ''; SET check_function_bodies = off");
  }

  /** For indexes and constraints, whose functions can rely on the default search path. */
  Connection openBuildConnection() throws SQLException {
    Connection connection = openOwnerConnection();
    try {
      executeScript(connection, "RESET search_path");
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Opens a connection whose writes skip foreign keys and triggers. */
  Connection openDataConnection() throws SQLException {
    return openConnection(
        ClusterConfig.IMPORT_USER_NAME,
        config.deriveImportPassword(),
        "SET session_replication_role = replica");
  }

  private Connection openConnection(String user, String password, String setupSql)
      throws SQLException {
    List<NodeConfig> proxies = config.getNodes(Role.PROXY);
    NodeConfig proxy = proxies.get(proxyIndex.getAndIncrement() % proxies.size());
    Connection connection =
        new Endpoint(
                proxy.host(),
                proxy.port(),
                ClusterConfig.DATABASE_NAME,
                user,
                password,
                config.tls().clients())
            .openConnection();
    try {
      executeScript(
          connection,
          ExactText.formatSetStatements()
              + "; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0;"
              + " SET default_transaction_isolation = 'read committed'; "
              + setupSql);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  static void executeScript(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Commits {@code work}, and repeats it on a new connection after a transient error. */
  static void runTransaction(Connector connector, Work work)
      throws SQLException, InterruptedException {
    for (int tryNumber = 1; ; tryNumber++) {
      try (Connection connection = connector.openConnection()) {
        connection.setAutoCommit(false);
        work.run(connection);
        connection.commit();
        return;
      } catch (SQLException e) {
        if (!isTransient(e) || tryNumber == MAX_TRY_COUNT) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /** The open transaction of {@code writer} then excludes schema changes and others of its kind. */
  static void suspendChecks(Connection writer) throws SQLException {
    executeScript(writer, DdlStatement.SuspendChecks.SQL);
  }

  static boolean isTransient(SQLException error) {
    return String.valueOf(error.getSQLState()).matches(TRANSIENT_SQL_STATES);
  }

  /**
   * Commits {@code work} together with {@code name} and {@code value}, unless they are recorded.
   */
  static void runStep(Connector connector, String name, String value, Work work)
      throws SQLException, InterruptedException {
    runTransaction(
        connector,
        connection -> {
          if (recordStep(connection, name, value)) {
            work.run(connection);
          }
        });
  }

  /** Returns false if the step already has {@code value}. */
  static boolean recordStep(Connection connection, String name, String value) throws SQLException {
    String sql =
        "INSERT INTO "
            + STEP_TABLE
            + " VALUES (?, ?) ON CONFLICT (name) DO UPDATE SET value = excluded.value"
            + " WHERE steps.value <> excluded.value RETURNING name";
    return !Queries.queryColumn(connection, String.class, sql, name, value).isEmpty();
  }

  /** Returns the values of the recorded steps by name, or nothing if no import is in progress. */
  Map<String, String> readSteps() throws SQLException {
    try (Connection connection = openOwnerConnection()) {
      var steps = new HashMap<String, String>();
      if (Queries.queryValue(
          connection, Boolean.class, "SELECT pg_catalog.to_regclass(?) IS NOT NULL", STEP_TABLE)) {
        try (Statement statement = connection.createStatement();
            ResultSet row = statement.executeQuery("SELECT name, value FROM " + STEP_TABLE)) {
          while (row.next()) {
            steps.put(row.getString(1), row.getString(2));
          }
        }
      }
      return steps;
    }
  }

  static void createStepTable(Connection owner, Map<String, String> initialValues)
      throws SQLException {
    executeScript(
        owner,
        "CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE %s (name text PRIMARY KEY, value text NOT NULL DEFAULT '')"
            .formatted(STATE_SCHEMA, STEP_TABLE));
    restrictStepTable(owner);
    for (Map.Entry<String, String> entry : initialValues.entrySet()) {
      Queries.execute(
          owner, "INSERT INTO " + STEP_TABLE + " VALUES (?, ?)", entry.getKey(), entry.getValue());
    }
  }

  /** The owner runs the statements in the table, so it must not keep the default privileges. */
  private static void restrictStepTable(Connection owner) throws SQLException {
    String grantees =
        Queries.queryValue(
            owner,
            String.class,
            """
            SELECT pg_catalog.concat_ws(', ', 'PUBLIC', pg_catalog.string_agg(DISTINCT grantee::pg_catalog.regrole::text, ', '))
              FROM pg_catalog.pg_class, pg_catalog.aclexplode(relacl)
             WHERE oid = pg_catalog.to_regclass(?) AND grantee NOT IN (0, relowner)
            """,
            STEP_TABLE);
    executeScript(
        owner,
        "REVOKE ALL ON %1$s FROM %2$s; GRANT USAGE ON SCHEMA %3$s TO %4$s; GRANT SELECT, INSERT, UPDATE ON %1$s TO %4$s"
            .formatted(STEP_TABLE, grantees, STATE_SCHEMA, ClusterConfig.IMPORT_USER_NAME));
  }

  /** Keeps the schema if it has other objects, since the source can have one of the same name. */
  static void dropStepTable(Connection owner) throws SQLException {
    executeScript(owner, "DROP TABLE IF EXISTS " + STEP_TABLE);
    Savepoint savepoint = owner.setSavepoint();
    try {
      executeScript(owner, "DROP SCHEMA IF EXISTS " + STATE_SCHEMA);
    } catch (SQLException e) {
      if (!ImportedObjects.DEPENDENT_OBJECTS_STILL_EXIST.equals(e.getSQLState())) {
        throw e;
      }
      owner.rollback(savepoint);
    }
  }
}
