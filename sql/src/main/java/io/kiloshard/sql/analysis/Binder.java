package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.analysis.Analysis.Feature;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.LockingClause;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.SortItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Window;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of a statement, block by block, by PostgreSQL's scoping rules. A name that it
 * cannot resolve restricts nothing, and the shard reports it if it is wrong.
 */
final class Binder {
  /** WITH entries are bound once for each reference, which can multiply the blocks. */
  private static final int MAX_RELATION_COUNT = 5_000;

  /** PostgreSQL's limit on the entries of a select list. */
  private static final int MAX_COLUMN_COUNT = 1_664;

  final String sql;
  final Catalog catalog;
  final List<String> searchPath;
  final Set<Feature> features = EnumSet.noneOf(Feature.class);
  final List<Block> writes = new ArrayList<>();
  final List<Block> lockingBlocks = new ArrayList<>();
  final List<Analysis.Conversion> conversions = new ArrayList<>();

  /** See {@link SystemColumns#bindRowJoins}. */
  final Set<Span> rowJoinOperands = new HashSet<>();

  final RoutineCalls routineCalls;
  final ExpressionBinder expressions = new ExpressionBinder(this);
  private final FromBinder fromItems = new FromBinder(this);
  private int relationCount;
  private int depth;

  Binder(String sql, int[] declaredTypes, Catalog catalog, List<String> searchPath) {
    this.sql = sql;
    this.catalog = catalog;
    this.searchPath = searchPath;
    routineCalls = new RoutineCalls(sql, declaredTypes);
  }

  void bindBlock(Block block, @Nullable Scope outer) {
    countRelation();
    increaseDepth();
    List<CommonTable> with = block.statement.with();
    var scope = new Scope(outer, block, Namespace.EMPTY, with);
    for (int index = 0; index < with.size(); index++) {
      CommonTable entry = with.get(index);
      if (!(entry.body() instanceof Query)) {
        bindNested(entry.bodySpan(), entry.body(), scope.createCommonTableScope(index));
      }
    }
    switch (block.statement) {
      case Query query -> bindQuery(query, scope);
      case Modification modification -> bindModification(modification, scope);
      case Insert insert -> bindInsert(insert, scope);
    }
    decreaseDepth();
  }

  /**
   * The parser bounds the depth of the text, but each reference to a WITH entry adds the entry's.
   */
  void increaseDepth() {
    depth++;
    Parser.checkDepth(depth);
  }

  void decreaseDepth() {
    depth--;
  }

  void bindNested(Span span, Statement statement, Scope scope) {
    var nested = new Block(statement, scope.block());
    scope.block().nestedBlocks.add(new Block.Nested(span, nested));
    bindBlock(nested, scope);
  }

  void countRelation() {
    relationCount++;
    checkCount(relationCount, MAX_RELATION_COUNT, "subqueries and table references");
  }

