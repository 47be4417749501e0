package io.kiloshard.sql.rewrite;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes a write to a view of one relation write that relation. The statement keeps its column
 * names, so it can use only the columns that have the same name in both. A shard must still check
 * that the original statement is valid, which includes that the view is updatable.
 */
final class ViewTarget {
  private final String sql;
  private final Block write;
  private final FromItem.TableReference target;
  private final View view;
  private final Block query;
  private final QueryBody.Select select;
  private final TableName relation;
  private final List<String> relationColumns;

  /** The names that only the view or only the relation has, or that mean another value in each. */
  private final Set<String> differingNames = new HashSet<>();

  ViewTarget(Analysis analysis, Block write, View view) {
    sql = analysis.sql();
    this.write = write;
    this.view = view;
    target = (FromItem.TableReference) write.getSources().getFirst().getItem();
    query = analyzeView(view, analysis.catalog());
    QueryBody.Select body = query.getSelect();
    if (!view.acceptsWrites()) {
      throw createRefusal("has a CHECK OPTION or a column default");
    }
    if (body == null
        || !query.getStatement().with().isEmpty()
        || query.getSubtreeSources().size() != 1
        || !query.getNestedBlocks().isEmpty()) {
      throw createRefusal("has a join or a subquery");
    }
    select = body;
    Source source = query.getSources().getFirst();
    FromItem.Alias alias = source.getItem().alias();
    if (alias != null && !alias.columnNames().isEmpty()) {
      throw createRefusal("renames columns in FROM");
    }
    if (new TokenCursor(source.getItem().span().getText(view.query())).isAt("only")) {
      throw createRefusal("has ONLY in FROM");
    }
    if (source.getTable() != null) {
      relation = source.getTable().name();
      relationColumns = source.getTable().columns().stream().map(Column::name).toList();
    } else if (source.getView() != null) {
      relation = source.getView().name();
      relationColumns = analyzeView(source.getView(), analysis.catalog()).getOutputNames();
    } else {
      throw createRefusal("reads no table");
    }
    differingNames.addAll(relationColumns);
    differingNames.addAll(query.getOutputNames());
    for (Block.Output output : query.getOutputs()) {
      if (output.term().expression() instanceof Expression.ColumnReference column
          && column.names().getLast().equals(output.name())
          && relationColumns.contains(output.name())) {
        differingNames.remove(output.name());
      }
    }
  }

  private static Block analyzeView(View view, Catalog catalog) {
    return Analysis.analyzeStatement(
            view.query(), Parser.parseStatement(view.query()), catalog, List.of())
        .root();
  }

  void replaceTarget(Splicer splicer) {
    var checkedSpans = new ArrayList<Span>();
    int offset = target.span().end();
    splicer.replaceSpan(target.span(), relation.toSql() + " AS " + getQualifier());
    List<SelectItem> returning;
    if (write.getStatement() instanceof Insert insert) {
      addColumnList(splicer, insert);
      // The source of an INSERT cannot refer to its target.
      checkedSpans.add(new Span(offset, insert.sourceSpan().start()));
      offset = insert.sourceSpan().end();
      returning = insert.returning();
    } else {
      returning = ((Modification) write.getStatement()).returning();
      if (select.where() != null) {
        WhereClauses.extendClause(splicer, write, formatCondition(select.where()));
      }
    }
    for (SelectItem item : returning) {
      if (item.expression() instanceof Expression.Star star && includesTarget(star)) {
        splicer.replaceSpan(item.span(), formatAllColumns());
        checkedSpans.add(new Span(offset, item.span().start()));
        offset = item.span().end();
      }
    }
    checkedSpans.add(new Span(offset, write.getStatement().span().end()));
    checkedSpans.forEach(this::checkNames);
  }

  private void addColumnList(Splicer splicer, Insert insert) {
    Query source = insert.source();
    if (source == null || !insert.columns().isEmpty()) {
      return;
    }
    Block values =
        write.getNestedBlocks().stream()
            .filter(nested -> nested.span().equals(insert.sourceSpan()))
            .findAny()
            .orElseThrow()
            .block();
    List<String> names =
        query.getOutputNames().stream()
            .limit(
                values.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
                    ? Long.MAX_VALUE
                    : values.getOutputs().size())
            .toList();
    names.forEach(this::checkName);
    splicer.insertText(
        insert.columnsSpan().start(), ' ' + SqlText.formatColumnList(names.stream()));
  }

  private boolean includesTarget(Expression.Star star) {
    if (star.qualifier().isEmpty() && write.getSources().size() > 1) {
      throw createRefusal("is joined in a statement with RETURNING *");
    }
    return star.qualifier().isEmpty() || star.qualifier().equals(List.of(target.getVisibleName()));
  }

  private String formatAllColumns() {
    query.getOutputNames().forEach(this::checkName);
    return query.getOutputNames().stream().map(this::formatColumn).collect(joining(", "));
  }

  private String formatCondition(Expression condition) {
    var splicer = new Splicer(view.query());
    qualifyColumns(splicer, condition);
    return '(' + splicer.renderSpan(condition.span()) + ')';
  }

  private void qualifyColumns(Splicer splicer, Expression expression) {
    if (expression instanceof Expression.ColumnReference column
        && relationColumns.contains(column.names().getLast())) {
      splicer.replaceSpan(column.span(), formatColumn(column.names().getLast()));
    } else if (expression instanceof Expression.ColumnReference
        || expression instanceof Expression.Star) {
      throw createRefusal("has a condition on a whole row or a system column");
    }
    expression.getChildren().forEach(child -> qualifyColumns(splicer, child));
  }

  /** Refuses each identifier that could mean another column or row after the replacement. */
  private void checkNames(Span span) {
    var cursor = new TokenCursor(span.getText(sql));
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      if (!token.isIdentifier()) {
        continue;
      }
      boolean namesTarget =
          token.value().equals(target.getVisibleName()) || token.value().equals("excluded");
      if (!cursor.isAt(".")) {
        checkName(token.value());
      } else if (!namesTarget && cursor.peek(1).isIdentifier() && !cursor.peek(2).is(".")) {
        // A column of another relation.
        cursor.setIndex(cursor.getIndex() + 2);
        continue;
      }
      boolean isColumn =
          cursor.isAt(".") && query.getOutputNames().contains(cursor.peek(1).value());
      if (namesTarget && !isColumn && !query.getOutputNames().contains(token.value())) {
        throw createRefusal("is also used as a whole row or in a subquery");
      }
    }
  }

  private void checkName(String name) {
    if (differingNames.contains(name)) {
      throw createRefusal("computes, renames or omits column \"" + name + '"');
    }
  }

  private String formatColumn(String name) {
    return getQualifier() + '.' + SqlText.quoteIdentifier(name);
  }

  private String getQualifier() {
    return SqlText.quoteIdentifier(target.getVisibleName());
  }

  private SqlException createRefusal(String reason) {
    return SqlException.unsupported(
        "writing to view " + view.name() + " is not supported, because it " + reason,
        "Write to its tables.");
  }
}
