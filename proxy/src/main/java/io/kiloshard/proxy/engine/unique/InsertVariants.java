package io.kiloshard.proxy.engine.unique;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.sql.plan.InsertText;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Plans the statements that an {@link InsertText} renders. Thread-safe. */
final class InsertVariants {
  private record PlannedText(String sql, Operator write) {}

  private final QueryEngine engine;
  private final boolean hasOneRow;

  /** Repeated upserts of one row differ only in their parameters. */
  private volatile @Nullable PlannedText lastPlan;

  InsertVariants(QueryEngine engine, InsertText text) {
    this.engine = engine;
    hasOneRow = text.getRowCount() == 1;
  }

  CompletableFuture<Operator> planRows(QueryContext context, InsertText.RenderedRows rows) {
    PlannedText planned = lastPlan;
    return planned != null && planned.sql().equals(rows.sql())
        ? completedFuture(planned.write())
        : engine
            .planUnclaimedWrite(context, rows.sql(), rows.parameterTypes())
            .thenApply(
                write -> {
                  lastPlan = hasOneRow ? new PlannedText(rows.sql(), write) : null;
                  return write;
                });
  }
}
