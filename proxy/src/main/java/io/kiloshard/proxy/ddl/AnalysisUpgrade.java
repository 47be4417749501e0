package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.routing.OwnerSession;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.RoutineAnalyzer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the analysis of functions, views and write rules when a proxy starts, because the stored
 * catalog has the results of whichever release made the last schema change.
 */
public final class AnalysisUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(AnalysisUpgrade.class);
  private static final int FIRST_ATTEMPT_TIMEOUT_SECONDS = 15;
  private static final int MAX_RETRY_DELAY_SECONDS = 30;
  private static final DdlStatement.SchemaChange NO_CHANGE =
      new DdlStatement.SchemaChange("SELECT", ChangeKind.OTHER);

  private AnalysisUpgrade() {}

  /**
   * Retries in the background until it succeeds. The result completes after the first attempt, or
   * when that has waited too long for a lock or a shard.
   */
  public static CompletableFuture<Void> upgradeCatalog(OwnerSession session) {
    var firstAttempt = new CompletableFuture<Void>();
    Thread.ofVirtual()
        .name("analysis-upgrade")
        .start(() -> upgradeWithRetry(session, firstAttempt));
    return firstAttempt.completeOnTimeout(null, FIRST_ATTEMPT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static void upgradeWithRetry(OwnerSession session, CompletableFuture<Void> firstAttempt) {
    for (int attempt = 1; !tryUpgrade(session); attempt++) {
      firstAttempt.complete(null);
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(Math.min(attempt, MAX_RETRY_DELAY_SECONDS)));
    }
    firstAttempt.complete(null);
  }

  /** Returns false if another attempt is needed. */
  private static boolean tryUpgrade(OwnerSession session) {
    Catalog known = session.client().getView().getCatalog();
    if (known.routines().isEmpty()
        && known.views().isEmpty()
        && known.tables().stream().noneMatch(WriteRulesBuilder::needsRules)) {
      return true;
    }
    try {
      // Most starts find no difference, and then must not wait for the catalog's lock.
      if (session
          .runAction((gateway, _) -> analyzeSchema(new CatalogAccess(gateway), known))
          .isPresent()) {
        session.runAction(
            (gateway, settings) ->
                new DdlEngine().changeCatalog(gateway, settings, AnalysisUpgrade::storeAnalysis));
      }
      return true;
    } catch (CompletionException | SqlException e) {
      LOG.warn(
          "Cannot repeat the analysis of functions and triggers, which any schema change also does: {}",
          SqlException.from(e).getMessage());
      // Only another configuration can add the missing migration user.
      return SqlException.from(e).hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE);
    }
  }

  private static CompletableFuture<Result> storeAnalysis(CatalogAccess access, Catalog catalog) {
    return analyzeSchema(access, catalog)
        .thenCompose(
            next ->
                next.isEmpty()
                    ? CompletableFuture.allOf()
                    : access.storeCatalog(catalog.shardIds(), next.get(), WriteScope.EMPTY))
        .thenApply(_ -> Result.ofCommand("SELECT 0"));
  }

  /** Returns the successor of {@code catalog}, unless the analysis gives the same results. */
  private static CompletableFuture<Optional<Catalog>> analyzeSchema(
      CatalogAccess access, Catalog catalog) {
    return ShardSchema.readSchema(access, catalog.shardIds().getFirst(), NO_CHANGE)
        .thenApply(
            schema -> {
              var analyzer =
                  new RoutineAnalyzer(catalog, schema.routines(), schema.sequenceNames());
              List<Routine> routines = analyzer.listRoutines();
              List<Table> tables =
                  catalog.tables().stream()
                      .map(new WriteRulesBuilder(schema, analyzer)::addRules)
                      .toList();
              return routines.equals(catalog.routines())
                      && tables.equals(catalog.tables())
                      && Set.copyOf(schema.views()).equals(Set.copyOf(catalog.views()))
                  ? Optional.empty()
                  : Optional.of(
                      catalog
                          .changeSchema(tables)
                          .withRoutines(routines)
                          .withViews(schema.views()));
            });
  }
}
