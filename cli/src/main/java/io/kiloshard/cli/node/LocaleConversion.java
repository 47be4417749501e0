package io.kiloshard.cli.node;

import static io.kiloshard.core.config.ClusterConfig.DATABASE_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.ShardNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Gives one shard another locale. Its database is dumped into a new one, so PostgreSQL rebuilds the
 * indexes and generated columns and checks every constraint, while the original stays intact.
 */
public final class LocaleConversion {
  private static final String COPY_NAME = DATABASE_NAME + "_converted";
  private static final String ORIGINAL_NAME = DATABASE_NAME + "_original";
  private static final String MAINTENANCE_NAME = "template1";
  private static final int NO_TIMEOUT = 0;

  /** Returns the statements that give the copy the database's own privileges and settings. */
  private static final String LIST_PROPERTIES =
      """
      SELECT 'REVOKE ALL ON DATABASE %1$s FROM PUBLIC'
      UNION ALL
      SELECT format('GRANT %%s ON DATABASE %1$s TO %%s %%s', privilege_type,
                    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
                    CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
      FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) WHERE datname = '%2$s'
      UNION ALL
      SELECT format('INSERT INTO pg_db_role_setting SELECT oid, 0, %%L FROM pg_database WHERE datname = %%L', setconfig, '%1$s')
      FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = '%2$s' AND setrole = 0
      """
          .formatted(COPY_NAME, DATABASE_NAME);

  private static final String FIND_OBSTACLE =
      """
      SELECT 1 WHERE pg_is_in_recovery() OR EXISTS (SELECT FROM pg_prepared_xacts)
        OR current_setting('synchronous_standby_names') <> ''
           AND NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum'))
      """;

  private final ClusterConfig config;
  private final ShardNode primary;
  private final DatabaseLocale locale;
  private boolean hasCopy;

  public LocaleConversion(ClusterConfig config, ShardNode primary, DatabaseLocale locale) {
    this.config = config;
    this.primary = primary;
    this.locale = locale;
  }

  /** Copies all databases. After a failure it drops the copies, so that nothing has changed. */
  public static void copyDatabases(List<LocaleConversion> conversions, IntConsumer progressListener)
      throws IOException, SQLException {
    var failures = new ArrayList<IOException>();
    var finishedCount = new AtomicInteger();
    conversions.stream()
        .gather(
            Gatherers.mapConcurrent(
                HostResources.detectResources().coreCount(), LocaleConversion::tryCopyDatabase))
        .forEach(
            failure -> {
              failure.ifPresent(failures::add);
              progressListener.accept(finishedCount.incrementAndGet());
            });
    if (!failures.isEmpty()) {
      for (LocaleConversion conversion : conversions) {
        conversion.dropDatabase(COPY_NAME);
      }
      throw failures.getFirst();
    }
  }

  /** Fails unless the server can commit and has no prepared transaction, which a dump omits. */
  public void checkSettled() throws SQLException {
    if (!queryValues(MAINTENANCE_NAME, FIND_OBSTACLE).isEmpty()) {
      throw new SQLException(
          primary.name()
              + " is in recovery, lacks its synchronous standby or has a prepared transaction");
    }
  }

  /**
   * Puts the copy in the original's place, in one transaction that fails if a client is connected.
   */
  public void replaceDatabase() throws SQLException {
    if (hasCopy) {
      // An agent raises the epoch before it serves.
      String readEpoch = "SELECT max(epoch) FROM kiloshard.epochs";
      if (!queryValues(DATABASE_NAME, readEpoch).equals(queryValues(COPY_NAME, readEpoch))) {
        throw new SQLException(
            "an agent served " + primary.name() + " during the copy; run the command again");
      }
      executeSql(
          MAINTENANCE_NAME,
          "BEGIN; ALTER DATABASE %1$s RENAME TO %2$s; ALTER DATABASE %3$s RENAME TO %1$s; COMMIT"
              .formatted(DATABASE_NAME, ORIGINAL_NAME, COPY_NAME));
    }
    dropDatabase(ORIGINAL_NAME);
  }

