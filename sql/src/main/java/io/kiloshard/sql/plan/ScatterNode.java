package io.kiloshard.sql.plan;

import org.jspecify.annotations.Nullable;

/**
 * Runs a query on each owner of its buckets, and concatenates the rows.
 *
 * @param visibleColumnCount the number of columns before the hidden sort columns
 * @param locking the FOR UPDATE clause, or an empty string
 * @param isLookup whether it only selects rows by equality, and so is cheap to repeat if it has
 *     many
 * @param partitionPage null unless the query selects one whole partition. It then has the same rows
 *     in the order of an index, and takes the arguments of {@code query}
 * @param partition null unless no write to another partition can change the statement's result
 */
public record ScatterNode(
    ShardQuery query,
    int visibleColumnCount,
    String locking,
    boolean isLookup,
    @Nullable MergeSortNode partitionPage,
    @Nullable PartitionFilter partition)
    implements RowSourceNode {
  @Override
  public ScatterNode getScatter() {
    return this;
  }
}
