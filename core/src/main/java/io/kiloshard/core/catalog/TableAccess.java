package io.kiloshard.core.catalog;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables that a function's statements name, those of the functions that it calls included.
 *
 * @param reads includes the targets of UPDATE, DELETE and ON CONFLICT
 */
public record TableAccess(Set<TableName> reads, Set<TableName> writes) {
  public static final TableAccess NONE = new TableAccess(Set.of(), Set.of());

  public TableAccess addAccess(TableAccess other) {
    return new TableAccess(createUnion(reads, other.reads), createUnion(writes, other.writes));
  }

  private static Set<TableName> createUnion(Set<TableName> first, Set<TableName> second) {
    return Stream.concat(first.stream(), second.stream()).collect(Collectors.toUnmodifiableSet());
  }
}
