package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link WithNode}. */
record WithOperator(List<CompiledBinding> bindings, Operator body, IntermediateMemory memory)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return IntermediateResults.runWithResults(
        context, parameters, memory, this::executeWithResults);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation("With", List.of(), explainInputs(context, parameters));
  }

  CompletableFuture<Result> executeWithResults(IntermediateResults results) {
    SessionSettings settings = results.getContext().getSettings();
    bindings.forEach(binding -> TextFormatCheck.checkColumns(binding.node().columns(), settings));
    return Futures.runSequentially(
            bindings,
            binding ->
                results
                    .materializeRows(binding)
                    .thenRun(results.getContext().getGateway()::finishStep))
        .thenCompose(_ -> results.executeOperator(body));
  }

  List<Explanation> explainInputs(ExplainContext context, Parameters parameters) {
    var inputs = new ArrayList<Explanation>();
    Parameters bound = parameters;
    for (CompiledBinding binding : bindings) {
      inputs.add(binding.explainWithInput(binding.input().explain(context, bound)));
      bound = binding.bindUnknownRows(bound);
    }
    inputs.add(body.explain(context, bound));
    return inputs;
  }
}
