package io.kiloshard.sql.model;

import java.util.List;

/**
 * An entry of SET.
 *
 * @param isRow whether the columns are parenthesized, so that the value is a row or a subquery
 * @param subscripts the array subscripts in the targets
 */
public record Assignment(
    Span span,
    List<String> columns,
    boolean isRow,
    List<Expression> subscripts,
    Expression value) {}
