package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.ShardStatement;
import java.util.List;

/** Lets the planner learn types and collations from PostgreSQL instead of inferring them. */
public interface ColumnDescriber {
  /** Blocks until a shard has described the query. It reads none of the query's rows. */
  List<ResultColumn> describeColumns(ShardStatement query);
}
