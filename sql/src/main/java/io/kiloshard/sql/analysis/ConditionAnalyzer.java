package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a WHERE or ON condition makes irrelevant. Equality rejects NULL, so it also
 * restricts a table on the nullable side of an earlier outer join. Other conditions do not.
 */
final class ConditionAnalyzer {
  private final Block block;

  /** The sources whose rows reach the result only if they satisfy the condition. */
  private final List<Source> restricted;

  ConditionAnalyzer(Block block, List<Source> restricted) {
    this.block = block;
    this.restricted = restricted;
  }

  void applyCondition(Expression condition) {
    if (condition instanceof Operation operation) {
      List<Expression> operands = operation.operands();
      switch (operation.operator()) {
        case AND -> {
          operands.forEach(this::applyCondition);
          return;
        }
        case OR -> applyAlternatives(operands);
        case EQUAL -> forEachPair(operands.getFirst(), operands.getLast(), this::applyJoin);
        case IN_QUERY -> applyMembership(getFields(operands.getFirst()), operands.getLast().span());
        default -> {}
      }
    }
    deriveConstraints(condition).forEach((table, constraint) -> table.constraints.add(constraint));
    for (Source source : restricted) {
      if (!source.isNullable && block.dependsOnlyOn(condition, source)) {
        source.filters.add(condition);
      }
    }
  }

  /**
   * Finds the joins that all operands of an OR have, and what all of them require of one source.
   */
  private void applyAlternatives(List<Expression> operands) {
    List<List<Expression>> alternatives =
        operands.stream()
            .map(operand -> Comparison.flattenOperands(operand, Operator.AND))
            .toList();
    for (Expression condition : alternatives.getFirst()) {
      List<SourceColumn> columns = findEqualColumns(condition);
      if (!columns.isEmpty()
          && alternatives.stream()
              .allMatch(
                  others ->
                      others.stream()
                          .anyMatch(other -> findEqualColumns(other).containsAll(columns)))) {
        applyEquality(columns.getFirst(), columns.getLast());
      }
    }
    for (Source source : restricted) {
      List<List<Expression>> filters =
          alternatives.stream()
              .map(
                  conditions ->
                      conditions.stream()
                          .filter(part -> block.dependsOnlyOn(part, source))
                          .toList())
              .toList();
      if (!source.isNullable
          && !filters.equals(alternatives)
          && filters.stream().noneMatch(List::isEmpty)) {
        source.alternativeFilters.add(filters);
      }
    }
  }

  /** Returns the two columns that {@code condition} equates, or an empty list. */
  private List<SourceColumn> findEqualColumns(Expression condition) {
    if (!(condition instanceof Operation operation) || operation.operator() != Operator.EQUAL) {
      return List.of();
    }
    SourceColumn left = block.findColumn(operation.operands().getFirst());
    SourceColumn right = block.findColumn(operation.operands().getLast());
    return left == null || right == null || left == right ? List.of() : List.of(left, right);
  }

  void applyEquality(SourceColumn left, SourceColumn right) {
    restrictToPartner(left, right);
    restrictToPartner(right, left);
  }

  private void applyJoin(Expression left, Expression right) {
    SourceColumn leftColumn = block.findColumn(left);
    SourceColumn rightColumn = block.findColumn(right);
    if (leftColumn != null && rightColumn != null) {
      applyEquality(leftColumn, rightColumn);
    }
  }

  private void restrictToPartner(SourceColumn column, SourceColumn partner) {
    if (column.source != null && column.source != partner.source && isRestricted(column)) {
      column.source.lookups.add(new Source.Lookup(column, partner));
      addLeader(column.key, partner.key);
      restrictKey(column, kind -> ListedValues.findBuckets(partner, kind));
    }
  }

  private static void restrictKey(
      SourceColumn column, Function<KeyKind, BucketConstraint> bucketFinder) {
    if (column.key != null && column.key.isRestrictable()) {
      column.key.table().constraints.add(bucketFinder.apply(column.key.kind()));
    }
  }

  /** In {@code key IN (SELECT key …)}, each side matters only in the other side's buckets. */
  private void applyMembership(List<Expression> fields, Span subquerySpan) {
    Block subquery =
        block.nestedBlocks.stream()
            .filter(nested -> nested.span().equals(subquerySpan))
            .findFirst()
            .orElseThrow()
            .block();
    if (subquery.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
        || subquery.outputs.size() != fields.size()) {
      return;
    }
    for (int index = 0; index < fields.size(); index++) {
      SourceColumn outer = block.findColumn(fields.get(index));
      SourceColumn inner = subquery.outputs.get(index).term().column();
      SourceColumn.Key innerKey = inner == null ? null : inner.key;
      if (outer != null && isRestricted(outer)) {
        int outputIndex = index;
        restrictKey(outer, kind -> ListedValues.findOutputBuckets(subquery, outputIndex, kind));
      }
      if (outer == null
          || innerKey == null
          || !subquery.subtreeSources.contains(innerKey.table())) {
        continue;
      }
      if (isRestricted(outer)) {
        addLeader(outer.key, innerKey);
      }
      if (subquery.isPartitionedBy(innerKey.table())) {
        addLeader(innerKey, outer.key);
      }
    }
  }

