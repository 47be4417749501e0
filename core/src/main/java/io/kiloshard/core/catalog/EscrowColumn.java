package io.kiloshard.core.catalog;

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
}
