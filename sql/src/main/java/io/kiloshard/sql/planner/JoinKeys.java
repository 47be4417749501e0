package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The equalities between the inputs of one block, along which they can share a partitioning. */
final class JoinKeys {
  /** A column of an input's intermediate result. */
  record JoinKey(JoinInput input, int columnIndex) {}

  /** A row of {@code follower} matters only together with a row whose {@code leader} is equal. */
  record Link(JoinKey follower, JoinKey leader) {}

  private final List<JoinInput> inputs;
  private final List<Link> links = new ArrayList<>();

  JoinKeys(Block block, List<JoinInput> inputs) {
    this.inputs = inputs;
    for (JoinInput input : inputs) {
      if (input.source() != null) {
        input
            .source()
            .getLookups()
            .forEach(lookup -> addLink(findKey(lookup.column()), findKey(lookup.partner())));
      }
    }
    Expression where = block.getWhere();
    if (where != null) {
      Comparison.flattenOperands(where, Operator.AND)
          .forEach(condition -> addMembership(block, condition));
    }
  }

  List<Link> getLinks() {
    return links;
  }

  /** Returns the columns of {@code input} that other inputs follow. */
  List<JoinKey> listLeaders(JoinInput input) {
    return links.stream()
        .map(Link::leader)
        .filter(key -> key.input().equals(input))
        .distinct()
        .toList();
  }

  /**
   * Returns {@code driver} and its transitive followers that pass {@code canFollow}, one for each
   * input.
   */
  List<JoinKey> findFollowers(JoinKey driver, Predicate<List<JoinKey>> canFollow) {
    Map<JoinInput, JoinKey> keys = new LinkedHashMap<>(Map.of(driver.input(), driver));
    int previousCount;
    do {
      previousCount = keys.size();
      for (Link link : links) {
        JoinInput input = link.follower().input();
        if (keys.containsValue(link.leader()) && !keys.containsKey(input)) {
          keys.put(input, link.follower());
          if (!canFollow.test(List.copyOf(keys.values()))) {
            keys.remove(input);
          }
        }
      }
    } while (keys.size() > previousCount);
    return List.copyOf(keys.values());
  }

  /**
   * Returns the two sides of an equality, if FROM is one FULL JOIN of two inputs. A row of either
   * has all its matches in its own partition, so it is unmatched there only if it is everywhere.
   */
  List<JoinKey> findFullJoinKeys(Block block) {
    QueryBody.Select select = requireNonNull(block.getSelect());
    List<Source> sources = block.getSources();
    if (sources.size() != 2
        || !(select.from().getFirst() instanceof FromItem.Join join)
        || join.type() != FromItem.JoinType.FULL) {
      return List.of();
    }
    var pairs = new ArrayList<List<SourceColumn>>();
    for (String name : join.usingColumns()) {
      pairs.add(
          sources.stream()
              .flatMap(source -> source.getColumns().stream())
              .filter(column -> column.getName().equals(name))
              .toList());
    }
    Expression on = join.condition();
    for (Expression condition :
        on == null ? List.<Expression>of() : Comparison.flattenOperands(on, Operator.AND)) {
      if (condition instanceof Expression.Operation equality
          && equality.operator() == Operator.EQUAL) {
        pairs.add(equality.operands().stream().map(block::findColumn).toList());
      }
    }
    for (List<SourceColumn> pair : pairs) {
      JoinKey left = pair.size() == 2 ? findKey(pair.getFirst()) : null;
      JoinKey right = pair.size() == 2 ? findKey(pair.getLast()) : null;
      if (left != null && right != null && !left.input().equals(right.input())) {
        return List.of(left, right);
      }
    }
    return List.of();
  }

  /** {@code value IN (query)} is a semi-join. NOT IN is none, since any NULL changes its result. */
  private void addMembership(Block block, Expression condition) {
    if (!(condition instanceof Expression.Operation in) || in.operator() != Operator.IN_QUERY) {
      return;
    }
    Expression tested = in.operands().getFirst();
    List<Expression> fields =
        tested instanceof Expression.Operation row && row.operator() == Operator.ROW
            ? row.operands()
            : List.of(tested);
    for (Block.Nested nested : block.getNestedBlocks()) {
      var subquery = new JoinInput(null, nested.block());
      if (nested.span().equals(in.operands().getLast().span())
          && inputs.contains(subquery)
          && subquery.isDivisible()
          && nested.block().getOutputs().size() == fields.size()
          && fields.stream().allMatch(Expression.ColumnReference.class::isInstance)) {
        for (int index = 0; index < fields.size(); index++) {
          JoinKey outer = findKey(block.findColumn(fields.get(index)));
          addLink(new JoinKey(subquery, index), outer);
          addLink(outer, new JoinKey(subquery, index));
        }
      }
    }
  }

  private void addLink(@Nullable JoinKey follower, @Nullable JoinKey leader) {
    if (follower != null && leader != null) {
      links.add(new Link(follower, leader));
    }
  }

  private @Nullable JoinKey findKey(@Nullable SourceColumn column) {
    if (column == null || column.getSource() == null) {
      return null;
    }
    for (JoinInput input : inputs) {
      if (input.source() == column.getSource() && input.isDivisible()) {
        int index = input.findColumnIndex(column);
        return index < 0 ? null : new JoinKey(input, index);
      }
    }
    return null;
  }
}
