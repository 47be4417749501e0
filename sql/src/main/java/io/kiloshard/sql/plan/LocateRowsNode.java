package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.ShardStatement;

/**
 * Runs a write or a locking query that has no routing key only on the shards with matching rows. As
 * in PostgreSQL, one snapshot selects the rows, and the condition is tested again under their
 * locks. See journal/plan-tree.md.
 *
 * @param tableLock changes nothing. It runs first, on any shard, since PostgreSQL takes the
 *     snapshot after it has waited for LOCK TABLE
 * @param candidates lists the shard key and a unique key of each matching row
 * @param hasTriggers whether a write that changes no row can have other effects
 * @param oneRow the statement for one candidate, whose values are additional parameters. It tests
 *     only those that no UPDATE can change, so that it follows a row to its new key
 * @param severalRows the statement for the candidates in the parameters of {@code candidates}
 * @param allShards the unrestricted statement, for a condition that many rows satisfy
 */
public record LocateRowsNode(
    TableName table,
    ShardStatement tableLock,
    Binding candidates,
    boolean isQuery,
    boolean hasTriggers,
    DeferredPlan oneRow,
    DeferredPlan severalRows,
    PlanNode allShards)
    implements PlanNode {}
