package io.kiloshard.core.catalog;

import java.util.List;

/**
 * A valid B-tree index without a predicate.
 *
 * @param keys the key columns before the first expression
 * @param unique whether the columns in {@code keys} are unique together
 */
public record Index(String name, List<Key> keys, boolean unique, boolean primary) {
  /** A key column and its order. */
  public record Key(String column, boolean descending, boolean nullsFirst) {}

  public List<String> getColumnNames() {
    return keys.stream().map(Key::column).toList();
  }
}
