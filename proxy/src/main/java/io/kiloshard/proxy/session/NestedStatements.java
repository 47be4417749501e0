package io.kiloshard.proxy.session;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the statements that make up one command, as if the client had sent them in one transaction.
 */
record NestedStatements(Session session) {
  private static final int[] NO_TYPES = {};

  static String formatName(List<String> nameParts) {
    return nameParts.stream().map(SqlText::quoteIdentifier).collect(joining("."));
  }

  CompletableFuture<Result> execute(String sql) {
    return execute(sql, NO_TYPES, Parameters.EMPTY);
  }

  /** The position of an error would refer to {@code sql}, which the client has not seen. */
  CompletableFuture<Result> execute(String sql, int[] parameterTypes, Parameters parameters) {
    return Futures.callSafely(
            () -> {
              StatementText text = StatementText.parseStatement(sql);
              session.getTransaction().admitStatement(text, /* isLastStatement= */ false);
              return session.prepareStatement(text, parameterTypes);
            })
        .thenCompose(statement -> statement.execute(session, parameters))
        .exceptionally(
            failure -> {
              SqlException error = SqlException.from(failure);
              throw error.getFields().containsKey('P') ? error.withoutPosition() : error;
            });
  }

  /** Fails with 42501 unless the current role may change the schema, as {@code action} needs. */
  CompletableFuture<Void> requireOwner(String action) {
    return testCondition("current_user = 'kiloshard'")
        .thenAccept(
            isOwner -> {
              if (!isOwner) {
                throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "only a migration user, in the role kiloshard, may " + action);
              }
            });
  }

  /** Evaluates {@code condition}. The session's catalog and search path are then current. */
  CompletableFuture<Boolean> testCondition(String condition) {
    return execute("SELECT WHERE " + condition).thenApply(result -> result.rows().rowCount() > 0);
  }
}
