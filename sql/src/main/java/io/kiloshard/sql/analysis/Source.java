package io.kiloshard.sql.analysis;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.catalog.View;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One use of a table, subquery or function in FROM. Each fact recorded here permits ignoring some
 * of its rows without changing the statement's result.
 */
public final class Source {
  /** Only the rows whose {@code column} equals some value of {@code partner} matter. */
  public record Lookup(SourceColumn column, SourceColumn partner) {}

  /** Equal values of these types cannot be told apart, unlike the numerics 1.0 and 1.00. */
  private static final Set<Integer> EXACT_EQUALITY_TYPES =
      Set.of(
          TypeOids.BOOL,
          TypeOids.INT2,
          TypeOids.INT4,
          TypeOids.INT8,
          TypeOids.TEXT,
          TypeOids.VARCHAR,
          TypeOids.UUID,
          TypeOids.DATE,
          TypeOids.TIMESTAMPTZ);

  final Block block;
  final FromItem item;
  final List<SourceColumn> columns = new ArrayList<>();
  final List<Span> rowReferences = new ArrayList<>();
  final List<Span> possibleRowReferences = new ArrayList<>();
  final List<Expression> filters = new ArrayList<>();

  /** For each OR over several sources, the conditions of each operand on this source alone. */
  final List<List<List<Expression>>> alternativeFilters = new ArrayList<>();

  final List<BucketConstraint> constraints = new ArrayList<>();
  final List<Lookup> lookups = new ArrayList<>();
  final Set<String> impliedFilters = new LinkedHashSet<>();
  final Set<String> pushedFilters = new LinkedHashSet<>();

  /** A row of this table matters only together with a row of each leader from the same bucket. */
  final Set<Source> leaders = new LinkedHashSet<>();

  @Nullable Table table;
  @Nullable View view;
  @Nullable Block subquery;
  boolean isHome;
  boolean isNullable;
  boolean isInAliasedJoin;
  boolean isLocked;
  boolean isReadAsWhole;
  boolean isWriteResult;

  Source(Block block, FromItem item) {
    this.block = block;
    this.item = item;
  }

  public Block getBlock() {
    return block;
  }

  public @Nullable View getView() {
    return view;
  }

  public FromItem getItem() {
    return item;
  }

  public @Nullable Table getTable() {
    return table;
  }

  /** Returns the block of a derived table or of a WITH entry. */
  public @Nullable Block getSubquery() {
    return subquery;
  }

  /** Returns the name that qualifies a table's columns, as SQL. */
  public String getQualifier() {
    return SqlText.quoteIdentifier(((FromItem.TableReference) item).getVisibleName());
  }

  /** Returns the predicate that keeps this table's rows in the buckets of a bitmap parameter. */
  public String formatBucketFilter(int parameterNumber) {
    return requireNonNull(table)
        .formatBucketFilter(getQualifier(), getShardKey().name, parameterNumber);
  }

  public SourceColumn getShardKey() {
    return columns.get(requireNonNull(table).columns().indexOf(table.getShardKeyColumn()));
  }

  /** Tests for a user table without TABLESAMPLE and column aliases. */
  public boolean isPlainTable() {
    return table != null
        && item instanceof FromItem.TableReference reference
        && !reference.isSampled()
        && (reference.alias() == null || reference.alias().columnNames().isEmpty());
  }

  public boolean isDistributed() {
    return table != null && table.isDistributed();
  }

  /** Tests for an unsharded table or a system relation. */
  public boolean isHome() {
    return isHome;
  }

  /** Returns the name of a relation that is not in the catalog, and otherwise an empty string. */
  public String getSystemRelationName() {
    return isHome && table == null && view == null
        ? ((FromItem.TableReference) item).names().getLast()
        : "";
  }

  /** Tests whether a star or a whole-row reference reads all columns of this table or view. */
  public boolean isReadAsWhole() {
    return isReadAsWhole
        && (block.hasTrait(Block.Trait.INDIVISIBLE)
            || !block.hasTrait(Block.Trait.TESTED_FOR_EXISTENCE));
  }

  /** Returns the expressions whose value is this source's whole row. */
  public List<Span> getRowReferences() {
    return rowReferences;
  }

  /** Returns the uses of its name that mean its whole row unless they are an unknown column. */
  public List<Span> getPossibleRowReferences() {
    return possibleRowReferences;
  }

  /** Records that {@link #getPossibleRowReferences} are no columns. */
  public void confirmRowReferences() {
    rowReferences.addAll(possibleRowReferences);
    possibleRowReferences.clear();
  }

  /** Tests for the table that an INSERT, UPDATE or DELETE writes. */
  public boolean isWriteTarget() {
    return !(block.statement instanceof Query) && block.sources.getFirst() == this;
  }

  /** Tests for the target of an INSERT without ON CONFLICT, whose existing rows are not read. */
  public boolean isPlainInsertTarget() {
    return block.statement instanceof Insert insert && insert.onConflict() == null;
  }

  /** Tests for a reference to a write inside WITH. */
  public boolean isWriteResult() {
    return isWriteResult;
  }

  /** Tests whether an outer join can replace this source's columns by NULL. */
  public boolean isNullable() {
    return isNullable;
  }

