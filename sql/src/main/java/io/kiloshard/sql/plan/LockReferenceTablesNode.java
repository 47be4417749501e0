package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import java.util.List;

/**
 * Locks every copy of {@code tables} whole, for row locks in {@code input} whose keys it cannot
 * return.
 */
public record LockReferenceTablesNode(List<Table> tables, PlanNode input) implements PlanNode {}
