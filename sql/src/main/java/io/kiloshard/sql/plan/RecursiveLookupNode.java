package io.kiloshard.sql.plan;

/**
 * Runs a recursive query without reading all of the table that its recursive term joins. The table
 * is restricted to an array of keys, which starts empty and grows by the keys that the query then
 * reaches, until it reaches no new one.
 *
 * @param tableScan reads the whole table, and is only estimated
 * @param keys returns the distinct keys that the query reaches. Its last parameter is the array
 * @param restricted the query, with the array as its last parameter
 * @param unrestricted the query over the whole table
 */
public record RecursiveLookupNode(
    ShardQuery tableScan, DeferredPlan keys, DeferredPlan restricted, PlanNode unrestricted)
    implements PlanNode {}
