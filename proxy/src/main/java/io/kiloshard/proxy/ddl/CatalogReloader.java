package io.kiloshard.proxy.ddl;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Rebuilds the catalog after DDL that bypassed the proxies, which discards all plans and prepared
 * statements.
 */
public final class CatalogReloader {
  private static final String CHANGED_COLUMNS_MESSAGE = "a shard's columns differ from the catalog";

  /** While the shards differ from each other, every failing statement asks for another reload. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final DdlEngine engine;
  private final AtomicLong nextReloadNanos = new AtomicLong(Environment.getNanos());

  CatalogReloader(DdlEngine engine) {
    this.engine = engine;
  }

  public static SqlException createChangedColumnsError(String sqlState) {
    return new SqlException(sqlState, CHANGED_COLUMNS_MESSAGE)
        .withHint("Prepare the statement again, and run DDL only through a proxy.");
  }

  /** Reloads if {@code error} says that a statement's columns changed on a shard. Never fails. */
  public CompletableFuture<?> reloadAfterError(QueryContext context, SqlException error) {
    boolean isFromShardPlanCache =
        error.hasSqlState(SqlState.FEATURE_NOT_SUPPORTED)
            && "plancache.c".equals(error.getFields().get('F'));
    if (!(isFromShardPlanCache || error.getMessage().equals(CHANGED_COLUMNS_MESSAGE))
        || !acquirePermit()) {
      return CompletableFuture.allOf();
    }
    return engine
        .changeCatalog(
            context.getGateway().withoutTransaction(),
            context.getSettings().withValues(Map.of("default_transaction_read_only", "off")),
            (access, catalog) ->
                new SchemaChanger(access, context, catalog)
                    .applyChange(
                        new DdlStatement.SchemaChange("SELECT", ChangeKind.OTHER), List.of()))
        .handle((_, failure) -> failure);
  }

  private boolean acquirePermit() {
    long nowNanos = Environment.getNanos();
    long allowedNanos = nextReloadNanos.get();
    return nowNanos - allowedNanos >= 0
        && nextReloadNanos.compareAndSet(allowedNanos, nowNanos + MIN_INTERVAL_NANOS);
  }
}
