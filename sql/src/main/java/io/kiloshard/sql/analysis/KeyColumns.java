package io.kiloshard.sql.analysis;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.List;

/** Finds the columns whose values follow from a row's shard key or routing ID. */
public final class KeyColumns {
  private KeyColumns() {}

  /** Tests for the shard key, the routing ID, or a generated column that reads one of them. */
  public static boolean dependsOnKey(Table table, String columnName) {
    return KeyKind.findForColumn(table, columnName) != null
        || table.findColumn(columnName).stream()
            .flatMap(column -> listInputs(table, column).stream())
            .anyMatch(input -> KeyKind.findForColumn(table, input.name()) != null);
  }

  /** Returns the columns that the expression of a generated {@code column} may read. */
  public static List<Column> listInputs(Table table, Column column) {
    return column.generation() != Column.Generation.COMPUTED
        ? List.of()
        : Lexer.tokenize(requireNonNull(column.defaultExpression())).stream()
            .filter(Token::isIdentifier)
            .flatMap(token -> table.findColumn(token.value()).stream())
            .filter(input -> input.generation() != Column.Generation.COMPUTED)
            .distinct()
            .toList();
  }
}
