package io.kiloshard.sql.syntax;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A window specification.
 *
 * @param baseName the named window that it refers to or extends
 * @param orderAndFrame the sort expressions and frame offsets
 */
public record Window(
    @Nullable String baseName, List<Expression> partitionBy, List<Expression> orderAndFrame) {
  public List<Expression> getExpressions() {
    return Stream.concat(partitionBy.stream(), orderAndFrame.stream()).toList();
  }
}
