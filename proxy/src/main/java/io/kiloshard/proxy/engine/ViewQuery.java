package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.Analysis;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Checks the privileges on {@code views}, which no shard sees once they are expanded.
 *
 * @param query the expansion of {@code original}
 */
record ViewQuery(
    PreparedQuery query, Analysis original, Set<TableName> views, ViewPrivileges privileges)
    implements PreparedQuery {
  @Override
  public Description getDescription() {
    return query.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return runIfPermitted(context, parameters, () -> query.execute(context, parameters));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return runIfPermitted(context, parameters, () -> query.explain(context, parameters));
  }

  /**
   * Reports that the expansion lacks a privilege that PostgreSQL would take from the view's owner.
   */
  static SqlException createRefusal(SqlException privilegeError) {
    return SqlException.unsupported(
        "reading a view with its owner's privileges is not supported: "
            + privilegeError.getMessage(),
        "Grant the reader SELECT on the columns that the view reads, and USAGE on their schema.");
  }

  private <T> CompletableFuture<T> runIfPermitted(
      QueryContext context, Parameters parameters, Supplier<CompletableFuture<T>> action) {
    return Futures.mapConcurrently(
            List.copyOf(views), view -> privileges.canExpandView(context, view))
        .thenCompose(
            verdicts ->
                !verdicts.contains(false) && original.lockingBlocks().isEmpty()
                    ? action.get()
                    : checkOriginal(context, parameters).thenCompose(_ -> runPermitted(action)));
  }

  /** EXPLAIN applies PostgreSQL's own rules, including column privileges and FOR UPDATE. */
  private CompletableFuture<Void> checkOriginal(QueryContext context, Parameters parameters) {
    var explain =
        ShardStatement.of(
            ShardStatement.Access.READ,
            "EXPLAIN " + original.sql(),
            getDescription().parameterTypes());
    return RoutedQuery.detachGateway(context.getGateway())
        .executeOnAnyShard(new ShardCall(explain, parameters.withResultFormats()))
        .thenCompose(result -> Results.closeAll(List.of(result)));
  }

  private static <T> CompletableFuture<T> runPermitted(Supplier<CompletableFuture<T>> action) {
    return action
        .get()
        .exceptionally(
            failure -> {
              SqlException error = SqlException.from(failure);
              throw error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE)
                  ? createRefusal(error)
                  : error;
            });
  }
}
