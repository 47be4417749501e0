package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.KeyRanges;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table that a step cannot read in place into an intermediate result. It reads only the
 * referenced columns, of the rows that pass the table's own conditions and match its join partners.
 */
final class TableFetcher {
  /** How strongly a source's own conditions reduce it, in ascending order. */
  enum Selectivity {
    UNFILTERED,
    FILTERED,
    EQUALITY,
    KEY_OR_LIMIT
  }

  private record FetchedColumn(Intermediate rows, int index) {
    String formatQuery() {
      return "SELECT " + Intermediate.formatColumn(index) + " FROM " + rows.formatRelation();
    }
  }

  private final QueryPlanner planner;
  private final Map<Source, Intermediate> fetchedTables = new HashMap<>();
  private final Set<Source> visitedTables = new HashSet<>();

  TableFetcher(QueryPlanner planner) {
    this.planner = planner;
  }

  static Selectivity estimateSelectivity(Source source) {
    Block subquery = source.getSubquery();
    if (subquery != null
        ? ((Query) subquery.getStatement()).limit() != null
        : !source.getConstraint().equals(BucketConstraint.ALL)) {
      return Selectivity.KEY_OR_LIMIT;
    }
    if (source.hasImpliedEquality()) {
      return Selectivity.EQUALITY;
    }
    for (Expression filter : source.getFilters()) {
      if (filter instanceof Expression.Operation operation
          && List.of(Operator.EQUAL, Operator.IN_LIST, Operator.IN_ARRAY)
              .contains(operation.operator())) {
        return Selectivity.EQUALITY;
      }
    }
    return source.getFilters().isEmpty() ? Selectivity.UNFILTERED : Selectivity.FILTERED;
  }

  boolean isFetched(Source table) {
    return fetchedTables.containsKey(table);
  }

  boolean hasFetchedTables() {
    return !fetchedTables.isEmpty();
  }

  /** Returns the FROM entry that replaces {@code table} in a step with {@code anchor}. */
  String renderFetchedTable(Source table, Anchor anchor) {
    fetchTable(table, anchor);
    List<String> names = table.getReferencedColumns().stream().map(SourceColumn::getName).toList();
    String query =
        requireNonNull(fetchedTables.get(table)).formatQuery(names, Intermediate::formatColumn);
    return '(' + query + ") AS " + table.getQualifier();
  }

  /**
   * Adds a step with the columns of {@code table}, for the caller to replace by its leading rows.
   */
  void fetchPrefix(Source table) {
    planner.getAnalysis().checkRowTypeUnused(table);
    visitedTables.add(table);
    fetchedTables.put(
        table, planner.getBuilder().addIntermediate(Binding.Role.PREFIX, createScatter(table)));
  }

  /**
   * Returns the select list of the step that reads {@code table}. A row needs at least one column.
   */
  static List<String> listColumns(Source table) {
    List<SourceColumn> columns = table.getReferencedColumns();
    return columns.isEmpty() ? List.of("1") : columns.stream().map(SourceColumn::getSql).toList();
  }

  /** A column that only the table's conditions use becomes a NULL of its type. */
  private static List<String> listExchangedColumns(Source table) {
    List<SourceColumn> columns = table.getReferencedColumns();
    return columns.isEmpty()
        ? listColumns(table)
        : columns.stream()
            .map(
                column ->
                    table.isOnlyFiltered(column)
                        ? "CASE WHEN false THEN " + column.getSql() + " END"
                        : column.getSql())
            .toList();
  }

  private Step createScatter(Source table) {
    return planner
        .getBuilder()
        .concatenateRows(
            planner.createScatter(
                new Anchor(List.of(table)), writer -> formatFetch(table, writer.filterParameter())))
        .asLookupOf(table);
  }

  /** Reads only the first rows of each key, if a correlated subquery needs no more. */
  private Step createKeyedScatter(Source table) {
    KeyedFetch keyed = KeyedFetch.matchTable(table, planner.getBuilder().getParameterTypes());
    if (keyed == null) {
      return createScatter(table);
    }
    SourceColumn partnerColumn = keyed.lookup().partner();
    FetchedColumn partner = findFetchedColumn(partnerColumn);
    String keysSql;
    if (partner != null && keyed.acceptsKeys(partner.rows().columns().get(partner.index()))) {
      keysSql = partner.formatQuery();
    } else if (keyed.acceptsReferenceKeys() && readsOnly()) {
      keysSql = KeyedFetch.formatReferenceKeys(partnerColumn, planner.getSql());
    } else {
      return createScatter(table);
    }
    return planner
        .getBuilder()
        .concatenateRows(
            planner.createScatter(
                new Anchor(List.of(table)), writer -> keyed.renderQuery(writer, keysSql)));
  }

  /** Only then do all steps read one state, so that two of them can read the same table. */
  private boolean readsOnly() {
    return Routing.analyzeRouting(planner.getAnalysis()).access() == Access.READ;
  }

