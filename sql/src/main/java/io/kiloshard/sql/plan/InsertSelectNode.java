package io.kiloshard.sql.plan;

/**
 * Streams the rows of {@code input}, and inserts them as a series of VALUES lists in one
 * transaction.
 */
public record InsertSelectNode(PlanNode input, InsertChunks chunks) implements PlanNode {}
