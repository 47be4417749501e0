package io.kiloshard.sql.syntax;

import org.jspecify.annotations.Nullable;

/** An entry of a select list or of RETURNING. */
public record SelectItem(Span span, Expression expression, @Nullable String alias) {}
