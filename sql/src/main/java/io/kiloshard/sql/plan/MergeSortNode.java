package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets each shard of {@code input} sort its rows, and merges them.
 *
 * @param cacheable null unless agents or a global index can serve the first rows
 */
public record MergeSortNode(
    ScatterNode input, List<SortKey> sortKeys, @Nullable CacheablePage cacheable)
    implements RowSourceNode {
  @Override
  public ScatterNode getScatter() {
    return input;
  }
}
