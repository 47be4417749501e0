package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the LIMIT of an unsorted UNION ALL in each operand. The operands then run one after the
 * other, as in PostgreSQL, instead of together on each shard.
 */
public final class UnionLimits {
  private UnionLimits() {}

  /** Adds the edits for {@code root} and the blocks inside it. */
  public static void addLimits(Splicer splicer, String sql, Block root) {
    var limitsByOperand = new HashMap<Span, String>();
    collectLimits(sql, root, limitsByOperand);
    limitsByOperand.forEach(
        (operand, limit) -> {
          splicer.insertText(operand.start(), "(");
          splicer.insertText(operand.end(), " LIMIT " + limit + ")");
        });
  }

  /**
   * Returns SQL for the number of rows up to the end of a page. The arguments are parenthesized.
   */
  public static String formatPageEnd(String limit, @Nullable String offset) {
    return offset == null
        ? limit
        : "(least(%s::int8::numeric + greatest(%s::int8, 0), %d))"
            .formatted(limit, offset, Long.MAX_VALUE);
  }

  private static void collectLimits(String sql, Block block, Map<Span, String> limitsByOperand) {
    if (block.getStatement() instanceof Query query
        && query.limit() != null
        && query.orderBy().isEmpty()
        && Stream.of(query.limit(), query.offset())
            .allMatch(count -> count == null || Comparison.findConstant(count) != null)) {
      String limit =
          formatPageEnd(
              formatCount(sql, query.limit()),
              query.offset() == null ? null : formatCount(sql, query.offset()));
      listOperands(block).forEach(operand -> limitsByOperand.put(operand.span(), limit));
    }
    Stream.concat(
            block.getNestedBlocks().stream().map(Block.Nested::block),
            block.getSources().stream().map(Source::getSubquery).filter(Objects::nonNull))
        .forEach(inner -> collectLimits(sql, inner, limitsByOperand));
  }

  /**
   * Returns the operands that shards would run together, if each gives one row of {@code block} for
   * each of its own.
   */
  private static List<Block.Nested> listOperands(Block block) {
    QueryBody.Select select = block.getSelect();
    if (select != null) {
      Block input =
          block.getSources().size() == 1 ? block.getSources().getFirst().getSubquery() : null;
      return input != null
              && input.getCommonTable() == null
              && input.getSortTerms().isEmpty()
              && !((Query) input.getStatement()).hasRowLimit()
              && select.where() == null
              && !select.isDistinct()
              && !block.hasTrait(Block.Trait.AGGREGATED)
              && !block.hasWindows()
              && block.getOutputTerms().stream()
                  .noneMatch(term -> term.containsMatch(Functions::returnsSet))
          ? listOperands(input)
          : List.of();
    }
    if (!(((Query) block.getStatement()).body() instanceof QueryBody.SetOperation operation)
        || !operation.isUnionAll()
        || block.hasTrait(Block.Trait.CORRELATED)
        || block.hasTrait(Block.Trait.RECURSIVE)) {
      return List.of();
    }
    List<Block.Nested> operands =
        block.getNestedBlocks().stream()
            .filter(nested -> operation.span().contains(nested.span()))
            .toList();
    return operands.stream()
            .map(Block.Nested::block)
            .allMatch(
                operand ->
                    !((Query) operand.getStatement()).hasRowLimit()
                        && !operand.locksRows()
                        && operand.getSubtreeSources().stream().anyMatch(Source::isDistributed))
        ? operands
        : List.of();
  }

  /** The count of FETCH FIRST ROW has no text. */
  private static String formatCount(String sql, Expression count) {
    String text = count.span().getText(sql);
    return '(' + (text.isEmpty() ? "1" : text) + ')';
  }
}
