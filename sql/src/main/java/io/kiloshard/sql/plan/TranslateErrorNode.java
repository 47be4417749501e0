package io.kiloshard.sql.plan;

import io.kiloshard.core.error.SqlException;
import java.util.function.UnaryOperator;

/**
 * Passes an error of {@code input} through {@code translator}, which returns other errors
 * unchanged.
 */
public record TranslateErrorNode(UnaryOperator<SqlException> translator, PlanNode input)
    implements PlanNode {}
