package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.Set;

/**
 * Finds the buckets of a column whose values the statement lists, in VALUES or an array parameter.
 */
final class ListedValues {
  /** An array of any other type could hold rows, which unnest expands to several columns. */
  private static final Set<String> SCALAR_TYPES =
      Set.of(
          "bool",
          "bytea",
          "date",
          "float4",
          "float8",
          "int2",
          "int4",
          "int8",
          "json",
          "jsonb",
          "numeric",
          "text",
          "timestamp",
          "timestamptz",
          "uuid",
          "varchar");

  private ListedValues() {}

  /** Returns the buckets of the values of {@code column}, taken as keys of {@code kind}. */
  static BucketConstraint findBuckets(SourceColumn column, KeyKind kind) {
    Source source = column.source;
    if (source == null) {
      return BucketConstraint.ALL;
    }
    int index = source.columns.indexOf(column);
    if (source.subquery != null) {
      return findOutputBuckets(source.subquery, index, kind);
    }
    return source.item instanceof FromItem.FunctionTable function
        ? findArrayBuckets(function, index, kind)
        : BucketConstraint.ALL;
  }

  /** As {@link #findBuckets}, for the output of {@code query} at {@code index}. */
  static BucketConstraint findOutputBuckets(Block query, int index, KeyKind kind) {
    if (query.hasTrait(Block.Trait.UNKNOWN_OUTPUTS) || index >= query.outputs.size()) {
      return BucketConstraint.ALL;
    }
    if (((Query) query.statement).body() instanceof QueryBody.Values values) {
      return BucketConstraint.createUnion(
          values.rows().stream()
              .map(
                  row ->
                      index < row.cells().size()
                          ? findKey(row.cells().get(index), kind)
                          : BucketConstraint.ALL)
              .toList());
    }
    Term term = query.outputs.get(index).term();
    Expression expression = term.expression();
    SourceColumn origin =
        expression == null
            ? term.column()
            : query.findColumn(KeyValue.stripCasts(expression, kind, false));
    if (origin != null) {
      return findBuckets(origin, kind);
    }
    return expression == null ? BucketConstraint.ALL : findKey(expression, kind);
  }

  /** Returns the bucket of a literal or parameter, and all buckets for another expression. */
  static BucketConstraint findKey(Expression expression, KeyKind kind) {
    KeyValue value = KeyValue.extractValue(expression, kind);
    return value == null ? BucketConstraint.ALL : new BucketConstraint.Key(kind, value);
  }

  private static BucketConstraint findArrayBuckets(
      FromItem.FunctionTable function, int index, KeyKind kind) {
    if (function.calls().size() == 1
        && function.calls().getFirst() instanceof Expression.FunctionCall call
        && call.getName().equals("unnest")
        && index < call.arguments().size()
        && call.arguments().stream().limit(index).allMatch(ListedValues::isScalarArray)) {
      KeyValue array = KeyValue.extractArray(call.arguments().get(index), kind);
      return array == null ? BucketConstraint.ALL : new BucketConstraint.KeyArray(kind, array);
    }
    return BucketConstraint.ALL;
  }

  /** The planner gives each parameter of a user-defined type a cast. */
  private static boolean isScalarArray(Expression argument) {
    return argument instanceof Expression.Parameter
        || argument instanceof Expression.Cast cast && SCALAR_TYPES.contains(cast.typeName());
  }
}
