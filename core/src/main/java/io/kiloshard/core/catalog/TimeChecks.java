package io.kiloshard.core.catalog;

import java.util.List;

/**
 * The objects through which a statement can evaluate a CHECK constraint that reads the time. Names
 * have no schema.
 *
 * @param tableNames the tables with such a constraint, and those whose foreign key actions reach
 *     one
 * @param typeNames the domains with such a constraint, and the types and tables that contain one
 */
public record TimeChecks(List<String> tableNames, List<String> typeNames) {
  public static final TimeChecks NONE = new TimeChecks(List.of(), List.of());

  public boolean hasConstraints() {
    return !tableNames.isEmpty() || !typeNames.isEmpty();
  }

  /** Tests whether {@code sql} may evaluate such a constraint. A false match only costs time. */
  public boolean isReachableFrom(String sql, boolean isWrite) {
    if (!isWrite) {
      return containsAnyName(sql, typeNames);
    }
    // A default, a generated column or a constraint of any table can cast to a domain.
    return !typeNames.isEmpty() || containsAnyName(sql, tableNames);
  }

  private static boolean containsAnyName(String sql, List<String> names) {
    return !names.isEmpty() && names.stream().anyMatch(new NameSearch(sql)::mayContainName);
  }
}
