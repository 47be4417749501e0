package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import java.util.List;

/**
 * Keeps the copies of reference tables equal while each of them fires a trigger that reads tables,
 * or computes the value of a SET DEFAULT action. It compares the copies of {@code changedTables}
 * after {@code input}. If they differ, the statement runs again while it blocks the writers of
 * {@code lockedTables}.
 */
public record CheckReferenceCopiesNode(
    List<Table> lockedTables, List<Table> changedTables, PlanNode input) implements PlanNode {}
