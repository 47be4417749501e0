package io.kiloshard.sql.plan;

import java.util.List;

/**
 * Inserts one row whose indexed values are all parameters or generated IDs. Its entries are
 * committed first, so the row needs no transaction and both writes can share commits with other
 * clients.
 *
 * @param parameterIndexes for each index, the parameter of each of its keys
 * @param general the plan for values that only a shard can interpret
 */
public record InsertEntriesFirstNode(
    InsertValuesNode insert, List<int[]> parameterIndexes, MaintainIndexesNode general)
    implements PlanNode {}
