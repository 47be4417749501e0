package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.CheckViewsNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a {@link CheckViewsNode}. */
record CheckViewsOperator(CheckViewsNode node, ViewPrivileges privileges, Operator input)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return checkPrivileges(context, parameters)
        .thenCompose(
            canExpand ->
                canExpand
                    ? input.execute(context, parameters)
                    : runPermitted(() -> input.execute(context, parameters)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    boolean canExpand =
        context.querySession(session -> checkPrivileges(session, parameters)).orElse(true);
    try {
      return input.explain(context, parameters);
    } catch (SqlException error) {
      throw canExpand ? error : convertError(error);
    }
  }

  /**
   * Fails unless the role may use the views. Returns whether it may surely read their expansions.
   */
  private CompletableFuture<Boolean> checkPrivileges(QueryContext context, Parameters parameters) {
    return Futures.mapConcurrently(node.views(), view -> privileges.canExpandView(context, view))
        .thenCompose(
            verdicts ->
                !verdicts.contains(false) && !node.locksOrWritesRows()
                    ? completedFuture(true)
                    : context
                        .getDetachedGateway()
                        .executeOnAnyShard(
                            new ShardCall(node.explainOriginal(), parameters.withResultFormats())
                                .withEffects(Effects.READS_CATALOGS))
                        .thenCompose(result -> Results.closeAll(List.of(result)))
                        .thenApply(_ -> false));
  }

  private static <T> CompletableFuture<T> runPermitted(Supplier<CompletableFuture<T>> action) {
    return action
        .get()
        .exceptionally(
            failure -> {
              throw convertError(SqlException.from(failure));
            });
  }

  private static SqlException convertError(SqlException error) {
    return error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE)
        ? CheckViewsNode.createRefusal(error)
        : error;
  }
}
