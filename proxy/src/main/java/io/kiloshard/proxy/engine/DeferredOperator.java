package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.sql.plan.DeferredPlan;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes and keeps the operator of a {@link DeferredPlan}. */
public final class DeferredOperator {
  private final QueryEngine engine;
  private final DeferredPlan plan;
  private volatile @Nullable Operator operator;

  public DeferredOperator(QueryEngine engine, DeferredPlan plan) {
    this.engine = engine;
    this.plan = plan;
  }

  /**
   * Sessions do not share an unfinished plan, since its failure may be particular to one of them.
   */
  public CompletableFuture<Operator> loadOperator(QueryContext context) {
    Operator loaded = operator;
    return loaded != null ? completedFuture(loaded) : engine.runPlanner(context, this::getOperator);
  }

  Operator getOperator(ExplainContext context) {
    Operator loaded = operator;
    if (loaded == null) {
      loaded = context.compileDeferred(plan);
      operator = loaded;
    }
    return loaded;
  }
}
