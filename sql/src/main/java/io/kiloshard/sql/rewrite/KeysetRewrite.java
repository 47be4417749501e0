package io.kiloshard.sql.rewrite;

import static java.util.stream.Collectors.joining;

import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the keyset condition that ORMs send, {@code a < $1 OR (a = $2 AND b < $3)}, to {@code
 * (a, b) < ($1, $3)}. PostgreSQL can start an index scan at the second form, but filters the first
 * from the start of the index.
 *
 * @param equalParameters the zero-based indexes of parameters whose values must be equal for the
 *     rewritten statement to be equivalent
 */
public record KeysetRewrite(String sql, Map<Integer, Integer> equalParameters) {
  /** The most columns of an index. */
  private static final int MAX_KEY_COUNT = 32;

  /** Returns null unless the WHERE clause of the outermost SELECT has such a condition. */
  public static @Nullable KeysetRewrite rewriteStatement(String sql, Statement statement) {
    if (!(statement instanceof Query query)
        || !(query.body() instanceof QueryBody.Select select)
        || select.where() == null) {
      return null;
    }
    for (Expression conjunct : Comparison.flattenOperands(select.where(), Operator.AND)) {
      var equalParameters = new TreeMap<Integer, Integer>();
      List<Comparison> keys = matchKeys(sql, expandDisjuncts(conjunct), equalParameters);
      String condition = keys.size() < 2 ? null : formatCondition(sql, keys, conjunct);
      if (condition != null) {
        var splicer = new Splicer(sql);
        splicer.replaceSpan(conjunct.span(), condition);
        return new KeysetRewrite(splicer.renderSpan(statement.span()), equalParameters);
      }
    }
    return null;
  }

  /** With mixed directions, only the leading keys form a bound, and the condition remains. */
  private static @Nullable String formatCondition(
      String sql, List<Comparison> keys, Expression original) {
    int direction = keys.getFirst().direction();
    List<Comparison> prefix = keys.stream().takeWhile(key -> key.direction() == direction).toList();
    boolean isExact = prefix.size() == keys.size();
    String bound =
        formatRow(sql, prefix, key -> key.columns().getFirst())
            + (direction < 0 ? " <" : " >")
            + (isExact && !keys.getLast().isInclusive() ? " " : "= ")
            + formatRow(sql, prefix, key -> key.values().getFirst());
    if (isExact) {
      return bound;
    }
    return sql.contains(bound) ? null : bound + " AND (" + original.span().getText(sql) + ")";
  }

  private static String formatRow(
      String sql, List<Comparison> keys, Function<Comparison, Expression> side) {
    return keys.stream()
        .map(key -> side.apply(key).span().getText(sql))
        .collect(joining(", ", "(", ")"));
  }

  /** Returns the condition as an OR of ANDs of single-column comparisons, or an empty list. */
  private static List<List<Comparison>> expandDisjuncts(Expression condition) {
    var disjuncts = new ArrayList<List<Comparison>>();
    for (Expression disjunct : Comparison.flattenOperands(condition, Operator.OR)) {
      var comparisons = new ArrayList<Comparison>();
      List<List<Comparison>> nested = null;
      for (Expression factor : Comparison.flattenOperands(disjunct, Operator.AND)) {
        Comparison comparison = Comparison.matchExpression(factor);
        if (comparison != null && comparison.columns().size() == 1) {
          comparisons.add(comparison);
        } else if (nested == null
            && factor instanceof Expression.Operation operation
            && operation.operator() == Operator.OR) {
          nested = expandDisjuncts(factor);
        } else {
          return List.of();
        }
      }
      if (nested == null) {
        disjuncts.add(comparisons);
      } else {
        nested.forEach(
            rest -> disjuncts.add(Stream.concat(comparisons.stream(), rest.stream()).toList()));
      }
      if (nested != null && nested.isEmpty() || disjuncts.size() > MAX_KEY_COUNT) {
        return List.of();
      }
    }
    disjuncts.sort(Comparator.comparingInt(List::size));
    return disjuncts;
  }

  /**
   * Each disjunct must equate all earlier keys and bound one more. Returns those bounds, or none.
   */
  private static List<Comparison> matchKeys(
      String sql, List<List<Comparison>> disjuncts, Map<Integer, Integer> equalParameters) {
    var keys = new ArrayList<Comparison>();
    for (List<Comparison> disjunct : disjuncts) {
      var remaining = new ArrayList<>(disjunct);
      for (Comparison key : keys) {
        List<String> column = key.columns().getFirst().names();
        Comparison equality =
            remaining.stream()
                .filter(
                    candidate ->
                        candidate.direction() == 0
                            && candidate.columns().getFirst().names().equals(column))
                .findFirst()
                .orElse(null);
        if (key.isInclusive()
            || equality == null
            || !requireEqual(
                sql, equality.values().getFirst(), key.values().getFirst(), equalParameters)) {
          return List.of();
        }
        remaining.remove(equality);
      }
      if (remaining.size() != 1 || remaining.getFirst().direction() == 0) {
        return List.of();
      }
      keys.add(remaining.getFirst());
    }
    return keys;
  }

  /**
   * Tests whether two values differ in no more than a parameter's number, and records that pair.
   */
  private static boolean requireEqual(
      String sql, Expression value, Expression expected, Map<Integer, Integer> equalParameters) {
    var splicer = new Splicer(sql);
    if (Comparison.findConstant(value) instanceof Expression.Parameter parameter
        && Comparison.findConstant(expected) instanceof Expression.Parameter expectedParameter) {
      int expectedIndex = expectedParameter.number() - 1;
      if (equalParameters.computeIfAbsent(parameter.number() - 1, _ -> expectedIndex)
          != expectedIndex) {
        return false;
      }
      splicer.replaceSpan(parameter.span(), expectedParameter.span().getText(sql));
    }
    return splicer.renderSpan(value.span()).equals(expected.span().getText(sql));
  }
}
