package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.merge.Results;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Argument expressions of a statement that the proxy runs itself. A shard evaluates them. */
record ExpressionList(Session session, ClientStatement statement) {
  private static final int MAX_ROW_BYTES = 64 << 20;

  static CompletableFuture<ExpressionList> prepare(
      Session session, List<String> expressions, int[] parameterTypes) {
    return session
        .prepareStatement(
            StatementText.parseStatement("SELECT " + String.join(", ", expressions)),
            parameterTypes)
        .thenApply(statement -> new ExpressionList(session, statement));
  }

  Description getDescription() {
    return statement.pinDescription();
  }

  /** As {@link #evaluate}, for a client's expressions, whose writes commit with its statement. */
  CompletableFuture<byte[][]> evaluateArguments(Parameters parameters) {
    return session.getTransaction().runFirstPart(() -> evaluate(parameters));
  }

  /** Returns each expression's value, with null for NULL. */
  CompletableFuture<byte[][]> evaluate(Parameters parameters) {
    return statement
        .execute(session, parameters)
        .thenCompose(result -> Results.collectRows(result, MAX_ROW_BYTES))
        .thenApply(
            result -> {
              if (result.rows().rowCount() != 1) {
                throw SqlException.unsupported(
                    "set-returning functions are not supported in these arguments",
                    "Pass one value for each argument.");
              }
              return result.rows().decodeRows().getFirst();
            });
  }
}
