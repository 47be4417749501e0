package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a {@link MergeNode}. */
record MergeOperator(List<Operator> actions) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    var rowCount = new AtomicLong();
    return Futures.runSequentially(
            actions,
            action ->
                action
                    .execute(context, parameters)
                    .thenCompose(
                        result -> Results.consumeBatches(result, _ -> CompletableFuture.allOf()))
                    .thenAccept(
                        commandTag ->
                            rowCount.addAndGet(Result.ofCommand(commandTag).getAffectedRowCount())))
        .thenApply(_ -> Result.ofCommand("MERGE " + rowCount));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation(
        "Merge",
        List.of(),
        actions.stream().map(action -> action.explain(context, parameters)).toList());
  }
}
