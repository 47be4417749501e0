package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.FunctionCall;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Window;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One level of a statement, with its names resolved. A WITH entry has a separate block for each
 * reference, because each reference can be restricted to different buckets.
 */
public final class Block {
  /** A column of the result, after stars are expanded. */
  public record Output(String name, Term term) {}

  /**
   * An entry of GROUP BY.
   *
   * @param outputIndex the output that the entry refers to by name or ordinal, or -1
   */
  public record Grouping(Span span, Term term, int outputIndex) {}

  /** A block in an expression or a set operation. A parenthesized query can replace the span. */
  public record Nested(Span span, Block block) {}

  /** Properties that the binder finds. */
  public enum Trait {
    /** Refers to a column or a recursive WITH entry of an enclosing block. */
    CORRELATED,
    /** Has GROUP BY, HAVING or an aggregate. */
    AGGREGATED,
    /** Is the body of a WITH entry that refers to itself. */
    RECURSIVE,
    /** Has, at any depth, a construct whose result can differ between two evaluations. */
    NONDETERMINISTIC,
    /** Has a star that expands to unknown columns, so the outputs are incomplete. */
    UNKNOWN_OUTPUTS,
    /** Is used where duplicate rows make no difference, as in IN and UNION. */
    IGNORES_DUPLICATES,
    /** Itself calls a function that must run on the home shard, such as nextval. */
    WRITES_HOME,
    /** Is the operand of EXISTS. */
    TESTED_FOR_EXISTENCE,
    /** Uses its rows in a way that named columns cannot carry, such as a whole-row reference. */
    INDIVISIBLE
  }

  final Statement statement;
  final @Nullable Block parent;
  final Set<Trait> traits = EnumSet.noneOf(Trait.class);
  final List<Source> sources = new ArrayList<>();
  final List<Nested> nestedBlocks = new ArrayList<>();
  final List<Source> subtreeSources = new ArrayList<>();
  final List<Output> outputs = new ArrayList<>();
  final List<Grouping> groupings = new ArrayList<>();
  final List<Term> sortTerms = new ArrayList<>();
  final List<Term> distinctTerms = new ArrayList<>();
  final List<FunctionCall> aggregates = new ArrayList<>();
  final List<Window> windows = new ArrayList<>();
  final Map<Span, SourceColumn> references = new LinkedHashMap<>();
  final Map<TermSignature, Term> termsBySignature = new HashMap<>();
  @Nullable CommonTable commonTable;
  int outerReferenceCount;

  Block(Statement statement, @Nullable Block parent) {
    this.statement = statement;
    this.parent = parent;
  }

  public Statement getStatement() {
    return statement;
  }

  /** Returns null unless this block is a SELECT. */
  public QueryBody.@Nullable Select getSelect() {
    return statement instanceof Query query && query.body() instanceof QueryBody.Select select
        ? select
        : null;
  }

