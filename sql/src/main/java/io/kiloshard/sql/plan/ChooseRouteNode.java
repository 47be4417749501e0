package io.kiloshard.sql.plan;

/**
 * Runs {@code route} if the parameters confine the statement to one bucket, and otherwise the
 * distributed plan.
 *
 * @param hasRowSideEffects whether a query locks each row or advances a sequence for it, which
 *     rules out reading ahead
 * @param readsLatestRows whether a function of a query sees the writes between two fetches
 * @param readsSettings whether a query calls {@code current_setting}, or a function that finds a
 *     table through the search path
 */
public record ChooseRouteNode(
    RouteNode route,
    DeferredPlan distributed,
    boolean hasRowSideEffects,
    boolean readsLatestRows,
    boolean readsSettings)
    implements PlanNode {}
