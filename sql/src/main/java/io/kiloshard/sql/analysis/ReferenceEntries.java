package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Query;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the writes of reference tables inside WITH that need no stage of their own. */
public final class ReferenceEntries {
  private ReferenceEntries() {}

  /**
   * Returns the only write of a query, if it is a WITH entry that changes a reference table and the
   * home shard can run the whole query.
   */
  public static @Nullable Block findWriteInQuery(Analysis analysis) {
    if (analysis.writes().size() != 1 || !(analysis.root().getStatement() instanceof Query)) {
      return null;
    }
    Block write = analysis.writes().getFirst();
    Table table = write.findWrittenTable();
    return table != null
            && table.kind() == Table.Kind.REFERENCE
            && !write.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
            && findEntry(analysis, write).isPresent()
            && !analysis.sql().startsWith("(", analysis.root().getStatement().span().start())
            && analysis.lockingBlocks().isEmpty()
            && analysis.root().getSubtreeSources().stream().noneMatch(Source::isDistributed)
            && analysis.routineCalls().fitsReferenceWrite()
        ? write
        : null;
  }

  public static Optional<CommonTable> findEntry(Analysis analysis, Block write) {
    return analysis.root().getStatement().with().stream()
        .filter(entry -> entry.body().span().equals(write.getStatement().span()))
        .filter(entry -> !entry.isRecursive())
        .findAny();
  }
}
