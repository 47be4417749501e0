package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;

/**
 * Runs a sorted join or GROUP BY within buckets only where its page lies. The table that orders the
 * page is read first, alone, so that a page cache or a global index can serve it. Its leading rows
 * give the shards to ask, and a bound on the sort key. See journal/plan-tree.md.
 *
 * @param driver returns the {@code boundColumnCount} leading sort keys and the shard key. Its last
 *     parameter is the row count
 * @param bounded the statement for the rows that precede the sort keys in its last parameters
 */
public record PrunePageNode(
    Table table, PlanNode driver, int boundColumnCount, LimitNode bounded, LimitNode unbounded)
    implements PlanNode {}
