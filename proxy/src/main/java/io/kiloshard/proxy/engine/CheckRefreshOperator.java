package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.MaterializedViews;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link io.kiloshard.sql.plan.CheckRefreshNode}. */
record CheckRefreshOperator(TableName table, Operator input) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    if (!context.mayChangeMaterializedViews()) {
      throw MaterializedViews.createChangeError(table);
    }
    return input.execute(context, parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }
}
