package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.TableSet;
import java.util.List;

/**
 * Records whether the buckets of some calls have had a commit since the start of the client's
 * statement. A write omits the commits that follow the start of its wait for a row.
 */
public final class CommitWatch {
  final ReadScope scope;
  boolean hasWrite;
  boolean hasCommit;

  /**
   * Counts the transactions that have written both {@code table}, on any shard, and a table of the
   * call.
   */
  public CommitWatch(TableName table) {
    TableSet tables = TableSet.of(List.of(table));
    scope = new ReadScope(tables, tables, 0, true);
  }

  public boolean hasSeenCommit() {
    return hasCommit;
  }

  /** Whether one of the calls has written or locked rows. */
  public boolean hasSeenWrite() {
    return hasWrite;
  }
}