  private static void addLeader(
      SourceColumn.@Nullable Key follower, SourceColumn.@Nullable Key leader) {
    if (follower != null
        && leader != null
        && follower.isRestrictable()
        && follower.kind() == leader.kind()) {
      follower.table().leaders.add(leader.table());
    }
  }

  /** Returns, for each table that {@code condition} restricts, the buckets where it can be true. */
  private Map<Source, BucketConstraint> deriveConstraints(Expression condition) {
    if (!(condition instanceof Operation operation)) {
      return Map.of();
    }
    List<Expression> operands = operation.operands();
    return switch (operation.operator()) {
      case AND -> intersectConstraints(operands.stream().map(this::deriveConstraints).toList());
      case OR -> unionConstraints(operands.stream().map(this::deriveConstraints).toList());
      case EQUAL -> deriveFromEquality(operands.getFirst(), operands.getLast());
      case IN_LIST -> deriveFromList(operands.getFirst(), operands.subList(1, operands.size()));
      case IN_ARRAY -> deriveFromArray(operands.getFirst(), operands.getLast());
      default -> Map.of();
    };
  }

  private Map<Source, BucketConstraint> deriveFromEquality(Expression left, Expression right) {
    var constraints = new HashMap<Source, BucketConstraint>();
    BiConsumer<Expression, Expression> addConstraint =
        (column, expression) -> {
          SourceColumn.Key key = findRestrictedKey(column);
          KeyValue value = key == null ? null : KeyValue.extractValue(expression, key.kind());
          if (key != null && value != null) {
            constraints.put(key.table(), new BucketConstraint.Key(key.kind(), value));
          }
        };
    forEachPair(left, right, addConstraint);
    forEachPair(left, right, (expression, column) -> addConstraint.accept(column, expression));
    return constraints;
  }

  private Map<Source, BucketConstraint> deriveFromList(Expression tested, List<Expression> list) {
    return unionConstraints(
        list.stream().map(element -> deriveFromEquality(tested, element)).toList());
  }

  private Map<Source, BucketConstraint> deriveFromArray(Expression tested, Expression array) {
    SourceColumn.Key key = findRestrictedKey(tested);
    if (key == null) {
      return Map.of();
    }
    List<Expression> elements = KeyValue.findArrayElements(array, key.kind());
    if (elements != null) {
      return deriveFromList(tested, elements);
    }
    KeyValue value = KeyValue.extractArray(array, key.kind());
    return value == null
        ? Map.of()
        : Map.of(key.table(), new BucketConstraint.KeyArray(key.kind(), value));
  }

  private SourceColumn.@Nullable Key findRestrictedKey(Expression expression) {
    SourceColumn column = block.findColumn(expression);
    SourceColumn.Key key = column != null && isRestricted(column) ? column.key : null;
    return key != null && key.isRestrictable() ? key : null;
  }

  private boolean isRestricted(SourceColumn column) {
    return column.source != null && restricted.contains(column.source);
  }

  private static Map<Source, BucketConstraint> intersectConstraints(
      List<Map<Source, BucketConstraint>> conjuncts) {
    var result = new HashMap<Source, BucketConstraint>();
    for (Map<Source, BucketConstraint> conjunct : conjuncts) {
      conjunct.forEach(result::putIfAbsent);
    }
    return result;
  }

  /** A disjunction restricts a table only if every alternative does. */
  private static Map<Source, BucketConstraint> unionConstraints(
      List<Map<Source, BucketConstraint>> alternatives) {
    var result = new HashMap<Source, BucketConstraint>();
    for (Source table :
        alternatives.isEmpty() ? Set.<Source>of() : alternatives.getFirst().keySet()) {
      result.put(
          table,
          BucketConstraint.createUnion(
              alternatives.stream()
                  .map(alternative -> alternative.getOrDefault(table, BucketConstraint.ALL))
                  .toList()));
    }
    return result;
  }

  /** Visits the compared fields of two rows, or two scalars. */
  private static void forEachPair(
      Expression left, Expression right, BiConsumer<Expression, Expression> visitor) {
    List<Expression> leftFields = getFields(left);
    List<Expression> rightFields = getFields(right);
    if (leftFields.size() == rightFields.size()) {
      for (int index = 0; index < leftFields.size(); index++) {
        visitor.accept(leftFields.get(index), rightFields.get(index));
      }
    }
  }

  /** A row with a star has fields at unknown positions, so it counts as one value. */
  private static List<Expression> getFields(Expression expression) {
    return expression instanceof Operation row
            && row.operator() == Operator.ROW
            && !row.containsMatch(
                node ->
                    node instanceof Expression.Star || node instanceof Expression.FieldSelection)
        ? row.operands()
        : List.of(expression);
  }
}
