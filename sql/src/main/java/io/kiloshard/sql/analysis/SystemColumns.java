package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis.Feature;
import io.kiloshard.sql.syntax.Expression.ColumnReference;
import io.kiloshard.sql.syntax.Insert;
import java.util.List;
import java.util.Set;

/** Keeps the system columns that differ between shards out of answers. */
final class SystemColumns {
  static final Set<String> LOCATION_COLUMNS = Set.of("ctid", "tableoid");
  static final Set<String> VERSION_COLUMNS = Set.of("xmin", "xmax", "cmin", "cmax");

  private SystemColumns() {}

  /**
   * Checks a name that no declared column matches, and that may belong to one of {@code sources}.
   */
  static void bindColumn(ColumnReference reference, List<Source> sources, Set<Feature> features) {
    String name = reference.names().getLast();
    for (Source source : sources) {
      if (source.table == null) {
        continue;
      }
      if (VERSION_COLUMNS.contains(name) && !isUpsertTest(reference, source.block)) {
        throw SqlException.unsupported(
            "column %s of table %s is not supported, because each shard has its own transaction IDs and a row gets new ones when it moves"
                .formatted(name, source.table.name()),
            "For optimistic locking, use a version column that each UPDATE increments.");
      }
      if (LOCATION_COLUMNS.contains(name) && source.table.kind() == Table.Kind.REFERENCE) {
        features.addAll(List.of(Feature.PREFERS_HOME, Feature.COPY_LOCAL_VALUE));
      }
    }
  }

  /** A statement with a sharded table cannot read the home copy of a reference table. */
  static void checkCopies(Set<Feature> features, Block root) {
    if (features.contains(Feature.COPY_LOCAL_VALUE)
        && root.subtreeSources.stream().anyMatch(Source::isDistributed)) {
      throw SqlException.unsupported(
          "ctid and tableoid of a reference table are not supported together with sharded tables",
          "Identify rows by their primary key.");
    }
  }

  /** In the RETURNING list of a write, xmax is zero exactly for an inserted row. */
  private static boolean isUpsertTest(ColumnReference reference, Block block) {
    return reference.names().getLast().equals("xmax")
        && block.statement instanceof Insert insert
        && insert.returning().stream().anyMatch(item -> item.span().contains(reference.span()));
  }
}
