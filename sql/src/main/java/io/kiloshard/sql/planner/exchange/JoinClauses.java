package io.kiloshard.sql.planner.exchange;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.FromItem.Join;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The FROM and WHERE of a block in which each reference names a known column of one source. */
public final class JoinClauses {
  /**
   * One operand of an AND in WHERE or ON, or one column of USING.
   *
   * @param expression null for an equality of {@code columns} that has no text
   * @param columns the block's columns that it uses, also in subqueries
   */
  public record Condition(@Nullable Expression expression, List<SourceColumn> columns) {
    public boolean isColumnEquality() {
      return expression == null
          || columns.size() == 2
              && expression instanceof Expression.Operation operation
              && operation.operator() == Operator.EQUAL
              && operation.operands().stream()
                  .allMatch(Expression.ColumnReference.class::isInstance);
    }
  }

  private final Block block;
  private final QueryBody.Select select;
  private final List<Join> joins = new ArrayList<>();

  private JoinClauses(Block block, QueryBody.Select select) {
    this.block = block;
    this.select = select;
    select.from().forEach(this::collectJoins);
  }

  /** Returns null unless {@link JoinSubquery} can move any of the block's sources. */
  public static @Nullable JoinClauses matchBlock(Block block) {
    QueryBody.Select select = block.getSelect();
    if (select == null
        || select.isTableCommand()
        || select.from().isEmpty()
        || Stream.of(Trait.CORRELATED, Trait.INDIVISIBLE, Trait.UNKNOWN_OUTPUTS)
            .anyMatch(block::hasTrait)
        || !block.getSources().stream().allMatch(JoinClauses::hasKnownColumns)
        || block.getReferences().values().stream().anyMatch(column -> column.getSource() == null)
        || block.getOutputTerms().stream()
            .anyMatch(
                term ->
                    term.expression() == null && requireNonNull(term.column()).getSource() == null)
        || hasNamedOuterReference(block, block)) {
      return null;
    }
    var clauses = new JoinClauses(block, select);
    return clauses.joins.stream().allMatch(clauses::hasPlainColumns) ? clauses : null;
  }

  public Block getBlock() {
    return block;
  }

  public boolean hasOuterJoin() {
    return joins.stream().anyMatch(join -> join.type() != FromItem.JoinType.INNER);
  }

  /** Returns the conditions of WHERE and of all joins, which must be inner ones. */
  public List<Condition> listConditions() {
    return Stream.concat(
            joins.stream().flatMap(join -> listJoinConditions(join).stream()),
            listWhereConditions().stream())
        .toList();
  }

  List<Condition> listWhereConditions() {
    return splitCondition(select.where());
  }

  List<Condition> listJoinConditions(Join join) {
    var conditions = new ArrayList<>(splitCondition(join.condition()));
    for (String name : join.usingColumns()) {
      conditions.add(
          new Condition(
              null,
              List.of(
                  findColumns(join.left(), name).getFirst(),
                  findColumns(join.right(), name).getFirst())));
    }
    return conditions;
  }

  List<Source> listSources(FromItem item) {
    return block.getSources().stream()
        .filter(source -> item.span().contains(source.getItem().span()))
        .toList();
  }

  /** Tests whether two columns of tables can replace each other in an expression. */
  public static boolean haveSameType(SourceColumn left, SourceColumn right) {
    Column first = left.findDefinition();
    Column second = right.findDefinition();
    return first != null
        && second != null
        && first.typeName().equals(second.typeName())
        && Objects.equals(first.collation(), second.collation());
  }

  private List<Condition> splitCondition(@Nullable Expression condition) {
    if (condition == null) {
      return List.of();
    }
    return Comparison.flattenOperands(condition, Operator.AND).stream()
        .map(
            operand ->
                new Condition(
                    operand,
                    block.getReferences().entrySet().stream()
                        .filter(reference -> operand.span().contains(reference.getKey()))
                        .map(Map.Entry::getValue)
                        .toList()))
        .toList();
  }

  private void collectJoins(FromItem item) {
    if (item instanceof Join join) {
      collectJoins(join.left());
      collectJoins(join.right());
      joins.add(join);
    }
  }

  /** Tests whether each column that the join merges is simply the one of its first table. */
  private boolean hasPlainColumns(Join join) {
    if (join.isNatural() || join.alias() != null) {
      return false;
    }
    for (String name : join.usingColumns()) {
      List<SourceColumn> left = findColumns(join.left(), name);
      List<SourceColumn> right = findColumns(join.right(), name);
      if (join.type().preservesRight()
          || left.isEmpty()
          || right.isEmpty()
          || !haveSameType(left.getFirst(), right.getFirst())) {
        return false;
      }
    }
    return true;
  }

  private List<SourceColumn> findColumns(FromItem item, String name) {
    return listSources(item).stream()
        .flatMap(source -> source.getColumns().stream())
        .filter(column -> column.getName().equals(name))
        .toList();
  }

  private static boolean hasKnownColumns(Source source) {
    Block subquery = source.getSubquery();
    return subquery == null
        ? source.getTable() != null
        : !subquery.hasTrait(Trait.CORRELATED)
            && !subquery.hasTrait(Trait.UNKNOWN_OUTPUTS)
            && !source.getItem().getVisibleName().isEmpty()
            && source.getColumns().stream().map(SourceColumn::getName).distinct().count()
                == source.getColumns().size();
  }

  /**
   * A subquery's output that is a column of {@code owner} would change its name with that column.
   */
  private static boolean hasNamedOuterReference(Block owner, Block block) {
    return listChildren(block).stream()
        .anyMatch(
            child ->
                hasNamedOuterReference(owner, child)
                    || block != owner
                        && child.getOutputTerms().stream()
                            .map(term -> term.expression())
                            .anyMatch(
                                output ->
                                    output != null
                                        && owner.getReferences().keySet().stream()
                                            .anyMatch(output.span()::contains)));
  }

  /** Returns the blocks directly inside {@code block}. */
  public static List<Block> listChildren(Block block) {
    return Stream.concat(
            block.getSources().stream().map(Source::getSubquery).filter(Objects::nonNull),
            block.getNestedBlocks().stream().map(Block.Nested::block))
        .toList();
  }
}
