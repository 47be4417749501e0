package io.kiloshard.agent.schema;

import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.InitializeShard;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;

/** Creates and checks the bookkeeping schema of a shard. */
public final class ShardSchema {
  private ShardSchema() {}

  /** Creates the schema in one transaction, unless the shard already has it for this identity. */
  public static void initializeShard(Connection connection, InitializeShard request)
      throws SQLException {
    connection.setAutoCommit(false);
    Queries.execute(
        connection, "SELECT pg_advisory_xact_lock(hashtext('kiloshard.initialize'), 0)");
    if (!isInitialized(connection)) {
      SchemaMigrator.createSchema(connection);
      Queries.execute(
          connection,
          "INSERT INTO kiloshard.shard (format_version, identity) VALUES (?, ?)",
          SchemaMigrator.VERSION,
          request.shard().identity());
      Queries.execute(
          connection,
          "INSERT INTO kiloshard.catalog VALUES (?, convert_from(?, 'UTF8'))",
          request.catalog().version(),
          Json.encode(request.catalog()));
      insertInitialOwnership(connection, request);
    }
    checkIdentity(connection, request.shard());
    connection.commit();
  }

  /** Fails with 53000 unless the server holds the data of {@code shard}. */
  public static void checkIdentity(Connection connection, ShardInfo shard) throws SQLException {
    if (!isInitialized(connection)) {
      throw new SqlException(SqlState.UNAVAILABLE, shard.name() + " is empty");
    }
    Json.checkFormatVersion(
        "the schema of " + shard.name(),
        Queries.queryValue(connection, Integer.class, "SELECT format_version FROM kiloshard.shard"),
        SchemaMigrator.OLDEST_VERSION,
        SchemaMigrator.VERSION);
    String identity =
        Queries.queryValue(connection, String.class, "SELECT identity FROM kiloshard.shard");
    if (!identity.equals(shard.identity())) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "%s has identity %s instead of %s".formatted(shard.name(), identity, shard.identity()));
    }
    if (isStale(connection)) {
      throw createStaleError(shard);
    }
  }

  public static boolean isStale(Connection connection) throws SQLException {
    return Queries.queryValue(connection, Boolean.class, "SELECT stale FROM kiloshard.shard");
  }

  /**
   * Records that the disk lacks acknowledged commits, and returns the error that says so. Later
   * epochs exceed {@code witnessedEpoch}, even if the server's clock is behind the lost epochs.
   */
  public static SqlException markStale(Connection connection, ShardInfo shard, long witnessedEpoch)
      throws SQLException {
    Queries.execute(
        connection,
        "INSERT INTO kiloshard.epochs (epoch) SELECT ? HAVING ? > (SELECT max(epoch) FROM kiloshard.epochs)",
        witnessedEpoch,
        witnessedEpoch);
    Queries.execute(connection, "UPDATE kiloshard.shard SET stale = true");
    return createStaleError(shard);
  }

  /**
   * Lets a stale shard be activated for its repair, and voids the commit counters of all epochs so
   * far.
   */
  public static void acceptDataLoss(Connection connection, ShardInfo shard) throws SQLException {
    String sql =
        """
      UPDATE kiloshard.shard
         SET stale = false, accepted_epoch = (SELECT max(epoch) + 1 FROM kiloshard.epochs)
       WHERE stale RETURNING accepted_epoch
      """;
    if (Queries.queryColumn(connection, Long.class, sql).isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          shard.name() + " is not known to lack commits");
    }
  }

  /**
   * Rolls back the prepared transactions that lock the catalog, since nothing resolves them on a
   * stale disk. The repair replays those schema changes that another shard has committed.
   */
  public static void rollBackPreparedSchemaChanges(Connection autocommitConnection)
      throws SQLException {
    String sql =
        """
        SELECT DISTINCT format('ROLLBACK PREPARED %L', gid)
          FROM pg_prepared_xacts
               JOIN pg_locks xid_lock ON xid_lock.transactionid = transaction AND xid_lock.pid IS NULL
               JOIN pg_locks table_lock USING (virtualtransaction)
         WHERE table_lock.relation = 'kiloshard.catalog'::regclass
           AND table_lock.mode <> 'AccessShareLock' AND table_lock.pid IS NULL
        """;
    for (String rollback : Queries.queryColumn(autocommitConnection, String.class, sql)) {
      Queries.execute(autocommitConnection, rollback);
    }
  }

  /** Makes the shard answer no query until its repair has stored a catalog. */
  public static void markCatalogForRepair(Connection connection) throws SQLException {
    Catalog marked = readStoredCatalog(connection).markForRepair();
    Queries.execute(connection, "SET LOCAL lock_timeout = '5s'");
    Queries.execute(
        connection,
        "UPDATE kiloshard.catalog SET version = ?, document = convert_from(?, 'UTF8') WHERE version > 0",
        marked.version(),
        Json.encode(marked));
  }

  private static SqlException createStaleError(ShardInfo shard) {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the disk of %1$s lacks acknowledged commits; restore it or run 'kiloshard node accept-data-loss %1$s'"
            .formatted(shard.primary()));
  }

  /** Requires a migrated shard. */
  public static Catalog readCatalog(Connection connection) throws SQLException {
    return queryCatalog(connection, "SELECT kiloshard.read_catalog(0)").changes();
  }

  /** As {@link #readCatalog}, but reads only the tables that differ from {@code known}. */
  public static Catalog readNewerCatalog(Connection connection, Catalog known) throws SQLException {
    return queryCatalog(connection, "SELECT kiloshard.read_catalog(%d)".formatted(known.version()))
        .applyTo(known);
  }

  /** Works before the migration too, but the tables of the result may lack their foreign keys. */
  public static Catalog readStoredCatalog(Connection connection) throws SQLException {
    CatalogDelta stored = queryCatalog(connection, "SELECT document FROM kiloshard.catalog");
    return stored.base() == null ? stored.changes() : readCatalog(connection);
  }

  private static CatalogDelta queryCatalog(Connection connection, String sql) throws SQLException {
    String document = Queries.queryValue(connection, String.class, sql);
    return CatalogDelta.decodeDocument(document.getBytes(StandardCharsets.UTF_8));
  }

  public static boolean isInitialized(Connection connection) throws SQLException {
    return Queries.queryValue(
        connection,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'kiloshard')");
  }

  private static void insertInitialOwnership(Connection connection, InitializeShard request)
      throws SQLException {
    Queries.execute(
        connection,
        "INSERT INTO kiloshard.ownership (document) VALUES (convert_from(?, 'UTF8'))",
        Json.encode(Ownership.createInitial(request.shard().id(), request.buckets())));
  }
}
