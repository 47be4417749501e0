package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.sql.plan.LookupJoinNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a {@link LookupJoinNode}. */
record LookupJoinOperator(CompiledBinding driver, WithOperator join, LookupJoinNode node)
    implements Operator {
  private static final int PREFIX_GROWTH_FACTOR = 8;

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    TextFormatCheck.checkColumns(driver.node().columns(), context.getSettings());
    RowRange page =
        new BucketResolver(node.parameterTypes(), parameters).resolveRange(node.range());
    context.getGateway().expectLaterQueries();
    return fillPage(context, parameters, page.limit(), getFirstPrefixLength(page));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    RowRange page =
        new BucketResolver(node.parameterTypes(), parameters).resolveRange(node.range());
    var inputs =
        new ArrayList<>(
            List.of(
                driver.explainWithInput(
                    driver
                        .input()
                        .explain(context, parameters.appendBigint(getFirstPrefixLength(page))))));
    inputs.addAll(join.explainInputs(context, driver.bindUnknownRows(parameters)));
    return new Explanation(
        "Lookup Join (" + ScatterOperator.formatRange(page) + ")", List.of(), inputs);
  }

  private static long getFirstPrefixLength(RowRange page) {
    return Math.min(page.offset(), Integer.MAX_VALUE) + Math.min(page.limit(), Integer.MAX_VALUE);
  }

  /** Ends at the latest when the prefix exceeds the limit on intermediate results. */
  private CompletableFuture<Result> fillPage(
      QueryContext context, Parameters parameters, long limit, long prefixLength) {
    var hasMoreRows = new AtomicBoolean();
    return IntermediateResults.runWithResults(
            context,
            parameters,
            join.memory(),
            results ->
                results
                    .materializeRows(
                        driver,
                        (step, arguments) ->
                            driver.input().execute(step, arguments.appendBigint(prefixLength)))
                    .thenCompose(
                        rowCount -> {
                          hasMoreRows.set(rowCount == prefixLength);
                          return join.executeWithResults(results);
                        }))
        .thenCompose(result -> Results.collectRows(result, join.memory().getMaxStatementBytes()))
        .thenCompose(
            page ->
                page.rows().rowCount() >= limit || !hasMoreRows.get()
                    ? completedFuture(page)
                    : fillPage(context, parameters, limit, prefixLength * PREFIX_GROWTH_FACTOR));
  }
}
