package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes a trigger function that only recomputes values, such as a total, from the rows that
 * share some columns with NEW. A row that is inserted later and changes such a value also fires the
 * same UPDATE again, so it does not matter whether the earlier calls have seen that row.
 */
final class Recomputations {
  private final Catalog catalog;
  private final Table table;
  private final List<Token> tokens;

  /** The fields of NEW that the function reads. Each becomes the parameter of its position. */
  private final List<String> fieldNames = new ArrayList<>();

  private Recomputations(Catalog catalog, Table table, List<Token> tokens) {
    this.catalog = catalog;
    this.table = table;
    this.tokens = tokens;
  }

  /** Returns false for every function that it cannot prove to be one. */
  static boolean isRecomputation(Catalog catalog, Table table, RoutineDefinition function) {
    try {
      return new Recomputations(catalog, table, Lexer.tokenize(function.source()))
          .matchBody(function.source());
    } catch (SqlException unsupported) {
      return false;
    }
  }

  /** Accepts only {@code BEGIN UPDATE …; RETURN …; END}. */
  private boolean matchBody(String source) {
    var cursor = new TokenCursor(source, tokens);
    if (!cursor.acceptTokens("begin") || !cursor.isAt("update")) {
      return false;
    }
    int start = cursor.peek().start();
    var splicer = new Splicer(source);
    while (!cursor.isAtEnd() && !cursor.isAt(";")) {
      int fieldStart = cursor.peek().start();
      if (cursor.acceptTokens("new", ".")) {
        String name = cursor.expectIdentifier();
        if (!fieldNames.contains(name)) {
          fieldNames.add(name);
        }
        splicer.replaceSpan(
            new Span(fieldStart, cursor.getPreviousEnd()), "$" + (fieldNames.indexOf(name) + 1));
      } else if (cursor.next().value().matches("new|old|tg_\\w+")) {
        return false;
      }
    }
    String sql = splicer.renderSpan(new Span(start, cursor.getPreviousEnd()));
    if (!cursor.acceptTokens(";", "return")
        || !cursor.acceptAny("null", "new")
        || !cursor.acceptTokens(";", "end")) {
      return false;
    }

    List<Table> namedTables =
        catalog.tables().stream().filter(other -> countTokens(other.name().name()) > 0).toList();
    List<String> searchPath = namedTables.stream().map(other -> other.name().schema()).toList();
    return matchUpdate(
        Analysis.analyzeStatement(sql, Parser.parseStatement(sql), catalog, searchPath),
        namedTables);
  }

  private boolean matchUpdate(Analysis analysis, List<Table> namedTables) {
    Table target = analysis.findTarget();
    Block update = analysis.root();
    return target != null
        && !target.mayShareRows(table)
        && !target.hasTrait(Table.Trait.TRIGGERS)
        && !target.hasTrait(Table.Trait.PARTITIONED)
        && analysis.features().isEmpty()
        && !update.hasTrait(Block.Trait.NONDETERMINISTIC)
        && !update.hasTrait(Block.Trait.INDIVISIBLE)
        && update.getSources().size() == 1
        && update.getWhere() != null
        && !update.getWhere().containsMatch(Expression.Subquery.class::isInstance)
        && update.getStatement().getAssignments().stream()
            .flatMap(assignment -> assignment.columns().stream())
            .allMatch(name -> isOverwritten(target, name))
        && update.getSubtreeSources().stream()
            .filter(source -> !source.isWriteTarget())
            .allMatch(source -> readsOnlyOwnGroup(source, namedTables))
        && isUnambiguous(update.getSources().getFirst(), namedTables);
  }

  /**
   * Tests for a column whose earlier value reaches neither the function nor a foreign key action.
   */
  private boolean isOverwritten(Table target, String columnName) {
    return countTokens(columnName) == 1
        && target.columns().stream()
            .noneMatch(column -> column.generation() == Column.Generation.COMPUTED)
        && target.indexes().stream()
            .noneMatch(index -> index.unique() && index.getColumnNames().contains(columnName));
  }

  /** Tests for a read of the trigger's own table that only the rows with NEW's fields can pass. */
  private boolean readsOnlyOwnGroup(Source source, List<Table> namedTables) {
    return table.equals(source.getTable())
        && source.isPlainTable()
        && isUnambiguous(source, namedTables)
        && fieldNames.stream()
            .allMatch(
                name ->
                    source.getFilters().stream()
                        .anyMatch(filter -> selectsField(source, filter, name)));
  }

  private boolean selectsField(Source source, Expression filter, String fieldName) {
    Comparison comparison = Comparison.matchExpression(filter);
    SourceColumn column =
        comparison == null ? null : source.getBlock().findColumn(comparison.columns().getFirst());
    return comparison != null
        && comparison.direction() == 0
        && column != null
        && column.getName().equals(fieldName)
        && comparison.values().getFirst() instanceof Expression.Parameter parameter
        && parameter.number() == fieldNames.indexOf(fieldName) + 1;
  }

  /** Tests whether the name of {@code source} means the same under every search path. */
  private static boolean isUnambiguous(Source source, List<Table> namedTables) {
    List<String> names = ((FromItem.TableReference) source.getItem()).names();
    return names.size() > 1
        || namedTables.stream().filter(other -> other.name().name().equals(names.getLast())).count()
            == 1;
  }

  private long countTokens(String identifier) {
    return tokens.stream()
        .filter(token -> token.isIdentifier() && token.value().equals(identifier))
        .count();
  }
}
