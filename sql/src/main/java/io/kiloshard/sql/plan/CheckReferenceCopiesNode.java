package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import java.util.List;

/**
 * Keeps the copies of reference tables equal while each of them fires a trigger that reads tables.
 * It blocks the writers of {@code lockedTables} before {@code input}, and compares the copies of
 * {@code changedTables} after it.
 */
public record CheckReferenceCopiesNode(
    List<Table> lockedTables, List<Table> changedTables, PlanNode input) implements PlanNode {}