  /** Returns the condition of a SELECT, UPDATE or DELETE. */
  public @Nullable Expression getWhere() {
    QueryBody.Select select = getSelect();
    return select != null
        ? select.where()
        : statement instanceof Modification modification ? modification.where() : null;
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  /** Returns the WITH entry whose body this block is. */
  public @Nullable CommonTable getCommonTable() {
    return commonTable;
  }

  /** Tests for a WITH entry whose references must all see the result of one evaluation. */
  public boolean isEvaluatedOnce() {
    return commonTable != null && hasTrait(Trait.NONDETERMINISTIC);
  }

  /** Returns the leaves of FROM. The first source of a write is its target. */
  public List<Source> getSources() {
    return sources;
  }

  /** Returns the table that this block writes, or null for a query or an unknown table. */
  public @Nullable Table findWrittenTable() {
    return getStatement() instanceof Query ? null : sources.getFirst().getTable();
  }

  /** Returns the sources of this block and of every block inside it. */
  public List<Source> getSubtreeSources() {
    return subtreeSources;
  }

  public List<Nested> getNestedBlocks() {
    return nestedBlocks;
  }

  /** Returns the select list, or the RETURNING list of a write. */
  public List<SelectItem> getItems() {
    return switch (statement) {
      case Query query ->
          query.body() instanceof QueryBody.Select select ? select.items() : List.of();
      case Insert insert -> insert.returning();
      case Modification modification -> modification.returning();
    };
  }

  public List<Output> getOutputs() {
    return outputs;
  }

  public List<String> getOutputNames() {
    return outputs.stream().map(Output::name).toList();
  }

  public List<Term> getOutputTerms() {
    return outputs.stream().map(Output::term).toList();
  }

  /** Compares by identity, because grouping sets can give two equal outputs different values. */
  @SuppressWarnings("ReferenceEquality")
  public int findOutputIndex(Term term) {
    return IntStream.range(0, outputs.size())
        .filter(index -> outputs.get(index).term() == term)
        .findFirst()
        .orElse(-1);
  }

  /** Tests whether GROUP BY has the table's primary key, which makes all its columns selectable. */
  public boolean groupsByPrimaryKey(@Nullable Source table) {
    QueryBody.Select select = getSelect();
    List<SourceColumn> primaryKey = table == null ? List.of() : table.getPrimaryKey();
    return select != null
        && (!select.hasGroupingSets() || groupsInAllSets(select, table))
        && !primaryKey.isEmpty()
        && primaryKey.stream()
            .allMatch(
                column ->
                    groupings.stream().anyMatch(grouping -> grouping.term().column() == column));
  }

  /** Tests that ROLLUP, CUBE and GROUPING SETS have only columns of other sources. */
  private boolean groupsInAllSets(QueryBody.Select select, @Nullable Source table) {
    return groupings.stream()
        .filter(
            grouping ->
                select.groupBy().stream().noneMatch(entry -> entry.span().equals(grouping.span())))
        .map(grouping -> grouping.term().column())
        .allMatch(column -> column != null && column.source != null && column.source != table);
  }

  /**
   * Tests whether only the primary key of {@code table} in GROUP BY makes one of its columns
   * selectable, whose type has no equality.
   */
  public boolean selectsUngroupableColumn(Source table) {
    if (!groupsByPrimaryKey(table)) {
      return false;
    }
    QueryBody.Select select = Objects.requireNonNull(getSelect());
    var input = new Span(select.from().getFirst().span().start(), select.whereEnd());
    List<SourceColumn> groupable = table.getGroupableColumns();
    return Stream.concat(
            outputs.stream().map(output -> output.term().column()),
            references.entrySet().stream()
                .filter(reference -> !input.contains(reference.getKey()))
                .filter(
                    reference ->
                        aggregates.stream()
                            .noneMatch(call -> call.span().contains(reference.getKey())))
                .map(Map.Entry::getValue))
        .anyMatch(
            column -> column != null && column.source == table && !groupable.contains(column));
  }

  /**
   * Tests whether a grouping set can make the output at {@code index} NULL, even if it is a
   * constant.
   */
  public boolean isInGroupingSet(int index) {
    QueryBody.Select select = getSelect();
    return select != null
        && select.hasGroupingSets()
        && groupings.stream().anyMatch(grouping -> grouping.outputIndex() == index);
  }

  public List<Grouping> getGroupings() {
    return groupings;
  }

  /** Returns one term for each entry of ORDER BY. */
  public List<Term> getSortTerms() {
    return sortTerms;
  }

  /** Returns the terms of DISTINCT ON, or all outputs for a plain DISTINCT. */
  public List<Term> getDistinctTerms() {
    return distinctTerms;
  }

  public List<FunctionCall> getAggregates() {
    return aggregates;
  }

  /** Tests for FOR UPDATE or FOR SHARE. */
  public boolean locksRows() {
    return statement instanceof Query query && query.locking() != null;
  }

  public boolean hasWindows() {
    return !windows.isEmpty();
  }

  /** Returns every reference to a column of this block, those from subqueries included. */
  public Map<Span, SourceColumn> getReferences() {
    return references;
  }

  public Term createTerm(Expression expression) {
    return new Term(expression, findColumn(expression));
  }

  /** Returns the column, of this or an enclosing block, if {@code expression} is a reference. */
  public @Nullable SourceColumn findColumn(Expression expression) {
    SourceColumn column = references.get(expression.span());
    return column != null || parent == null ? column : parent.findColumn(expression);
  }

  /** Tests whether {@code expression} is a deterministic function of one row of {@code source}. */
  boolean dependsOnlyOn(Expression expression, Source source) {
    return !expression.containsMatch(
        node -> {
          if (node instanceof Expression.ColumnReference) {
            SourceColumn column = findColumn(node);
            return column == null || column.source != source;
          }
          return node instanceof Expression.Subquery
              || node instanceof Expression.Star
              || Functions.isVolatile(node);
        });
  }

  /** Tests whether each group and each window partition lies in one bucket of {@code table}. */
  public boolean groupsWithinBuckets(Source table) {
    return groupsByKey(term -> term.isKeyOf(table));
  }

  /** Tests whether GROUP BY and each PARTITION BY have a term that passes {@code isKey}. */
  public boolean groupsByKey(Predicate<Term> isKey) {
    QueryBody.Select select = getSelect();
    if (select == null || select.hasGroupingSets()) {
      return false;
    }
    if (hasTrait(Trait.AGGREGATED)
        && groupings.stream().noneMatch(grouping -> isKey.test(grouping.term()))) {
      return false;
    }
    return listWindowPartitions().stream().allMatch(terms -> terms.stream().anyMatch(isKey));
  }

  /** Returns the terms of PARTITION BY for each window call. */
  public List<List<Term>> listWindowPartitions() {
    Map<String, Window> named = Objects.requireNonNull(getSelect()).windows();
    return windows.stream()
        .map(
            window ->
                window.baseName() == null ? window : named.getOrDefault(window.baseName(), window))
        .map(base -> base.partitionBy().stream().map(this::createTerm).toList())
        .toList();
  }

  /** Tests whether no clause of this SELECT combines rows from two buckets of {@code table}. */
  public boolean isPartitionedBy(Source table) {
    return statement instanceof Query query
        && !query.hasRowLimit()
        && !isEvaluatedOnce()
        && groupsWithinBuckets(table)
        && (distinctTerms.isEmpty()
            || distinctTerms.stream().anyMatch(term -> term.isKeyOf(table)));
  }

  Source addSource(FromItem item) {
    var source = new Source(this, item);
    sources.add(source);
    for (Block block = this; block != null; block = block.parent) {
      block.subtreeSources.add(source);
    }
    return source;
  }

  /** Marks this block and every enclosing block. */
  void markNondeterministic() {
    for (Block block = this; block != null; block = block.parent) {
      block.traits.add(Trait.NONDETERMINISTIC);
    }
  }

  /** Marks the blocks from this one up to, but not including, {@code owner}. */
  void markCorrelated(Block owner) {
    for (Block block = this; block != null && block != owner; block = block.parent) {
      block.traits.add(Trait.CORRELATED);
      block.outerReferenceCount++;
    }
  }
}
