package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.TableName;

/** Refuses {@code input}, which writes the materialized view {@code table}, outside a REFRESH. */
public record CheckRefreshNode(TableName table, PlanNode input) implements PlanNode {}