  private Optional<IOException> tryCopyDatabase() {
    try {
      copyDatabase();
      return Optional.empty();
    } catch (IOException | SQLException e) {
      return Optional.of(
          new IOException("cannot convert " + primary.name() + "; no shard was changed", e));
    }
  }

  private void copyDatabase() throws IOException, SQLException {
    dropDatabase(COPY_NAME);
    dropDatabase(ORIGINAL_NAME);
    try (Connection connection = openConnection(DATABASE_NAME)) {
      if (DatabaseLocale.readLocale(connection).equals(locale)) {
        return;
      }
    }
    checkSettled();
    checkGlobalKeys();
    // Renaming waits for exiting backends, and fails if others remain.
    try {
      executeSql(
          MAINTENANCE_NAME,
          "BEGIN; ALTER DATABASE %s RENAME TO %s; ROLLBACK"
              .formatted(DATABASE_NAME, ORIGINAL_NAME));
    } catch (SQLException e) {
      throw new SQLException("stop the proxies, agents and controllers on all hosts", e);
    }
    executeSql(MAINTENANCE_NAME, locale.formatCreateDatabase(COPY_NAME));
    executeSql(MAINTENANCE_NAME, String.join(";", queryValues(MAINTENANCE_NAME, LIST_PROPERTIES)));
    DatabaseCopier.copyDatabase(config, primary.address(), COPY_NAME);
    executeSql(COPY_NAME, "ANALYZE");
    hasCopy = true;
  }

  /**
   * The claims of a global unique key and the entries of a global index repeat values of another
   * shard's rows, so a copy does not compute them again.
   */
  private void checkGlobalKeys() throws SQLException {
    String document =
        queryValues(DATABASE_NAME, "SELECT document FROM kiloshard.catalog").getFirst();
    if (CatalogDelta.decodeDocument(document.getBytes(UTF_8)).base() != null) {
      document = queryValues(DATABASE_NAME, "SELECT kiloshard.read_catalog(0)").getFirst();
    }
    Catalog catalog = Json.decode(document.getBytes(UTF_8), Catalog.class);
    Stream<String> indexNames =
        GlobalIndexSql.listIndexes(catalog)
            .filter(
                sql ->
                    sql.table().columns().stream()
                        .anyMatch(
                            column ->
                                column.generation() == Column.Generation.COMPUTED
                                    && sql.findEntryColumn(column.name()).isPresent()))
            .map(sql -> sql.index().name());
    Stream<String> keyNames =
        catalog.tables().stream()
            .flatMap(table -> table.globalUniqueKeys().stream())
            .filter(LocaleConversion::mayDependOnLocale)
            .map(GlobalUniqueKey::name);
    List<String> names = Stream.concat(keyNames, indexNames).toList();
    if (!names.isEmpty()) {
      throw new SQLException(
          "drop the global indexes "
              + names
              + ", which may depend on the locale, and create them again afterwards");
    }
  }

  private static boolean mayDependOnLocale(GlobalUniqueKey key) {
    return key.predicate() != null
        || key.isAssignedImplicitly()
        || key.parts().stream()
            .anyMatch(
                part -> part.column() == null || !part.operandType().schema().equals("pg_catalog"));
  }

  private void dropDatabase(String name) throws SQLException {
    executeSql(MAINTENANCE_NAME, "DROP DATABASE IF EXISTS " + name + " WITH (FORCE)");
  }

  private void executeSql(String databaseName, String sql) throws SQLException {
    try (Connection connection = openConnection(databaseName);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private List<String> queryValues(String databaseName, String sql) throws SQLException {
    try (Connection connection = openConnection(databaseName);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      var values = new ArrayList<String>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  private Connection openConnection(String databaseName) throws SQLException {
    return SuperuserConnections.openConnection(config, primary.address(), databaseName, NO_TIMEOUT);
  }
}
