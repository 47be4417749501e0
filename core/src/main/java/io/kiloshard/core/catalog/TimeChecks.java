package io.kiloshard.core.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects through which a statement can evaluate a CHECK constraint or a function that reads
 * the time. Names have no schema.
 *
 * @param tableNames the tables with such a constraint or trigger, and those whose foreign key
 *     actions reach one
 * @param typeNames the domains with such a constraint, and the types and tables that contain one,
 *     and such functions other than triggers
 */
public record TimeChecks(List<String> tableNames, List<String> typeNames) {
  public static final TimeChecks NONE = new TimeChecks(List.of(), List.of());

  public boolean hasConstraints() {
    return !tableNames.isEmpty() || !typeNames.isEmpty();
  }

  /** Tests whether a write of {@code tables}, or of any table if null, may evaluate one. */
  public boolean isReachableByWrite(@Nullable List<TableName> tables) {
    // A default, a generated column or a constraint of any table can cast to a domain.
    return !typeNames.isEmpty()
        || (!tableNames.isEmpty()
            && (tables == null
                || tables.stream().map(TableName::name).anyMatch(tableNames::contains)));
  }
}
