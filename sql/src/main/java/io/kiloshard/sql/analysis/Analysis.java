package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.model.Query;
import io.kiloshard.sql.model.Statement;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its names resolved and its tables restricted to buckets.
 *
 * @param writes the blocks of the INSERT, UPDATE and DELETE statements, those in WITH included
 * @param lockingBlocks the blocks with FOR UPDATE or FOR SHARE
 */
public record Analysis(
    String sql, Block root, List<Block> writes, List<Block> lockingBlocks, Set<Feature> features) {
  /** Properties of the whole statement. */
  public enum Feature {

    /** Calls a function that changes a sequence or takes an advisory lock. */
    WRITES_HOME,
    /** Uses object identifiers, which are stable only if they always come from one shard. */
    PREFERS_HOME,
    /** Uses a value that has a different meaning on each shard, such as ctid. */
    SHARD_LOCAL_VALUE,
    /** Asks for a transaction ID, which stays the same only on a pinned backend. */
    ASSIGNS_TRANSACTION_ID,
    /** Has an unqualified name that may belong to a relation with unknown columns. */
    AMBIGUOUS_NAMES
  }

  public static Analysis analyzeStatement(
      String sql, Statement statement, Catalog catalog, List<String> searchPath) {
    var binder = new Binder(sql, catalog, searchPath);
    var root = new Block(statement, null);
    binder.bindBlock(root, null);
    return new Analysis(sql, root, binder.writes, binder.lockingBlocks, binder.features);
  }

  /** Tests whether the result depends on no table and on no state of the transaction. */
  public boolean readsNoState() {
    return features.isEmpty()
        && lockingBlocks.isEmpty()
        && root.subtreeSources.stream().noneMatch(source -> source.table != null || source.isHome);
  }

  public boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  /** Returns the table that the outermost statement writes, or null for a query. */
  public @Nullable Table findTarget() {
    return root.getStatement() instanceof Query ? null : root.getSources().getFirst().getTable();
  }
}
