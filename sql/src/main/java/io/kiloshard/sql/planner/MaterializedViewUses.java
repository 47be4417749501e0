package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.MaterializedViews;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.CheckRefreshNode;
import io.kiloshard.sql.plan.Plan;
import java.util.Objects;
import java.util.stream.Stream;

/** Applies the rules of materialized views, which are ordinary tables on the shards. */
final class MaterializedViewUses {
  private MaterializedViewUses() {}

  static void requirePopulated(Analysis analysis) {
    for (TableName table : listTables(analysis.root().getSubtreeSources().stream()).toList()) {
      if (!MaterializedViews.findQuery(analysis.catalog(), table)
          .map(MaterializedViews::isPopulated)
          .orElse(true)) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view \"" + table.name() + "\" has not been populated")
            .withHint("Use the REFRESH MATERIALIZED VIEW command.");
      }
    }
  }

  static Plan guardWrites(Analysis analysis, Plan plan) {
    return listTables(
            analysis.writes().stream().map(Block::getSources).map(sources -> sources.getFirst()))
        .filter(table -> MaterializedViews.isMaterialized(analysis.catalog(), table))
        .findAny()
        .map(table -> plan.withRoot(new CheckRefreshNode(table, plan.root())))
        .orElse(plan);
  }

  private static Stream<TableName> listTables(Stream<Source> sources) {
    return sources.map(Source::getTable).filter(Objects::nonNull).map(Table::name).distinct();
  }
}
