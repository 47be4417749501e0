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
    implements CursorOperator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return IntermediateResults.runWithResults(
        context, parameters, memory, this::executeWithResults);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation("With", List.of(), explainInputs(context, parameters));
  }

  @Override
  public boolean canOpenCursor() {
    return hasOnlyPlainInputs() && body instanceof CursorOperator last && last.canOpenCursor();
  }

  @Override
  public CompletableFuture<Result> openCursor(
      QueryContext context, Parameters parameters, int maxBytes) {
    return IntermediateResults.runWithResults(
        context,
        parameters,
        memory,
        results ->
            materializeInputs(results)
                .thenCompose(
                    _ ->
                        ((CursorOperator) body)
                            .openCursor(results.getContext(), results.getParameters(), maxBytes)));
  }

  private boolean hasOnlyPlainInputs() {
    return bindings.stream()
        .allMatch(
            binding -> binding.input() instanceof CursorOperator input && input.isPlainRead());
  }

  CompletableFuture<Result> executeWithResults(IntermediateResults results) {
    return materializeInputs(results).thenCompose(_ -> results.executeOperator(body));
  }

  private CompletableFuture<Void> materializeInputs(IntermediateResults results) {
    SessionSettings settings = results.getContext().getSettings();
    bindings.forEach(binding -> TextFormatCheck.checkColumns(binding.node().columns(), settings));
    if (bindings.size() > 1 || !(body instanceof RouteOperator)) {
      results.getContext().getGateway().expectLaterQueries();
    }
    return Futures.runSequentially(
        bindings,
        binding ->
            results
                .materializeRows(binding)
                .thenRun(results.getContext().getGateway()::finishStep));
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
