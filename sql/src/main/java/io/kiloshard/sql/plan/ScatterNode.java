package io.kiloshard.sql.plan;

/**
 * Runs a query on each owner of its buckets, and concatenates the rows.
 *
 * @param visibleColumnCount the number of columns before the hidden sort columns
 * @param locking the FOR UPDATE clause, or an empty string
 * @param isLookup whether it only selects rows by equality, and so is cheap to repeat if it has
 *     many
 */
public record ScatterNode(
    ShardQuery query, int visibleColumnCount, String locking, boolean isLookup)
    implements RowSourceNode {
  @Override
  public ScatterNode getScatter() {
    return this;
  }
}
