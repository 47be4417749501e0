package io.kiloshard.sql.plan;

/**
 * Runs {@code route} if the parameters confine the statement to one bucket, and otherwise the
 * distributed plan.
 *
 * @param hasRowSideEffects whether a query locks each row or advances a sequence for it, which
 *     rules out reading ahead
 * @param readsLatestRows whether a function of a query sees the writes between two fetches
 */
public record ChooseRouteNode(
    RouteNode route, DeferredPlan distributed, boolean hasRowSideEffects, boolean readsLatestRows)
    implements PlanNode {}
