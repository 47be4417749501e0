package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem.TableReference;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds the defaults that read the time to the query of an INSERT ... SELECT that one shard runs,
 * which would otherwise use its own time.
 */
public final class TimeDefaults {
  private TimeDefaults() {}

  /** Tests whether the statement needs a column list whose length only a shard can determine. */
  public static boolean needsColumnCount(Analysis analysis) {
    Block write = analysis.root();
    return write.getStatement() instanceof Insert insert
        && insert.columns().isEmpty()
        && !listOmittedColumns(analysis, write, insert).isEmpty()
        && getQuery(write, insert).hasTrait(Block.Trait.UNKNOWN_OUTPUTS);
  }

  /**
   * Writes out the implicit column list of an {@code insert} whose query has {@code columnCount}
   * columns.
   */
  public static String addColumnList(String sql, Insert insert, Table table, int columnCount) {
    var splicer = new Splicer(sql);
    splicer.replaceSpan(
        insert.columnsSpan(),
        SqlText.formatColumnList(table.columns().stream().limit(columnCount).map(Column::name)));
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** Returns the text after one rewrite step, or null if {@code write} needs no more. */
  static @Nullable String expandDefaults(
      Analysis analysis, Block write, Insert insert, Table table) {
    List<Column> omitted = listOmittedColumns(analysis, write, insert);
    if (omitted.isEmpty()) {
      return null;
    }
    Block query = getQuery(write, insert);
    if (insert.columns().isEmpty() && !query.getOutputs().isEmpty()) {
      Optional<Integer> columnCount = countColumns(analysis.root(), insert, query);
      if (columnCount.isEmpty()) {
        throw SqlException.unsupported(
            "this INSERT inside WITH needs a column list, because a default of table "
                + table.name()
                + " reads the time",
            "List the target columns.");
      }
      return addColumnList(analysis.sql(), insert, table, columnCount.get());
    }
    var names = new ArrayList<>(insert.columns());
    var addedItems = new ArrayList<String>();
    for (Column column : omitted) {
      names.add(column.name());
      addedItems.add(column.defaultExpression() + " AS kiloshard_default");
    }
    String addedText = ", " + String.join(", ", addedItems);
    var splicer = new Splicer(analysis.sql());
    splicer.replaceSpan(insert.columnsSpan(), SqlText.formatColumnList(names.stream()));
    QueryBody.Select select = query.getSelect();
    if (select != null
        && !select.items().isEmpty()
        && !select.isTableCommand()
        // A default that equals a grouping expression would be NULL in the sets that omit it.
        && !select.hasGroupingSets()
        && !(select.isDistinct() && select.distinctOn().isEmpty())) {
      // In a subquery, an untyped literal would become text instead of taking its column's type.
      splicer.insertText(select.items().getLast().span().end(), addedText);
    } else {
      splicer.insertText(insert.sourceSpan().start(), "SELECT *" + addedText + " FROM (");
      splicer.insertText(insert.sourceSpan().end(), ") AS source");
    }
    return splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  /** An INSERT that uses a sharded table becomes VALUES lists, which get their defaults then. */
  private static List<Column> listOmittedColumns(Analysis analysis, Block write, Insert insert) {
    Table table = write.findWrittenTable();
    if (table == null
        || insert.source() == null
        || InsertDefaults.findValuesRows(insert) != null
        || (write.equals(analysis.root())
            && write.getSubtreeSources().stream().anyMatch(Source::isDistributed))) {
      return List.of();
    }
    return table.columns().stream()
        .filter(column -> !insert.columns().contains(column.name()))
        .filter(TransactionTime::hasTimeDefault)
        .toList();
  }

  /** Counts the outputs of {@code query}, also if it selects {@code *} from a write inside WITH. */
  private static Optional<Integer> countColumns(Block root, Insert insert, Block query) {
    if (!query.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)) {
      return Optional.of(query.getOutputs().size());
    }
    QueryBody.Select select = query.getSelect();
    if (select == null
        || select.from().size() != 1
        || !(select.from().getFirst() instanceof TableReference reference)
        || !insert.with().isEmpty()
        || !query.getStatement().with().isEmpty()
        || select.items().stream()
            .anyMatch(item -> item.expression() instanceof Expression.FieldSelection)) {
      return Optional.empty();
    }
    int starCount =
        (int)
            select.items().stream()
                .filter(item -> item.expression() instanceof Expression.Star)
                .count();
    return root.getStatement().with().stream()
        .filter(entry -> reference.names().equals(List.of(entry.name())))
        .findFirst()
        .flatMap(entry -> findNestedBlock(root, entry.bodySpan()))
        .filter(body -> !body.hasTrait(Block.Trait.UNKNOWN_OUTPUTS))
        .map(body -> select.items().size() - starCount + starCount * body.getOutputs().size());
  }

  private static Block getQuery(Block write, Insert insert) {
    return findNestedBlock(write, insert.sourceSpan()).orElseThrow();
  }

  private static Optional<Block> findNestedBlock(Block parent, Span span) {
    return parent.getNestedBlocks().stream()
        .filter(nested -> nested.span().equals(span))
        .map(Block.Nested::block)
        .findFirst();
  }
}
