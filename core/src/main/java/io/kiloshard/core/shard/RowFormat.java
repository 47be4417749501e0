package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import java.util.List;

/** Everything that decides the bytes of a table row in a listing. */
public record RowFormat(
    TableName table,
    PageQuery.Projection projection,
    List<Short> resultFormats,
    SessionSettings settings,
    long catalogVersion) {}
