package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.Table;
import java.util.List;

/**
 * Stores the global index entries of a write before its transaction commits.
 *
 * @param input the client's statement with the entries as additional last columns of RETURNING
 */
public record MaintainIndexesNode(
    Table table, List<GlobalIndex> indexes, int visibleColumnCount, PlanNode input)
    implements PlanNode {}
