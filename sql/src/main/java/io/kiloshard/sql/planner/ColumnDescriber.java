package io.kiloshard.sql.planner;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.List;

/** Lets the planner learn types and collations from PostgreSQL instead of inferring them. */
interface ColumnDescriber {
  /** Blocks until a shard has described the query. It reads none of the query's rows. */
  List<ResultColumn> describeColumns(ShardStatement query);
}
