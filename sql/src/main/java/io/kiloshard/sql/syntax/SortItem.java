package io.kiloshard.sql.syntax;

/**
 * An entry of ORDER BY.
 *
 * @param nullsFirst the explicit placement, or the default of the direction
 * @param options the text after the expression, which may be empty
 * @param usesOperator whether USING gives the direction, so that the two flags are unknown
 */
public record SortItem(
    Expression expression,
    boolean descending,
    boolean nullsFirst,
    Span options,
    boolean usesOperator) {}
