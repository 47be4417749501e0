package io.kiloshard.sql.insert;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.model.Insert;
import io.kiloshard.sql.model.QueryBody;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import io.kiloshard.sql.rewrite.TransactionTime;
import java.util.ArrayList;
import java.util.List;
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
        && getQuery(write).hasTrait(Block.Trait.UNKNOWN_OUTPUTS);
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
    Block query = getQuery(write);
    if (insert.columns().isEmpty() && !query.getOutputs().isEmpty()) {
      if (query.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)) {
        throw SqlException.unsupported(
            "this INSERT inside WITH needs a column list, because a default of table "
                + table.name()
                + " reads the time",
            "List the target columns.");
      }
      return addColumnList(analysis.sql(), insert, table, query.getOutputs().size());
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

  private static Block getQuery(Block insert) {
    return insert.getNestedBlocks().getFirst().block();
  }
}