  static void checkCount(int count, int maximum, String subject) {
    if (count > maximum) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "statement has more than " + maximum + " " + subject);
    }
  }

  private void bindQuery(Query query, Scope outerScope) {
    Block block = outerScope.block();
    Scope scope = outerScope;
    switch (query.body()) {
      case QueryBody.Select select -> scope = bindSelect(select, outerScope);
      case QueryBody.SetOperation operation -> bindSetOperation(operation, outerScope);
      case QueryBody.Values values -> {
        checkCount(values.rows().getFirst().cells().size(), MAX_COLUMN_COUNT, "columns in VALUES");
        values.rows().forEach(row -> expressions.bindExpressions(row.cells(), outerScope));
        for (int number = 1; number <= values.rows().getFirst().cells().size(); number++) {
          block.outputs.add(new Block.Output("column" + number, new Term(null, null)));
        }
      }
    }
    for (SortItem item : query.orderBy()) {
      block.sortTerms.add(bindSortTerm(item.expression(), scope));
    }
    expressions.bindExpression(query.limit(), outerScope);
    expressions.bindExpression(query.offset(), outerScope);
    if (query.hasRowLimit() || query.locking() != null) {
      block.markNondeterministic();
    }
    if (query.locking() != null) {
      lockingBlocks.add(block);
      String clauses = query.locking().getText(sql);
      block.sources.forEach(
          source ->
              source.isLocked =
                  LockingClause.findClause(clauses, source.item.getVisibleName()) != null);
      if (query.hasRowLimit()) {
        // The rows to be locked are identified by the primary keys of all joined tables.
        block.sources.forEach(
            source -> source.getPrimaryKey().forEach(SourceColumn::markUsedImplicitly));
      }
    }
  }

  private void bindSetOperation(QueryBody.SetOperation operation, Scope scope) {
    Block block = scope.block();
    int firstIndex = block.nestedBlocks.size();
    operation.operands().forEach(operand -> bindNested(operand.span(), operand, scope));
    if (operation.isDistinct()) {
      block.nestedBlocks.forEach(operand -> operand.block().traits.add(Trait.IGNORES_DUPLICATES));
    }
    Block first = block.nestedBlocks.get(firstIndex).block();
    for (Block.Output output : first.outputs) {
      // Output names can repeat, so a query over the operation names its columns by position.
      var column = new SourceColumn(null, output.name(), "c" + (block.outputs.size() + 1));
      block.outputs.add(new Block.Output(output.name(), new Term(null, column)));
    }
    if (first.hasTrait(Trait.UNKNOWN_OUTPUTS)) {
      block.traits.add(Trait.UNKNOWN_OUTPUTS);
    }
  }

  private Scope bindSelect(QueryBody.Select select, Scope outerScope) {
    Block block = outerScope.block();
    Scope scope = fromItems.bindItems(select.from(), outerScope);
    bindWhere(select.where(), scope);
    for (SelectItem item : select.items()) {
      expressions.bindSelectItem(item, scope);
      checkCount(block.outputs.size(), MAX_COLUMN_COUNT, "columns in one SELECT");
    }
    select.groupBy().forEach(element -> bindGrouping(element, scope));
    expressions.bindExpression(select.having(), scope);
    for (Window window : select.windows().values()) {
      expressions.bindExpressions(window.getExpressions(), scope);
    }
    if (select.groupBySpan() != null || select.having() != null) {
      block.traits.add(Trait.AGGREGATED);
    }
    for (Expression expression : select.distinctOn()) {
      block.distinctTerms.add(bindSortTerm(expression, scope));
      block.markNondeterministic();
    }
    if (select.isDistinct() && select.distinctOn().isEmpty()) {
      block.distinctTerms.addAll(block.getOutputTerms());
    }
    return scope;
  }

  private void bindWhere(@Nullable Expression where, Scope scope) {
    if (where != null) {
      expressions.bindExpression(where, scope);
      new ConditionAnalyzer(scope.block(), scope.namespace().sources()).applyCondition(where);
    }
  }

  /** In GROUP BY, an input column takes precedence over an output of the same name. */
  private void bindGrouping(Expression element, Scope scope) {
    if (element instanceof Expression.Operation operation && isGroupingList(operation)) {
      operation.operands().forEach(operand -> bindGrouping(operand, scope));
      return;
    }
    Block block = scope.block();
    String name = findBareName(element);
    boolean isInput =
        name != null && Namespace.findColumn(scope.namespace().columns(), name) != null;
    int outputIndex = isInput ? -1 : findOutputIndex(element, block);
    Term term =
        outputIndex < 0 ? bindInputTerm(element, scope) : block.outputs.get(outputIndex).term();
    if (outputIndex >= 0) {
      // A relation with unknown columns may have an input column of this name.

      boolean isSameColumn = term.column() != null && term.column().name.equals(name);
      if (name != null && scope.namespace().isOpaque() && !isSameColumn) {
        block.traits.add(Trait.INDIVISIBLE);
        term = new Term(element, null);
      }
    }
    block.groupings.add(new Block.Grouping(element.span(), term, outputIndex));
  }

  private boolean isGroupingList(Expression.Operation operation) {
    return operation.operator() == Expression.Operator.GROUPING_SET
        || (operation.operator() == Expression.Operator.ROW
            && sql.charAt(operation.span().start()) == '(');
  }

  /** Returns the index of the output that a name or an ordinal refers to, or -1. */
  private static int findOutputIndex(Expression expression, Block block) {
    String name = findBareName(expression);
    String ordinal =
        expression instanceof Expression.Literal literal
                && literal.kind() == Expression.LiteralKind.NUMBER
            ? formatDecimal(literal.value())
            : null;
    if (!block.hasTrait(Trait.UNKNOWN_OUTPUTS)) {
      for (int index = 0; index < block.outputs.size(); index++) {
        Block.Output output = block.outputs.get(index);
        if (output.name().equals(name) || Integer.toString(index + 1).equals(ordinal)) {
          return index;
        }
      }
    }
    return -1;
  }

  private Term bindInputTerm(Expression expression, Scope scope) {
    expressions.bindExpression(expression, scope);
    return scope.block().createTerm(expression);
  }

  /** Returns an earlier term that equals the expression, since PostgreSQL evaluates both as one. */
  private Term bindSortTerm(Expression expression, Scope scope) {
    Block block = scope.block();
    int outputIndex = findOutputIndex(expression, block);
    if (outputIndex >= 0) {
      return block.outputs.get(outputIndex).term();
    }
    if (block.termsBySignature.isEmpty()) {
      block.outputs.forEach(earlier -> internTerm(block, earlier.term()));
    }
    return internTerm(block, bindInputTerm(expression, scope));
  }

  private Term internTerm(Block block, Term term) {
    return block.termsBySignature.computeIfAbsent(TermSignature.of(sql, block, term), _ -> term);
  }

  private void bindModification(Modification modification, Scope outerScope) {
    writes.add(outerScope.block());
    Namespace target = fromItems.bindTable(modification.table(), outerScope.block());
    Scope scope = fromItems.bindItems(modification.from(), outerScope.withNamespace(target));
    if (modification.where() != null) {
      SystemColumns.bindRowJoins(modification.where(), scope.block(), rowJoinOperands);
    }
    bindWhere(modification.where(), scope);
    bindAssignments(modification.assignments(), scope);
    modification.returning().forEach(item -> expressions.bindSelectItem(item, scope));
  }

  private void bindInsert(Insert insert, Scope outerScope) {
    writes.add(outerScope.block());
    Scope scope = outerScope.withNamespace(fromItems.bindTable(insert.table(), outerScope.block()));
    if (insert.source() != null) {
      bindNested(insert.sourceSpan(), insert.source(), outerScope);
    }
    if (insert.onConflict() != null) {
      // The proposed row lies in the bucket of the row with which it conflicts.
      var excluded = new Namespace.Relation(null, "excluded", scope.namespace().columns(), false);
      Scope conflictScope =
          scope.withNamespace(scope.namespace().appendNamespace(Namespace.of(excluded, List.of())));
      bindAssignments(insert.onConflict().assignments(), conflictScope);
      expressions.bindExpression(insert.onConflict().where(), conflictScope);
    }
    insert.returning().forEach(item -> expressions.bindSelectItem(item, scope));
  }

  private void bindAssignments(List<Assignment> assignments, Scope scope) {
    for (Assignment assignment : assignments) {
      expressions.bindExpressions(assignment.subscripts(), scope);
      expressions.bindExpression(assignment.value(), scope);
    }
  }

  private static @Nullable String findBareName(Expression expression) {
    return expression instanceof Expression.ColumnReference column && column.names().size() == 1
        ? column.names().getFirst()
        : null;
  }

  /**
   * PostgreSQL 16 added integers such as {@code 0x1F}, {@code 0o17}, {@code 0b11} and {@code 1_0}.
   */
  private static @Nullable String formatDecimal(String number) {
    String digits = number.replace("_", "").toLowerCase(Locale.ROOT);
    int radix =
        digits.startsWith("0x")
            ? 16
            : digits.startsWith("0o") ? 8 : digits.startsWith("0b") ? 2 : 10;
    try {
      return Integer.toString(Integer.parseInt(radix == 10 ? digits : digits.substring(2), radix));
    } catch (NumberFormatException notAnInteger) {
      return null;
    }
  }
}
