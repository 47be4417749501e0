package io.kiloshard.proxy.engine;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ExchangeLimits;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.exchange.ArraySettings;
import io.kiloshard.proxy.engine.exchange.ExchangeExecution;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.plan.ExchangeNode;
import io.kiloshard.sql.plan.ExchangeStage;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs an {@link ExchangeNode}. */
record ExchangeOperator(ExchangeNode node, ExchangeLimits limits) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    for (ExchangeStage stage : node.stages().subList(0, node.stages().size() - 1)) {
      TextFormatCheck.checkColumns(stage.columns(), context.getSettings());
    }
    return ExchangeExecution.execute(
        node,
        limits,
        context.getGateway().withSettings(ArraySettings.selectOverrides(context.getSettings())),
        parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation(
        "Exchange",
        List.of(),
        IntStream.range(0, node.stages().size())
            .mapToObj(index -> explainStage(context, parameters, index))
            .toList());
  }

  private Explanation explainStage(ExplainContext context, Parameters parameters, int stageIndex) {
    ExchangeStage stage = node.stages().get(stageIndex);
    ShardQuery query = stage.variant().query();
    var resolver = new BucketResolver(query.parameterTypes(), parameters);
    var details = new ArrayList<String>();
    details.add("Shard Query: " + query.statement().sql());
    ExchangeStage.KeyFilter filter = stage.keyFilter();
    if (filter != null) {
      details.add(
          "Key Filter: %s, if it is small"
              .formatted(formatParameters(node.stages().get(filter.partnerIndex()))));
    }
    String location;
    if (query.statement().filteredSql() != null || query.buckets().equals(BucketConstraint.HOME)) {
      BucketSet buckets = resolver.resolveNonEmpty(query.buckets());
      location =
          "Scatter "
              + ScatterOperator.formatBuckets(
                  buckets, ScatterOperator.countShards(context, buckets));
    } else {
      location =
          stage.variant().inputs().stream().anyMatch(ExchangeStage.Input::isPartitioned)
              ? "Each Partition"
              : "Any Shard";
    }
    String columns = " (" + formatParameters(stage) + ")";
    String label =
        switch (stage.distribution()) {
          case HASH -> "Repartition" + columns;
          case ROUND_ROBIN -> "Distribute" + columns;
          case SINGLE -> (isBroadcast(stageIndex) ? "Broadcast" : "Gather") + columns;
          case RESULT -> node.sortKeys().isEmpty() ? "Result" : "Merge Sort";
        };
    if (!stage.range().equals(LimitClause.ALL)) {
      label += " (" + ScatterOperator.formatRange(resolver.resolveRange(stage.range())) + ")";
    }
    return Explanation.ofParent(label, new Explanation(location, details, List.of()));
  }

  /** Tests whether a stage that runs more than once reads the stage at {@code stageIndex}. */
  private boolean isBroadcast(int stageIndex) {
    return node.stages().stream()
        .filter(stage -> stage.readsStage(stageIndex))
        .map(ExchangeStage::variant)
        .anyMatch(
            variant ->
                variant.query().statement().filteredSql() != null
                    || variant.inputs().stream().anyMatch(ExchangeStage.Input::isPartitioned));
  }

  private static String formatParameters(ExchangeStage stage) {
    int first = stage.firstParameterIndex();
    return "$%d to $%d".formatted(first + 1, first + stage.columns().size());
  }
}
