package io.kiloshard.sql.plan;

/** Runs an UPDATE or DELETE on each owner of its buckets, atomically. */
public record ModifyNode(ShardQuery query) implements PlanNode {}
