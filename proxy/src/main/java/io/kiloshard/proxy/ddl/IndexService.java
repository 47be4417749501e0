package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.IndexVerification;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.proxy.engine.index.IndexVerifier;
import io.kiloshard.proxy.routing.OwnerSession;
import java.util.concurrent.CompletionException;

/** Serves the control requests about global indexes. */
public final class IndexService {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private IndexService() {}

  public static void registerMethods(ControlMethods methods, OwnerSession session) {
    methods.registerMethod(
        IndexVerification.METHOD,
        IndexVerification.class,
        request -> verifyIndex(session, request.indexName()));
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
