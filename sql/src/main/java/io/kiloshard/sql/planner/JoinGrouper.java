package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.planner.exchange.JoinClauses;
import io.kiloshard.sql.planner.exchange.JoinClauses.Condition;
import io.kiloshard.sql.planner.exchange.JoinSubquery;
import io.kiloshard.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the joins of a block that is too large to broadcast. One stage has one partition key, so
 * this moves parts of the block into derived tables, one at a time: tables that are joined within
 * buckets, then the largest input with the small ones that filter it, then the inputs of one key.
 */
final class JoinGrouper {
  private final String sql;
  private final JoinDistributor distributor;
  private final InputSizes sizes;
  private final JoinClauses clauses;
  private final Block block;
  private final String alias;

  private JoinGrouper(QueryPlanner planner, JoinClauses clauses, String alias) {
    sql = planner.getSql();
    distributor = planner.getDistributor();
    sizes = distributor.getSizes();
    this.clauses = clauses;
    this.alias = alias;
    block = clauses.getBlock();
  }

  /** Returns the statement with one more derived table named {@code alias}, or null. */
  static @Nullable String groupSources(QueryPlanner planner, Block block, String alias) {
    JoinClauses clauses = JoinClauses.matchBlock(block);
    String sql =
        clauses == null || !planner.getDistributor().exceedsBroadcast(block)
            ? null
            : new JoinGrouper(planner, clauses, alias).groupOnce();
    for (Block child : JoinClauses.listChildren(block)) {
      sql = sql != null ? sql : groupSources(planner, child, alias);
    }
    return sql;
  }

  private @Nullable String groupOnce() {
    if (clauses.hasOuterJoin()) {
      return JoinSubquery.moveLeftJoin(sql, clauses, this::createMoveTest, alias);
    }
    List<Condition> conditions = clauses.listConditions();
    List<Condition> implied = listImpliedEqualities(conditions);
    for (Source table : block.getSources()) {
      List<Source> members = findColocatedTables(table, implied);
      List<Condition> inner =
          Stream.concat(conditions.stream(), implied.stream())
              .filter(createMoveTest(members))
              .toList();
      boolean joinsInPlace =
          members.size() > 1
              || inner.stream()
                  .flatMap(this::listSubqueries)
                  .anyMatch(
                      subquery ->
                          subquery.getSubtreeSources().stream().anyMatch(Source::isDistributed));
      if (joinsInPlace
          && (members.size() < block.getSources().size() || !inner.containsAll(conditions))) {
        return JoinSubquery.moveSources(sql, clauses, members, inner, alias);
      }
    }
    for (List<Source> members :
        List.of(findSmallPartners(conditions), distributor.listFirstJoin(block))) {
      if (members.size() > 1 && members.size() < block.getSources().size()) {
        return JoinSubquery.moveSources(
            sql,
            clauses,
            members,
            conditions.stream().filter(createMoveTest(members)).toList(),
            alias);
      }
    }
    return null;
  }

  /** Returns the equalities between keys that follow from those of both with a third column. */
  private static List<Condition> listImpliedEqualities(List<Condition> conditions) {
    List<List<SourceColumn>> pairs =
        conditions.stream()
            .filter(Condition::isColumnEquality)
            .map(Condition::columns)
            .filter(pair -> JoinClauses.haveSameType(pair.getFirst(), pair.getLast()))
            .flatMap(pair -> Stream.of(pair, pair.reversed()))
            .toList();
    var implied = new ArrayList<Condition>();
    for (int index = 0; index < pairs.size(); index++) {
      List<SourceColumn> first = pairs.get(index);
      for (List<SourceColumn> second : pairs.subList(index + 1, pairs.size())) {
        SourceColumn.Key left = first.getLast().getKey();
        SourceColumn.Key right = second.getLast().getKey();
        if (first.getFirst() == second.getFirst()
            && left != null
            && right != null
            && left.kind() == right.kind()
            && !left.table().isColocatedWith(right.table())) {
          implied.add(new Condition(null, List.of(first.getLast(), second.getLast())));
        }
      }
    }
    return implied;
  }

  private List<Source> findColocatedTables(Source table, List<Condition> implied) {
    if (!table.isDistributed()) {
      return List.of();
    }
    return findConnected(
        table,
        (member, other) ->
            other.isDistributed()
                && (other.isColocatedWith(member) && member.isColocatedWith(other)
                    || isJoined(implied, member, other)));
  }

  private List<Source> findSmallPartners(List<Condition> conditions) {
    Source largest =
        block.getSources().stream()
            .max(Comparator.comparingLong(this::estimateBytes))
            .orElseThrow();
    return findConnected(
        largest,
        (member, other) ->
            estimateBytes(other) <= sizes.getMaxBroadcastBytes()
                && isJoined(conditions, member, other));
  }

  private long estimateBytes(Source source) {
    return source.getSubquery() == null && !source.isDistributed() && !source.isHome()
        ? 0
        : sizes.estimateBytes(new JoinInput(source, source.getSubquery()));
  }

  /**
   * Returns, in the order of FROM, the sources that {@code isAdjacent} connects to {@code start}.
   */
  private List<Source> findConnected(Source start, BiPredicate<Source, Source> isAdjacent) {
    var members = new ArrayList<>(List.of(start));
    for (int index = 0; index < members.size(); index++) {
      for (Source other : block.getSources()) {
        if (!members.contains(other) && isAdjacent.test(members.get(index), other)) {
          members.add(other);
        }
      }
    }
    return block.getSources().stream().filter(members::contains).toList();
  }

  private static boolean isJoined(List<Condition> conditions, Source left, Source right) {
    return conditions.stream()
        .filter(Condition::isColumnEquality)
        .map(condition -> condition.columns().stream().map(SourceColumn::getSource).toList())
        .anyMatch(sources -> sources.contains(left) && sources.contains(right));
  }

  /** Accepts the deterministic conditions that need no rows but those in the members' buckets. */
  private Predicate<Condition> createMoveTest(List<Source> members) {
    return condition ->
        !condition.columns().isEmpty()
            && condition.columns().stream().allMatch(column -> members.contains(column.getSource()))
            && (condition.expression() == null
                || !condition.expression().containsMatch(Functions::isVolatile))
            && listSubqueries(condition).allMatch(subquery -> runsInPlace(subquery, members));
  }

  private static boolean runsInPlace(Block subquery, List<Source> members) {
    return !subquery.hasTrait(Block.Trait.NONDETERMINISTIC)
        && subquery.getSubtreeSources().stream()
            .filter(Source::isDistributed)
            .allMatch(source -> members.stream().anyMatch(source::isColocatedWith));
  }

  private Stream<Block> listSubqueries(Condition condition) {
    Expression expression = condition.expression();
    return block.getNestedBlocks().stream()
        .filter(nested -> expression != null && expression.span().contains(nested.span()))
        .map(Block.Nested::block);
  }
}
