package io.kiloshard.proxy.ddl;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TemporarySchemaNames;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.OwnerSession;
import io.kiloshard.proxy.transport.ShardClient;
import io.kiloshard.sql.ddl.DdlParser;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the temporary schemas of ended sessions in the background, one at a time. */
public final class TemporarySchemaCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(TemporarySchemaCleaner.class);
  private static final int MAX_ATTEMPT_COUNT = 30;

  private final ClusterConfig config;
  private final TemporarySchemaNames names;
  private final Executor executor =
      Executors.newSingleThreadExecutor(
          Thread.ofVirtual().name("temporary-schema-cleaner").factory());

  public TemporarySchemaCleaner(ClusterConfig config, String proxyName) {
    this.config = config;
    names = new TemporarySchemaNames(proxyName);
  }

  public TemporarySchemaNames getNames() {
    return names;
  }

  /** Drops the schemas that an earlier process of this proxy has left with tables or views. */
  public void dropOrphanedSchemas(ShardClient client) {
    Catalog catalog = client.getView().getCatalog();
    Stream.concat(
            catalog.tables().stream().map(Table::name), catalog.views().stream().map(View::name))
        .map(TableName::schema)
        .filter(names::isOrphaned)
        .distinct()
        .forEach(schema -> dropSchema(client, schema));
  }

  public void dropSchema(ShardClient client, String schema) {
    executor.execute(() -> dropWithRetry(new OwnerSession(config, client), schema));
  }

  /** Blocks until the ended sessions' schemas are dropped, for at most {@code timeout}. */
  public void awaitDrops(Iterable<? extends Executor> eventLoops, Duration timeout) {
    // A session that is ending on its event loop may not have queued its schemas yet.
    CompletableFuture<Void> barrier = CompletableFuture.allOf();
    for (Executor eventLoop : eventLoops) {
      barrier = barrier.thenRunAsync(() -> {}, eventLoop);
    }
    barrier
        .thenRunAsync(() -> {}, executor)
        .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private static void dropWithRetry(OwnerSession session, String schema) {
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      try {
        dropObjects(session, schema);
        return;
      } catch (CompletionException | SqlException e) {
        LOG.warn(
            "Attempt {} of {} to drop temporary schema {} failed: {}",
            attempt,
            MAX_ATTEMPT_COUNT,
            schema,
            SqlException.from(e).getMessage());
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(attempt));
      }
    }
  }

  /** DROP SCHEMA ... CASCADE would invalidate all cached pages and restart the bucket moves. */
  private static void dropObjects(OwnerSession session, String schema) {
    applyChange(session, catalog -> formatTableDrop(catalog, schema));
    String sql = "DROP SCHEMA IF EXISTS " + SqlText.quoteIdentifier(schema);
    try {
      applyChange(session, _ -> sql);
    } catch (CompletionException e) {
      if (!SqlException.from(e).hasSqlState(SqlState.DEPENDENT_OBJECTS_STILL_EXIST)) {
        throw e;
      }
      applyChange(session, _ -> sql + " CASCADE");
    }
  }

  /** Returns the statement that drops all tables of {@code schema}, or "" if it has none. */
  public static String formatTableDrop(Catalog catalog, String schema) {
    List<TableName> tables =
        catalog.tables().stream()
            .filter(table -> table.name().schema().equals(schema) && !table.isInternal())
            .map(Table::name)
            .toList();
    return tables.isEmpty()
        ? ""
        : tables.stream().map(TableName::toSql).collect(joining(", ", "DROP TABLE ", " CASCADE"));
  }

  private static void applyChange(OwnerSession session, Function<Catalog, String> formatter) {
    session.runAction(
        (gateway, settings) ->
            new DdlEngine()
                .changeCatalog(
                    gateway,
                    settings,
                    (access, catalog) -> {
                      String sql = formatter.apply(catalog);
                      return sql.isEmpty()
                          ? CompletableFuture.completedFuture(Result.ofCommand("DROP TABLE"))
                          : SchemaChanger.applyOwnChange(
                              access, settings, catalog, (SchemaChange) DdlParser.parseDdl(sql));
                    }));
  }
}
