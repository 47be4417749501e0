package io.kiloshard.sql.plan;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * Runs {@code input}, whose intermediate results pass through the proxy, unless they are too large
 * for that. It then plans and runs an {@link ExchangeNode}.
 *
 * @param probes the steps of {@code input} whose sizes the shards' statistics can predict
 * @param exchangePlanner throws 0A000 if it has no plan
 */
public record ChooseExchangeNode(
    PlanNode input,
    List<ShardQuery> probes,
    BiFunction<PlanningContext, Costs, PlanNode> exchangePlanner)
    implements PlanNode {

  /**
   * What an exchange plan's choices depend on.
   *
   * @param estimator predicts the bytes that a query returns from all owners of its buckets. It
   *     blocks
   * @param maxBroadcastBytes 0 after a plan has exceeded a task's memory, and otherwise the size up
   *     to which a join sends one side to all shards of the other
   */
  public record Costs(ToLongFunction<ShardQuery> estimator, long maxBroadcastBytes) {}
}
