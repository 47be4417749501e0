package io.kiloshard.sql.plan;

/** Gives {@code input} the parameters that {@code sql} uses. */
public record SelectParametersNode(RenumberedSql sql, PlanNode input) implements PlanNode {}
