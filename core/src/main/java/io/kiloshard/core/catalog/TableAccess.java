package io.kiloshard.core.catalog;

import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables that a function's statements name, those of the functions that it calls included.
 *
 * @param reads includes the targets of UPDATE, DELETE and ON CONFLICT
 * @param excludedTables those that the function cannot use, although an unqualified name in it
 *     means them under some search path
 */
public record TableAccess(
    Set<TableName> reads, Set<TableName> writes, Set<TableName> excludedTables) {
  public static final TableAccess NONE = new TableAccess(Set.of(), Set.of(), Set.of());

  public TableAccess {
    excludedTables = Objects.requireNonNullElse(excludedTables, Set.of());
  }

  public TableAccess addAccess(TableAccess other) {
    return new TableAccess(
        createUnion(reads, other.reads),
        createUnion(writes, other.writes),
        createUnion(excludedTables, other.excludedTables));
  }

  private static Set<TableName> createUnion(Set<TableName> first, Set<TableName> second) {
    return Stream.concat(first.stream(), second.stream()).collect(Collectors.toUnmodifiableSet());
  }
}
