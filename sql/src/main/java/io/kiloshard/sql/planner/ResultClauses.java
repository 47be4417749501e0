package io.kiloshard.sql.planner;

import static java.util.stream.Collectors.joining;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SortItem;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;

/**
 * Formats the DISTINCT, ORDER BY and LIMIT clauses of a block over a rewritten select list.
 *
 * @param extraTermFormatter formats a term that is not an output. Outputs are named by ordinal
 */
record ResultClauses(Block block, StepWriter writer, Function<Term, String> extraTermFormatter) {
  /** Returns the clauses for a select list that has {@code hidden} after the block's outputs. */
  static ResultClauses ofOrdinals(Block block, StepWriter writer, List<Term> hidden) {
    return new ResultClauses(
        block,
        writer,
        term -> Integer.toString(block.getOutputs().size() + hidden.indexOf(term) + 1));
  }

  String formatDistinct() {
    QueryBody.Select select = block.getSelect();
    if (select == null || !select.isDistinct()) {
      return "";
    }
    return select.distinctOn().isEmpty()
        ? "DISTINCT "
        : block.getDistinctTerms().stream()
            .map(this::formatTerm)
            .collect(joining(", ", "DISTINCT ON (", ") "));
  }

  String formatOrderBy() {
    var clause = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
    List<SortItem> items = getQuery().orderBy();
    for (int index = 0; index < items.size(); index++) {
      clause.add(
          formatTerm(block.getSortTerms().get(index))
              + writer.renderSpan(block, items.get(index).options()));
    }
    return clause.toString();
  }

  String formatRowRange() {
    Query query = getQuery();
    return (query.offset() == null ? "" : " OFFSET " + formatCount(query.offset()))
        + (query.limit() == null ? "" : formatLimit(formatCount(query.limit())));
  }

  /** Limits one shard to offset + limit rows, since the page can hold no later row of it. */
  String formatShardLimit() {
    Query query = getQuery();
    if (query.limit() == null
        || !isRepeatable(query.limit())
        || (query.offset() != null && !isRepeatable(query.offset()))) {
      return "";
    }
    String limit = formatCount(query.limit());
    return formatLimit(
        query.offset() == null
            ? limit
            : "(least(%s::int8::numeric + greatest(%s::int8, 0), %d))"
                .formatted(limit, formatCount(query.offset()), Long.MAX_VALUE));
  }

  private static boolean isRepeatable(Expression count) {
    return !count.containsMatch(
        node -> node instanceof Expression.Subquery || Functions.isVolatile(node));
  }

  private String formatLimit(String count) {
    return getQuery().withTies() ? " FETCH FIRST " + count + " ROWS WITH TIES" : " LIMIT " + count;
  }

  /** The count of FETCH FIRST ROW has no text. */
  private String formatCount(Expression count) {
    String text = writer.renderSpan(block, count.span());
    return '(' + (text.isEmpty() ? "1" : text) + ')';
  }

  private String formatTerm(Term term) {
    int index = block.findOutputIndex(term);
    return index < 0 ? extraTermFormatter.apply(term) : Integer.toString(index + 1);
  }

  private Query getQuery() {
    return (Query) block.getStatement();
  }
}
