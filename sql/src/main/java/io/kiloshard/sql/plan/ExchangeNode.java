package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.SortKey;
import java.util.List;

/**
 * Runs a query as stages whose rows go from agent to agent. The proxy only merges those of the last
 * stage, and applies its range.
 *
 * @param sortKeys the order of the last stage's rows, in columns after its visible ones
 */
public record ExchangeNode(List<ExchangeStage> stages, List<SortKey> sortKeys)
    implements PlanNode {}
