package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.plan.RecursiveLookupNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs a {@link RecursiveLookupNode}. */
final class RecursiveLookupOperator implements Operator {
  /** One read of a smaller table is faster than several rounds. */
  private static final long MIN_TABLE_BYTES = 1 << 20;

  /** Each round repeats the earlier levels. They end once they have cost about a table scan. */
  private static final int BYTES_PER_KEY = 1 << 10;

  private static final int KEYS_PER_ROUND = 64;
  private static final long ESTIMATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Estimate(long tableBytes, long expiryNanos) {}

  private final RecursiveLookupNode node;
  private final DeferredOperator keys;
  private final DeferredOperator restricted;
  private final Operator unrestricted;
  private final int maxKeyBytes;
  private volatile Optional<Estimate> lastEstimate = Optional.empty();

  RecursiveLookupOperator(QueryEngine engine, RecursiveLookupNode node, Operator unrestricted) {
    this.node = node;
    this.unrestricted = unrestricted;
    keys = new DeferredOperator(engine, node.keys());
    restricted = new DeferredOperator(engine, node.restricted());
    maxKeyBytes = engine.getMaxIntermediateBytes();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return estimateTableBytes(context, parameters)
        .thenCompose(
            tableBytes ->
                tableBytes < MIN_TABLE_BYTES
                    ? unrestricted.execute(context, parameters)
                    : new Search(context, parameters, tableBytes / BYTES_PER_KEY).runRound());
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    if (CompiledBinding.hasUnknownRows(parameters)
        || context.estimateBytes(node.tableScan(), parameters) < MIN_TABLE_BYTES) {
      return unrestricted.explain(context, parameters);
    }
    return Explanation.ofParent(
        "Recursive Lookup ($" + (parameters.values().length + 1) + ")",
        restricted
            .getOperator(context)
            .explain(context, CompiledBinding.appendUnknownArray(parameters)));
  }

  private CompletableFuture<Long> estimateTableBytes(QueryContext context, Parameters parameters) {
    return lastEstimate
        .filter(estimate -> Environment.getNanos() - estimate.expiryNanos() < 0)
        .map(estimate -> CompletableFuture.completedFuture(estimate.tableBytes()))
        .orElseGet(
            () ->
                ChooseExchangeOperator.estimateBytes(context, node.tableScan(), parameters)
                    .thenApply(
                        tableBytes -> {
                          lastEstimate =
                              Optional.of(
                                  new Estimate(
                                      tableBytes,
                                      Environment.getNanos() + ESTIMATE_LIFETIME_NANOS));
                          return tableBytes;
                        }));
  }

  /** The state of one execution. */
  private final class Search {
    private final QueryContext context;
    private final Parameters parameters;
    private final Set<String> reachedKeys = new LinkedHashSet<>();
    private long keyBudget;
    private long keyBytes;

    Search(QueryContext context, Parameters parameters, long keyBudget) {
      this.context = context;
      this.parameters = parameters;
      this.keyBudget = keyBudget;
    }

    CompletableFuture<Result> runRound() {
      keyBudget -= KEYS_PER_ROUND + reachedKeys.size();
      if (keyBudget < 0 || keyBytes > maxKeyBytes) {
        return unrestricted.execute(context, parameters);
      }
      Parameters bound = parameters.appendTexts(List.of(SqlText.formatArray(reachedKeys.stream())));
      int oldCount = reachedKeys.size();
      QueryContext step = SubstatementContext.createContext(context, context.getGateway());
      return keys.loadOperator(context)
          .thenCompose(operator -> operator.execute(step, bound.withResultFormats()))
          .thenCompose(
              result ->
                  Results.consumeBatches(
                      result,
                      rows -> {
                        rows.decodeRows().forEach(row -> addKey(row[0]));
                        return CompletableFuture.allOf();
                      }))
          .thenCompose(
              _ -> {
                context.getGateway().finishStep();
                return reachedKeys.size() > oldCount
                    ? runRound()
                    : restricted
                        .loadOperator(context)
                        .thenCompose(operator -> operator.execute(step, bound));
              });
    }

    private void addKey(byte[] key) {
      if (keyBytes <= maxKeyBytes && reachedKeys.add(new String(key, UTF_8))) {
        keyBytes += key.length + Long.BYTES;
      }
    }
  }
}
