package io.kiloshard.sql.planner.exchange;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.planner.exchange.JoinClauses.Condition;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a statement so that some sources of a block are joined in a derived table, which the
 * planner can then run as a stage of its own.
 */
public final class JoinSubquery {
  private final String sql;
  private final Block block;
  private final QueryBody.Select select;
  private final List<Source> members;
  private final String alias;

  /** The members' columns that the rest of the block uses. */
  private final List<SourceColumn> exported = new ArrayList<>();

  private JoinSubquery(String sql, Block block, List<Source> members, String alias) {
    this.sql = sql;
    this.block = block;
    this.members = members;
    this.alias = alias;
    select = requireNonNull(block.getSelect());
  }

  /**
   * Moves {@code members} and {@code inner} out of a block that has only inner joins.
   *
   * @return null if the block needs a member's primary key
   */
  public static @Nullable String moveSources(
      String sql, JoinClauses clauses, List<Source> members, List<Condition> inner, String alias) {
    var subquery = new JoinSubquery(sql, clauses.getBlock(), members, alias);
    String others =
        clauses.getBlock().getSources().stream()
            .filter(source -> !members.contains(source))
            .map(source -> ", " + source.getItem().span().getText(sql))
            .collect(joining());
    List<Condition> outer =
        clauses.listConditions().stream().filter(condition -> !inner.contains(condition)).toList();
    return subquery.renderStatement(
        members.stream().map(source -> source.getItem().span().getText(sql)).collect(joining(", ")),
        inner,
        others + subquery.renderOuter(" WHERE ", outer));
  }

  /**
   * Moves the left side of the block's last join, with the conditions of WHERE that pass {@code
   * canMove} for its sources.
   *
   * @return null unless that side is a join whose rows are never replaced by NULL
   */
  public static @Nullable String moveLeftJoin(
      String sql,
      JoinClauses clauses,
      Function<List<Source>, Predicate<Condition>> canMove,
      String alias) {
    List<FromItem> from = requireNonNull(clauses.getBlock().getSelect()).from();
    if (from.size() != 1
        || !(from.getFirst() instanceof FromItem.Join last)
        || !(last.left() instanceof FromItem.Join left)
        || last.right() instanceof FromItem.Join
        || last.type().preservesRight()) {
      return null;
    }
    var subquery = new JoinSubquery(sql, clauses.getBlock(), clauses.listSources(left), alias);
    List<Condition> where = clauses.listWhereConditions();
    List<Condition> inner = where.stream().filter(canMove.apply(subquery.members)).toList();
    List<Condition> on = clauses.listJoinConditions(last);
    return subquery.renderStatement(
        left.span().getText(sql),
        inner,
        (last.type().preservesLeft() ? " LEFT JOIN " : " JOIN ")
            + last.right().span().getText(sql)
            + (on.isEmpty() ? " ON true" : subquery.renderOuter(" ON ", on))
            + subquery.renderOuter(
                " WHERE ",
                where.stream().filter(condition -> !inner.contains(condition)).toList()));
  }

  private @Nullable String renderStatement(
      String innerFrom, List<Condition> inner, String outerTail) {
    if (members.stream().anyMatch(block::selectsUngroupableColumn)) {
      return null;
    }
    var splicer = new Splicer(sql);
    var input = new Span(select.from().getFirst().span().start(), select.whereEnd());
    Span items =
        select.items().isEmpty()
            ? input
            : new Span(
                select.items().getFirst().span().start(), select.items().getLast().span().end());
    if (!select.items().isEmpty()) {
      splicer.replaceSpan(
          items, block.getOutputs().stream().map(this::renderOutput).collect(joining(", ")));
    }
    block
        .getReferences()
        .forEach(
            (span, column) -> {
              if (!input.contains(span) && !items.contains(span)) {
                splicer.replaceSpan(span, exportColumn(column));
              }
            });
    addDependentGroupings(splicer);
    var columns = new StringJoiner(", ").setEmptyValue("1 AS kiloshard_1");
    for (int index = 0; index < exported.size(); index++) {
      columns.add(exported.get(index).getSql() + " AS kiloshard_" + (index + 1));
    }
    splicer.replaceSpan(
        input,
        "(SELECT %s FROM %s%s) %s%s"
            .formatted(
                columns,
                innerFrom,
                renderConditions(" WHERE ", inner, SourceColumn::getSql),
                alias,
                outerTail));
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** A derived table has no primary key, so the columns that depend on one must be grouped too. */
  private void addDependentGroupings(Splicer splicer) {
    for (Source member : members) {
      if (block.groupsByPrimaryKey(member)) {
        int groupByEnd = requireNonNull(select.groupBySpan()).end();
        member.getGroupableColumns().stream()
            .filter(exported::contains)
            .forEach(column -> splicer.insertText(groupByEnd, ", " + exportColumn(column)));
      }
    }
  }

  private String renderOutput(Block.Output output) {
    Term term = output.term();
    return (term.expression() == null
            ? exportColumn(requireNonNull(term.column()))
            : renderSpan(term.expression().span(), this::exportColumn))
        + " AS "
        + quoteIdentifier(output.name());
  }

  private String renderOuter(String keyword, List<Condition> conditions) {
    return renderConditions(keyword, conditions, this::exportColumn);
  }

  private String renderConditions(
      String keyword, List<Condition> conditions, Function<SourceColumn, String> columnFormatter) {
    var text = new StringJoiner(") AND (", keyword + "(", ")").setEmptyValue("");
    for (Condition condition : conditions) {
      text.add(
          condition.expression() == null
              ? condition.columns().stream().map(columnFormatter).collect(joining(" = "))
              : renderSpan(condition.expression().span(), columnFormatter));
    }
    return text.toString();
  }

  /** Each reference is qualified, since the rewrite changes which names are in scope. */
  private String renderSpan(Span span, Function<SourceColumn, String> columnFormatter) {
    var splicer = new Splicer(sql);
    block
        .getReferences()
        .forEach(
            (reference, column) -> {
              if (span.contains(reference)) {
                splicer.replaceSpan(reference, columnFormatter.apply(column));
              }
            });
    return splicer.renderSpan(span);
  }

  private String exportColumn(SourceColumn column) {
    if (!members.contains(column.getSource())) {
      return column.getSql();
    }
    if (!exported.contains(column)) {
      exported.add(column);
    }
    return alias + ".kiloshard_" + (exported.indexOf(column) + 1);
  }
}
