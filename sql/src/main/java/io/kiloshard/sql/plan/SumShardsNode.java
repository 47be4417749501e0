package io.kiloshard.sql.plan;

/**
 * Supplies the last parameter of {@code input}: the sizes or counters that {@code measureSql}
 * returns, summed over all shards. A time, whose key starts with {@code last_}, is the latest
 * instead.
 */
public record SumShardsNode(String measureSql, PlanNode input) implements PlanNode {}
