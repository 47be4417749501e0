package io.kiloshard.core.catalog;

import java.util.Set;

/**
 * An integer column that is declared with {@code escrow}. Its type and its CHECK constraints allow
 * exactly the values from {@code minValue} to {@code maxValue}.
 */
public record EscrowColumn(String name, long minValue, long maxValue) {
  /** Returns a column with the range of the integer type {@code typeOid}. */
  public static EscrowColumn ofType(String name, int typeOid) {
    long maxValue = TypeOids.getMaxValue(typeOid);
    return new EscrowColumn(name, -maxValue - 1, maxValue);
  }

  /** Tests the type of {@code column} and how it is generated, but not its constraints. */
  public static boolean isSupportedFor(Column column) {
    return Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8).contains(column.typeOid())
        && column.generation() == Column.Generation.NONE;
  }

  /** Tests the kind of {@code table}, its triggers and global indexes, but not its primary key. */
  public static boolean isSupportedIn(Table table) {
    return table.kind() != Table.Kind.REFERENCE
        && !table.hasTrait(Table.Trait.PARTITIONED)
        && !table.hasTrait(Table.Trait.PARTITION)
        && !table.hasTrait(Table.Trait.TRIGGERS)
        && table.globalIndexes().isEmpty();
  }
}
