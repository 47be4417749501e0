package io.kiloshard.sql.planner;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the values of an UPDATE that call nextval, or another function of the home shard, into a
 * subquery that locks the rows. The home shard then evaluates that subquery's select list.
 */
final class HomeCallHoister {
  private static final String VALUES_NAME = "kiloshard_values";

  private HomeCallHoister() {}

  /**
   * Returns the equivalent statement, or null if no value needs to move or the rows have no
   * identity.
   */
  static @Nullable String hoistCalls(Analysis analysis) {
    Block root = analysis.root();
    Table table = analysis.findTarget();
    if (!root.hasTrait(Block.Trait.WRITES_HOME)
        || !(root.getStatement() instanceof Modification update)
        || table == null
        || !table.isDistributed()) {
      return null;
    }
    RowIdentity identity = RowIdentity.findIdentity(table);
    List<Expression> values = listHomeValues(update);
    if (identity == null
        || values.isEmpty()
        || repeatsCondition(update, identity) && !canRepeatJoin(root, update)) {
      return null;
    }
    String sql = analysis.sql();
    String qualifier = root.getSources().getFirst().getQualifier();
    var splicer = new Splicer(sql);
    var items = new StringBuilder(identity.formatSelectList(qualifier));
    for (int index = 0; index < values.size(); index++) {
      Span span = values.get(index).span();
      items.append(", %s AS kiloshard_value_%d".formatted(span.getText(sql), index));
      splicer.replaceSpan(span, VALUES_NAME + ".kiloshard_value_" + index);
    }
    String fromItems =
        update.from().stream().map(item -> item.span().getText(sql) + ", ").collect(joining());
    String condition = update.where() == null ? "true" : update.where().span().getText(sql);
    splicer.replaceSpan(
        new Span(update.assignments().getLast().span().end(), update.whereEnd()),
        " FROM %1$s(SELECT %2$s FROM %1$s%3$s WHERE %4$s FOR NO KEY UPDATE OF %5$s) %6$s WHERE %7$s%8$s "
            .formatted(
                fromItems,
                items,
                update.table().span().getText(sql),
                condition,
                qualifier,
                VALUES_NAME,
                identity.formatJoin(qualifier, VALUES_NAME),
                repeatsCondition(update, identity) ? " AND (" + condition + ')' : ""));
    update.returning().stream()
        .filter(HomeCallHoister::isBareStar)
        .forEach(item -> splicer.replaceSpan(item.span(), qualifier + ".*"));
    return splicer.renderSpan(update.span());
  }

  private static List<Expression> listHomeValues(Modification update) {
    return update.assignments().stream()
        .flatMap(
            assignment ->
                IntStream.range(0, assignment.columns().size()).mapToObj(assignment::findValue))
        .filter(Objects::nonNull)
        .filter(
            value ->
                value.containsMatch(
                    node ->
                        node instanceof Expression.FunctionCall call && Functions.writesHome(call)))
        .toList();
  }

  /** Tests whether the identity of the locked rows cannot replace the condition. */
  private static boolean repeatsCondition(Modification update, RowIdentity identity) {
    return !update.from().isEmpty() || identity.isDeferrable();
  }

  /**
   * Tests whether the subquery and the UPDATE may both evaluate the FROM list and the condition.
   */
  private static boolean canRepeatJoin(Block root, Modification update) {
    return (update.from().isEmpty()
            || update.returning().stream().noneMatch(HomeCallHoister::isBareStar))
        && (update.where() == null || !update.where().containsMatch(Functions::isVolatile))
        && root.getSubtreeSources().stream()
            .map(Source::getSubquery)
            .allMatch(
                subquery ->
                    subquery == null
                        || subquery.isEvaluatedOnce()
                        || !subquery.hasTrait(Block.Trait.NONDETERMINISTIC))
        && root.getNestedBlocks().stream()
            .noneMatch(nested -> nested.block().hasTrait(Block.Trait.NONDETERMINISTIC));
  }

  private static boolean isBareStar(SelectItem item) {
    return item.expression() instanceof Expression.Star star && star.qualifier().isEmpty();
  }
}