  /** Tests whether the alias of a join hides this source's name from WHERE. */
  public boolean isInAliasedJoin() {
    return isInAliasedJoin;
  }

  /** Tests whether a locking clause of its block applies to this source. */
  public boolean isLocked() {
    return isLocked;
  }

  /** Returns the leading columns whose names are known. */
  public List<SourceColumn> getColumns() {
    return columns;
  }

  public List<SourceColumn> getReferencedColumns() {
    return columns.stream().filter(column -> column.isReferenced).toList();
  }

  /** Tests whether nothing but {@link #getFilters} uses {@code column}. */
  public boolean isOnlyFiltered(SourceColumn column) {
    return !column.isUsedImplicitly
        && block.references.entrySet().stream()
            .filter(reference -> reference.getValue() == column)
            .allMatch(
                reference ->
                    filters.stream().anyMatch(filter -> filter.span().contains(reference.getKey())))
        && lookups.stream().noneMatch(lookup -> lookup.column() == column)
        && column.key == null;
  }

  /** Returns the filters that use a column that passes {@link #isOnlyFiltered}. */
  public List<Expression> listFiltersOfUnusedColumns() {
    return filters.stream()
        .filter(
            filter ->
                filter.containsMatch(
                    node -> {
                      SourceColumn column = block.findColumn(node);
                      return column != null && isOnlyFiltered(column);
                    }))
        .toList();
  }

  /** Returns the table's referenced columns, without the common types that have no equality. */
  public List<SourceColumn> getGroupableColumns() {
    List<Column> declared = requireNonNull(table).columns();
    return getReferencedColumns().stream()
        .filter(column -> isGroupable(declared.get(columns.indexOf(column))))
        .toList();
  }

  /** Returns false for the common types that have no equality. */
  public static boolean isGroupable(Column column) {
    return !column.typeName().matches("(json|xml|point)(\\[])?");
  }

  /** Tests whether one row can stand for all rows of this table with equal referenced columns. */
  public boolean ignoresDuplicates() {
    List<Column> declared = requireNonNull(table).columns();
    return block.hasTrait(Block.Trait.TESTED_FOR_EXISTENCE)
        && !block.hasTrait(Block.Trait.AGGREGATED)
        && !block.hasTrait(Block.Trait.NONDETERMINISTIC)
        && getReferencedColumns().stream()
            .map(column -> declared.get(columns.indexOf(column)))
            .allMatch(Source::hasExactEquality);
  }

  static boolean hasExactEquality(Column column) {
    return EXACT_EQUALITY_TYPES.contains(column.typeOid()) && column.collation() == null;
  }

  /** Returns the primary key's columns, or an empty list. */
  public List<SourceColumn> getPrimaryKey() {
    if (table == null) {
      return List.of();
    }
    List<String> tableColumns = table.columns().stream().map(Column::name).toList();
    return table.findPrimaryKey().stream()
        .flatMap(index -> index.getColumnNames().stream())
        .map(name -> columns.get(tableColumns.indexOf(name)))
        .toList();
  }

  /** Returns deterministic conditions on this source alone that every relevant row satisfies. */
  public List<Expression> getFilters() {
    return filters;
  }

  /** Returns as SQL the conditions of {@link #getFilters}, and those that joins imply. */
  public List<String> formatFilters(String sql) {
    return Stream.of(
            filters.stream().map(filter -> '(' + filter.span().getText(sql) + ')'),
            alternativeFilters.stream().map(alternatives -> formatAlternatives(sql, alternatives)),
            impliedFilters.stream(),
            pushedFilters.stream())
        .flatMap(conditions -> conditions)
        .toList();
  }

  private static String formatAlternatives(String sql, List<List<Expression>> alternatives) {
    return alternatives.stream()
        .map(
            conditions ->
                conditions.stream()
                    .map(condition -> condition.span().getText(sql))
                    .collect(Collectors.joining(") AND (", "(", ")")))
        .collect(Collectors.joining(" OR ", "(", ")"));
  }

  /** Tests whether a join to a filtered table implies that a column equals a constant. */
  public boolean hasImpliedEquality() {
    return !impliedFilters.isEmpty() || !pushedFilters.isEmpty();
  }

  /** Returns the implied conditions that come from an enclosing block, as SQL. */
  public Set<String> getPushedFilters() {
    return pushedFilters;
  }

  public List<Lookup> getLookups() {
    return lookups;
  }

  /** Tests whether this table is {@code leader}, or is joined to it within buckets. */
  public boolean isColocatedWith(Source leader) {
    return findTransitiveLeaders().contains(leader);
  }

  /** Returns the buckets that hold this table's relevant rows. */
  public BucketConstraint getConstraint() {
    return BucketConstraint.createIntersection(
        findTransitiveLeaders().stream().flatMap(leader -> leader.constraints.stream()).toList());
  }

  private Set<Source> findTransitiveLeaders() {
    var reached = new LinkedHashSet<>(List.of(this));
    var pending = new ArrayDeque<>(reached);
    while (!pending.isEmpty()) {
      pending.remove().leaders.stream().filter(reached::add).forEach(pending::add);
    }
    return reached;
  }
}
