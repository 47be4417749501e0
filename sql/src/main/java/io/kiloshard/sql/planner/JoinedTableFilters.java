package io.kiloshard.sql.planner;

import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the bucket filter to tables that are joined to the anchor within buckets. It changes no
 * result, but keeps the client's conditions from failing on the outdated rows of a moving bucket.
 *
 * @param tables such tables of one block
 */
record JoinedTableFilters(Splicer splicer, List<Source> tables, int filterParameter) {
  /** Extends the ON clauses of {@code block}, and returns the predicates for its WHERE clause. */
  List<String> addFilters(Block block) {
    var items = new ArrayList<FromItem>();
    QueryBody.Select select = block.getSelect();
    if (select != null) {
      items.addAll(select.from());
    } else if (block.getStatement() instanceof Modification write) {
      items.add(write.table());
      items.addAll(write.from());
    }
    return items.stream()
        .flatMap(item -> extendJoins(item).stream())
        .map(this::formatFilter)
        .toList();
  }

  /** Returns the tables of {@code item} that an enclosing clause can and must filter. */
  private List<Source> extendJoins(FromItem item) {
    if (!(item instanceof FromItem.Join join)) {
      return tables.stream().filter(table -> table.getItem().span().equals(item.span())).toList();
    }
    List<Source> left = extendJoins(join.left());
    List<Source> right = extendJoins(join.right());
    Expression condition = join.condition();
    var remaining = new ArrayList<Source>();
    var restricted = new ArrayList<Source>();
    (condition == null || join.type().preservesLeft() ? remaining : restricted).addAll(left);
    (condition == null || join.type().preservesRight() ? remaining : restricted).addAll(right);
    if (condition != null && !restricted.isEmpty()) {
      splicer.insertText(condition.span().start(), "(");
      splicer.insertText(
          condition.span().end(),
          ") AND " + String.join(" AND ", restricted.stream().map(this::formatFilter).toList()));
    }
    return join.alias() == null ? remaining : List.of();
  }

  private String formatFilter(Source table) {
    String filter = table.formatBucketFilter(filterParameter);
    return table.isNullable()
        ? "(%s OR %s IS NULL)".formatted(filter, table.getShardKey().getSql())
        : filter;
  }
}
