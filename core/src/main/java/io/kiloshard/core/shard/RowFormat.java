package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.List;

/** Everything that decides the bytes of a table row in a listing. */
public record RowFormat(
    TableName table,
    PageQuery.Projection projection,
    List<Short> resultFormats,
    SessionSettings settings,
    long catalogVersion) {
  /** Compares all but the version. A schema change of the table invalidates its listings. */
  public boolean hasSameColumns(RowFormat other) {
    return table.equals(other.table)
        && projection.equals(other.projection)
        && resultFormats.equals(other.resultFormats)
        && settings.equals(other.settings);
  }
}
