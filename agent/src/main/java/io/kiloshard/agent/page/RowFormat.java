package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.SessionSettings;
import java.util.List;

/** Everything that decides the bytes of a table row in a listing. */
record RowFormat(
    TableName table,
    PageQuery.Projection projection,
    List<Short> resultFormats,
    SessionSettings settings,
    long catalogVersion) {}
