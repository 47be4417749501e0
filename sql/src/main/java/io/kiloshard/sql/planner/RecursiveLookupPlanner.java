package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKeyLocality;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.RecursiveLookupNode;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.plan.ShardQuery;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.planner.TableFetcher.Selectivity;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans a {@link RecursiveLookupNode}.
 *
 * @param body the recursive WITH entry's query
 * @param lookup joins a column of a table in the recursive term to one of the entry itself
 */
record RecursiveLookupPlanner(Analysis analysis, Block body, Source.Lookup lookup) {
  /** The text of these types identifies a value under any setting. */
  private static final Set<Integer> KEY_TYPES =
      Set.of(
          TypeOids.INT2,
          TypeOids.INT4,
          TypeOids.INT8,
          TypeOids.UUID,
          TypeOids.TEXT,
          TypeOids.VARCHAR);

  /** Returns {@code unrestricted} unless the statement can look up the keys that it reaches. */
  static PlanNode addLookup(
      Analysis analysis, int[] parameterTypes, PlanningContext context, PlanNode unrestricted) {
    Block root = analysis.root();
    // An infinite recursion is valid under a LIMIT that stops reading it.
    if (!(root.getStatement() instanceof Query query)
        || query.with().isEmpty()
        || query.hasRowLimit() && query.orderBy().isEmpty()
        || Routing.analyzeRouting(analysis).access() != Access.READ) {
      return unrestricted;
    }
    for (Source source : root.getSources()) {
      Block body = source.getSubquery();
      Source.Lookup lookup = body == null ? null : findLookup(body);
      if (body != null && lookup != null && query.with().contains(body.getCommonTable())) {
        return new RecursiveLookupPlanner(analysis, body, lookup)
            .createNode(parameterTypes, context, unrestricted);
      }
    }
    return unrestricted;
  }

  /**
   * Under an inner join, a missing row of the table can only remove rows from the result. A first
   * term without an equality would reach most of the table.
   */
  private static Source.@Nullable Lookup findLookup(Block body) {
    if (!body.hasTrait(Trait.RECURSIVE)
        || body.hasTrait(Trait.NONDETERMINISTIC)
        || body.getNestedBlocks().size() != 2
        || body.getNestedBlocks().getFirst().block().getSources().stream()
            .filter(Source::isDistributed)
            .map(TableFetcher::estimateSelectivity)
            .max(Enum::compareTo)
            .filter(selectivity -> selectivity.compareTo(Selectivity.EQUALITY) < 0)
            .isPresent()) {
      return null;
    }
    List<String> entryName = List.of(requireNonNull(body.getCommonTable()).name());
    return body.getNestedBlocks().getLast().block().getSources().stream()
        .filter(RecursiveLookupPlanner::isReadWhole)
        .flatMap(table -> table.getLookups().stream())
        .filter(lookup -> isIndexed(lookup) && isEntry(lookup.partner().getSource(), entryName))
        .findFirst()
        .orElse(null);
  }

  /**
   * A table with a condition on an array, such as that of the restricted statement, needs no
   * lookup.
   */
  private static boolean isReadWhole(Source table) {
    return table.isDistributed()
        && !table.isNullable()
        && !table.isInAliasedJoin()
        && table.getConstraint().equals(BucketConstraint.ALL)
        && table.getFilters().stream()
            .noneMatch(
                filter ->
                    filter instanceof Expression.Operation operation
                        && operation.operator() == Expression.Operator.IN_ARRAY);
  }

  private static boolean isEntry(@Nullable Source source, List<String> entryName) {
    return source != null
        && source.getTable() == null
        && source.getSubquery() == null
        && !source.isNullable()
        && source.getItem() instanceof FromItem.TableReference reference
        && reference.names().equals(entryName);
  }

  private static boolean isIndexed(Source.Lookup lookup) {
    Table table = requireNonNull(requireNonNull(lookup.column().getSource()).getTable());
    Column column = lookup.column().findDefinition();
    return column != null
        && column.collation() == null
        && KEY_TYPES.contains(column.typeOid())
        && (ForeignKeyLocality.decidesBucket(table, column.name())
            || table.indexes().stream()
                .anyMatch(index -> index.getColumnNames().indexOf(column.name()) == 0));
  }

  private PlanNode createNode(int[] clientTypes, PlanningContext context, PlanNode unrestricted) {
    RenumberedSql probe = new SqlTemplate(formatKeyQuery(new Splicer(analysis.sql()))).renderSql();
    ResultColumn key =
        context
            .describeColumns(
                ShardStatement.of(Access.READ, probe.sql(), probe.selectTypes(clientTypes)))
            .getFirst();
    if (!KEY_TYPES.contains(key.typeOid()) || key.collation() != null) {
      return unrestricted;
    }
    int[] types = Arrays.copyOf(clientTypes, clientTypes.length + 1);
    types[clientTypes.length] = key.getArrayType();
    Source table = requireNonNull(lookup.column().getSource());
    var splicer = new Splicer(analysis.sql());
    WhereClauses.addCondition(
        splicer,
        table.getBlock(),
        "%s = ANY ($%d)".formatted(lookup.column().getSql(), types.length));
    RenumberedSql keys = new SqlTemplate(formatKeyQuery(splicer)).renderSql();
    RenumberedSql restricted =
        new SqlTemplate(splicer.renderSpan(new Span(0, analysis.sql().length()))).renderSql();
    String scanSql = "TABLE " + requireNonNull(table.getTable()).name().toSql();
    return new RecursiveLookupNode(
        new ShardQuery(
            ShardStatement.of(Access.READ, scanSql),
            BucketConstraint.ALL,
            clientTypes,
            new BitSet()),
        planning -> new StatementPlanner(planning).planPart(keys, types).root(),
        planning -> new StatementPlanner(planning).planPart(restricted, types).root(),
        unrestricted);
  }

  private String formatKeyQuery(Splicer splicer) {
    List<CommonTable> with = analysis.root().getStatement().with();
    return "%1$s SELECT DISTINCT k.%2$s FROM %3$s k WHERE k.%2$s IS NOT NULL"
        .formatted(
            splicer.renderSpan(
                new Span(with.getFirst().span().start(), with.getLast().span().end())),
            SqlText.quoteIdentifier(lookup.partner().getName()),
            SqlText.quoteIdentifier(requireNonNull(body.getCommonTable()).name()));
  }
}
