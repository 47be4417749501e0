package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.IndexVerification;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.proxy.engine.index.IndexVerifier;
import io.kiloshard.proxy.routing.OwnerSession;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the control requests about global indexes, and upgrades their format. */
public final class IndexService {
  private static final Logger LOG = LoggerFactory.getLogger(IndexService.class);
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int MAX_UPGRADE_ATTEMPT_COUNT = 10;

  private IndexService() {}

  public static void registerMethods(ControlMethods methods, OwnerSession session) {
    methods.registerMethod(
        IndexVerification.METHOD,
        IndexVerification.class,
        request -> verifyIndex(session, request.indexName()));
  }

  /**
   * Rebuilds the indexes that have no outbox, in the background. Of several proxies, one succeeds.
   */
  public static void upgradeIndexes(OwnerSession session) {
    if (GlobalIndexSql.listIndexes(session.client().getView().getCatalog())
        .allMatch(sql -> sql.index().hasOutbox())) {
      return;
    }
    Thread.ofVirtual()
        .name("index-upgrade")
        .start(
            () -> {
              for (int attempt = 1; attempt <= MAX_UPGRADE_ATTEMPT_COUNT; attempt++) {
                try {
                  session.runAction(
                      (gateway, settings) ->
                          new GlobalIndexBuilder(new DdlEngine(), gateway, settings)
                              .rebuildIndexes(
                                  index -> !index.hasOutbox(), /* isConcurrent= */ true));
                  return;
                } catch (CompletionException | SqlException e) {
                  LOG.warn(
                      "Cannot rebuild a global index of catalog format 1, which REINDEX INDEX also does: {}",
                      SqlException.from(e).getMessage());
                  LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(attempt));
                }
              }
            });
  }

  private static IndexVerification.Report verifyIndex(OwnerSession session, String indexName) {
    for (int attempt = 1; ; attempt++) {
      try {
        return session.runAction((gateway, _) -> IndexVerifier.verifyIndex(gateway, indexName));
      } catch (CompletionException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || !(SqlException.from(e) instanceof StaleCatalogException)) {
          throw e;
        }
      }
    }
  }
}