  /** Returns the table's buckets, narrowed to the keys of the partners that are already read. */
  BucketConstraint findBuckets(Source table) {
    var parts = new ArrayList<>(List.of(table.getConstraint()));
    for (Source.Lookup lookup : table.getLookups()) {
      FetchedColumn partner = findFetchedColumn(lookup.partner());
      SourceColumn.Key key = lookup.column().getKey();
      if (partner != null && key != null && holdsExactValues(partner)) {
        var array = new KeyValue.Parameter(partner.rows().firstParameterIndex() + partner.index());
        parts.add(new BucketConstraint.KeyArray(key.kind(), array));
      }
    }
    BucketConstraint buckets = BucketConstraint.createIntersection(parts);
    return buckets.equals(BucketConstraint.ALL) ? KeyRanges.findRange(table) : buckets;
  }

  /** The text of another type, such as a padded char(n), can equal a key without spelling it. */
  private static boolean holdsExactValues(FetchedColumn fetched) {
    ResultColumn column = fetched.rows().columns().get(fetched.index());
    return column.getElementType() == column.typeOid() || column.typeOid() == TypeOids.VARCHAR;
  }

  private void fetchTable(Source table, Anchor anchor) {
    if (!visitedTables.add(table)) {
      return;
    }
    if (table.getTable() == null) {
      throw SqlException.unsupported(
          "relation " + table.getQualifier() + " cannot be sent to other shards",
          "Read it in a subquery that names its columns.");
    }
    planner.getAnalysis().checkRowTypeUnused(table);
    table.getLookups().forEach(lookup -> fetchPartner(lookup.partner().getSource(), table, anchor));
    PlanBuilder builder = planner.getBuilder();
    Step step = table.isDistributed() ? createKeyedScatter(table) : createLocalStep(table);
    fetchedTables.put(table, builder.addIntermediate(Binding.Role.LOOKUP, step));
    if (table.ignoresDuplicates()) {
      builder.setDistinctCombiner();
    }
  }

  /** Returns a step that reads the rows of {@code table} that one shard has. */
  Step createLocalStep(Source table) {
    return planner
        .getBuilder()
        .createStep(
            formatFetch(table, 0),
            null,
            table.isDistributed() ? table.getConstraint() : BucketConstraint.HOME,
            Access.READ);
  }

  /** Returns the intermediate result of {@code table}, and adds its step if it has none. */
  Intermediate fetchRows(Source table) {
    fetchTable(table, Anchor.NONE);
    return requireNonNull(fetchedTables.get(table));
  }

  /** Reads a partner first if the step needs it as an intermediate result anyway. */
  private void fetchPartner(@Nullable Source partner, Source table, Anchor anchor) {
    if (partner == null
        || planner.usesExchange()
        || estimateSelectivity(partner).compareTo(estimateSelectivity(table)) < 0) {
      return;
    }
    Block subquery = partner.getSubquery();
    if (!anchor.coversSource(partner)) {
      fetchTable(partner, anchor);
    } else if (subquery != null
        && !subquery.hasTrait(Trait.CORRELATED)
        && estimateSelectivity(partner) == Selectivity.KEY_OR_LIMIT) {
      planner.materializeQuery(subquery);
    }
  }

  /** Returns the intermediate result that already holds {@code column}, or null. */
  private @Nullable FetchedColumn findFetchedColumn(SourceColumn column) {
    Source source = column.getSource();
    // The partner's rows in an exchange can have any size, and the proxy does not see them.
    if (source == null || planner.usesExchange()) {
      return null;
    }
    Block subquery = source.getSubquery();
    Intermediate rows =
        subquery == null ? fetchedTables.get(source) : planner.findMaterialized(subquery);
    List<SourceColumn> columns =
        subquery == null ? source.getReferencedColumns() : source.getColumns();
    return rows == null ? null : new FetchedColumn(rows, columns.indexOf(column));
  }

  private String formatFetch(Source table, int filterParameter) {
    String sql = planner.getSql();

    var where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    table.formatFilters(sql).forEach(where::add);
    for (Source.Lookup lookup : table.getLookups()) {
      FetchedColumn partner = findFetchedColumn(lookup.partner());
      if (partner != null) {
        where.add(lookup.column().getSql() + " IN (" + partner.formatQuery() + ")");
      } else if (KeyedFetch.isReferenceColumn(lookup.partner())
          && !requireNonNull(lookup.partner().getSource()).getFilters().isEmpty()
          && table.isDistributed()
          && !table.hasImpliedEquality()
          && readsOnly()) {
        where.add(
            lookup.column().getSql()
                + " IN ("
                + KeyedFetch.formatReferenceKeys(lookup.partner(), sql)
                + ")");
      }
    }
    if (filterParameter > 0) {
      where.add(table.formatBucketFilter(filterParameter));
    }
    return (table.ignoresDuplicates() ? "SELECT DISTINCT " : "SELECT ")
        + String.join(
            ", ", planner.usesExchange() ? listExchangedColumns(table) : listColumns(table))
        + " FROM "
        + table.getItem().span().getText(sql)
        + where;
  }
}
