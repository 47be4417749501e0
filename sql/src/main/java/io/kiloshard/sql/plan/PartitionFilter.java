package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.WriteScope.PartitionColumn;
import io.kiloshard.sql.analysis.KeyValue;

/** A condition such as {@code merchant_id = $1}, for whose column the agents track each write. */
public record PartitionFilter(PartitionColumn column, KeyValue value) {}
