package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.copy.CopyOptions;
import io.kiloshard.sql.copy.CopyParser;
import io.kiloshard.sql.copy.CopyStatement;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Refuses a binary COPY whose rows the client has encoded for outdated column types. */
final class BinaryCopyCheck {
  private BinaryCopyCheck() {}

  /**
   * Drivers encode the rows of a binary COPY for the description of a query that they do not run.
   * Fails if that description may have been outdated, and has other columns now.
   */
  static CompletableFuture<?> checkDescribedColumns(Session session, StatementText copyText) {
    ClientStatement described = session.getConfirmations().getDescribedStatement();
    if (described == null
        || !described.mayHaveParsedStaleCatalog(session)
        || !isBinaryCopyIntoTableOf(copyText, described.getText())) {
      return CompletableFuture.allOf();
    }
    return Futures.callSafely(() -> described.copyUnplanned().refreshPlan(session))
        .thenAccept(
            newPlan -> {
              if (!TypeChanges.haveSameBinaryRows(
                  described.pinDescription(), newPlan.getDescription())) {
                throw TypeChanges.createCachedPlanError();
              }
            })
        .handle(
            (_, failure) -> {
              SqlException error = failure == null ? null : SqlException.from(failure);
              // The query can name a table that has been dropped.
              if (error == null || error.getSqlState().startsWith("42")) {
                return true;
              }
              if (!(error instanceof StaleCatalogException)) {
                session.getConfirmations().setDescribedStatement(null);
              }
              throw error;
            });
  }

  private static boolean isBinaryCopyIntoTableOf(StatementText copyText, StatementText query) {
    CopyStatement copy = CopyParser.parseCopy(copyText.sql());
    return copy.isInput()
        && copy.options().format() == CopyOptions.Format.BINARY
        && SqlText.containsName(query.sql().toLowerCase(Locale.ROOT), copy.tableName().getLast());
  }
}
