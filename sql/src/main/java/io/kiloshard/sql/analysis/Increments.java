package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.EscrowColumn;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.RowTarget.Guard;
import io.kiloshard.core.shard.RowTarget.Term;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.ColumnReference;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Modification;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an UPDATE that only adds to escrow columns of the row with a given primary key, under
 * conditions that are only bounds on escrow columns.
 */
public record Increments(Analysis analysis, Table table, int[] parameterTypes) {
  private static final RowTarget.Operand ZERO = RowTarget.Operand.ofConstant("0");

  /** Returns {@code target} with the statement's increments or escrow candidates, if it has any. */
  public RowTarget extendTarget(RowTarget target) {
    RowTarget extended = addIncrements(target);
    List<String> undeclared =
        Stream.concat(extended.increments().stream(), extended.guards().stream().map(Guard::term))
            .map(Term::column)
            .distinct()
            .filter(
                name ->
                    table.escrowColumns().stream().noneMatch(column -> column.name().equals(name)))
            .toList();
    if (undeclared.isEmpty()) {
      return extended;
    }
    return EscrowColumn.isSupportedIn(table) && undeclared.stream().noneMatch(this::isInKey)
        ? target.withEscrowCandidates(undeclared)
        : target;
  }

  private boolean isInKey(String columnName) {
    return columnName.equals(table.shardKey())
        || table.indexes().stream()
            .anyMatch(index -> index.unique() && index.getColumnNames().contains(columnName))
        || table.foreignKeys().stream().anyMatch(key -> key.columns().contains(columnName));
  }

  /** Treats every plain integer column as an escrow column. */
  private RowTarget addIncrements(RowTarget target) {
    Index key = table.findPrimaryKey().orElse(null);
    if (key == null
        || !key.name().equals(target.indexName())
        || !(analysis.root().getStatement() instanceof Modification update)
        || update.where() == null
        || !update.with().isEmpty()
        || !update.returning().isEmpty()) {
      return target;
    }
    var increments = new ArrayList<Term>();
    for (Assignment assignment : update.assignments()) {
      Term term = assignment.isRow() ? null : matchTerm(assignment.value());
      if (term == null || !assignment.columns().equals(List.of(term.column()))) {
        return target;
      }
      increments.add(term);
    }
    var guards = new ArrayList<Guard>();
    int equalityCount = 0;
    for (Expression conjunct :
        Comparison.flattenOperands(update.where(), Expression.Operator.AND)) {
      Comparison comparison = Comparison.matchExpression(conjunct);
      if (comparison != null
          && comparison.direction() == 0
          && comparison.values().stream().allMatch(this::hasOnlyTotalCasts)) {
        equalityCount += comparison.columns().size();
      } else if (!addGuards(conjunct, guards)) {
        return target;
      }
    }
    // The target has one equality for each key column, so any more is another condition.
    return equalityCount == key.keys().size() && !increments.isEmpty()
        ? new RowTarget(target.table(), target.indexName(), target.keyValues(), increments, guards)
        : target;
  }

  private boolean addGuards(Expression condition, List<Guard> guards) {
    List<Bound> bounds = Bound.matchCondition(analysis.sql(), condition);
    for (Bound bound : bounds) {
      Term term = matchTerm(bound.subject());
      RowTarget.Operand limit = matchAmount(bound.limit());
      if (term == null || limit == null) {
        return false;
      }
      guards.add(new Guard(term, bound.isLower(), bound.isInclusive(), limit));
    }
    return !bounds.isEmpty();
  }

  /** Matches {@code column}, {@code column + x}, {@code column - x} and {@code x + column}. */
  private @Nullable Term matchTerm(Expression expression) {
    if (!(expression instanceof Operation operation)) {
      return createTerm(expression, false, ZERO);
    }
    if (operation.operands().size() != 2) {
      return null;
    }
    Expression left = operation.operands().getFirst();
    Expression right = operation.operands().getLast();
    return switch (Bound.readOperator(analysis.sql(), operation, 0)) {
      case "-" -> createTerm(left, true, matchAmount(right));
      case "+" ->
          left instanceof ColumnReference
              ? createTerm(left, false, matchAmount(right))
              : createTerm(right, false, matchAmount(left));
      default -> null;
    };
  }

  private @Nullable Term createTerm(
      Expression expression, boolean subtracts, RowTarget.@Nullable Operand amount) {
    SourceColumn reference =
        expression instanceof ColumnReference ? analysis.root().findColumn(expression) : null;
    Column column = reference == null ? null : reference.findDefinition();
    return column != null && amount != null && EscrowColumn.isSupportedFor(column)
        ? new Term(column.name(), subtracts, amount)
        : null;
  }

  private RowTarget.@Nullable Operand matchAmount(Expression expression) {
    return hasOnlyTotalCasts(expression)
        ? RowTargets.extractOperand(expression, TypeOids.INT8)
        : null;
  }

  /** No shard evaluates the statement, so a cast that can fail for an integer would not. */
  private boolean hasOnlyTotalCasts(Expression expression) {
    if (!(expression instanceof Expression.Cast cast)) {
      return true;
    }
    int operandType =
        cast.operand() instanceof Expression.Parameter parameter
            ? parameterTypes[parameter.number() - 1]
            : TypeOids.UNSPECIFIED;
    return switch (cast.typeName()) {
      case "int2" -> operandType == TypeOids.INT2;
      case "int4" -> operandType == TypeOids.INT2 || operandType == TypeOids.INT4;
      default -> hasOnlyTotalCasts(cast.operand());
    };
  }
}
