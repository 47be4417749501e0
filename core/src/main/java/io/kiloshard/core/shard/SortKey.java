package io.kiloshard.core.shard;

/**
 * One ORDER BY item over a result column in binary format. Text must have the C collation.
 *
 * @param columnIndex the zero-based index of the column in the DataRow
 */
public record SortKey(int columnIndex, int typeOid, boolean descending, boolean nullsFirst) {}
