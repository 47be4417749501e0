package io.kiloshard.core.testing;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import java.util.List;

/** Catalog entries for tests. */
public final class TestTables {

  private TestTables() {}

  /** Returns an entry in schema "public" without columns or indexes. */
  public static Table createUnshardedTable(String name) {
    return new Table(
        new TableName("public", name),
        Table.Kind.UNSHARDED,
        null,
        null,
        null,
        List.of(),
        List.of(),
        false,
        false,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }
}
