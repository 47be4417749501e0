package io.kiloshard.sql.rewrite;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes out the column defaults that cannot be left to the shard that stores the row. */
public final class InsertDefaults {
  private static final Pattern CAST_NUMBER =
      Pattern.compile("\\([0-9.]+\\)::(smallint|integer|bigint|numeric(\\([0-9,]+\\))?)");

  private InsertDefaults() {}

  /**
   * Tests whether an omitted column's value must be known before the row is sent. That holds for
   * shard keys, global IDs, sequence values and the transaction's time, and for every default of a
   * reference table, whose copies must be identical.
   */
  public static boolean isSuppliedByProxy(Table table, Column column) {
    if (column.generation() == Column.Generation.COMPUTED) {
      return false;
    }
    if (column.isIdentity() || column.name().equals(table.shardKey())) {
      return table.kind() != Table.Kind.UNSHARDED;
    }
    return column.defaultExpression() != null && table.kind() == Table.Kind.REFERENCE
        || needsWrittenDefault(table, column);
  }

  /** Tests whether the default reads a clock or a sequence that the row's shard does not have. */
  public static boolean needsWrittenDefault(Table table, Column column) {
    String expression = column.defaultExpression();
    return TransactionTime.hasTimeDefault(column)
        || table.isDistributed()
            && (column.isIdentity()
                || expression != null
                    && Lexer.tokenize(expression).stream()
                        .anyMatch(
                            token ->
                                token.isIdentifier() && Functions.isHomeWriterName(token.value())));
  }

  /**
   * Tests whether a SET DEFAULT action of {@code table} can call a function or read a sequence, and
   * so can assign another value on each shard.
   */
  public static boolean computesDefaultInAction(Table table) {
    return table.foreignKeys().stream()
        .filter(ForeignKey::assignsDefaults)
        .flatMap(key -> key.columns().stream())
        .flatMap(name -> table.findColumn(name).stream())
        .anyMatch(
            column ->
                column.isIdentity()
                    || mayBeComputed(Objects.requireNonNullElse(column.defaultExpression(), "")));
  }

  /** PostgreSQL prints calls and operators with parentheses, but also some casts of a number. */
  private static boolean mayBeComputed(String expression) {
    return !CAST_NUMBER.matcher(expression).matches()
        && Lexer.tokenize(expression).stream().anyMatch(token -> token.is("("));
  }

  /** Writes out each SET column = DEFAULT that needs it. Returns null if none does. */
  private static @Nullable String expandAssignedDefaults(String sql, Statement write, Table table) {
    var splicer = new Splicer(sql);
    for (Assignment assignment : write.getAssignments()) {
      for (int index = 0; index < assignment.columns().size(); index++) {
        Column column = table.findColumn(assignment.columns().get(index)).orElse(null);
        if (assignment.findValue(index) instanceof Expression.DefaultValue value
            && column != null
            && needsWrittenDefault(table, column)) {
          if (column.generation() != Column.Generation.NONE) {
            throw SqlException.unsupported(
                "assigning DEFAULT to generated column \"%s\" is not supported across shards"
                    .formatted(column.name()),
                "Assign a value from kiloshard.next_id(key) or nextval.");
          }
          splicer.replaceSpan(value.span(), formatDefault(column));
        }
      }
    }
    String expanded = splicer.renderSpan(new Span(0, sql.length()));
    return expanded.equals(sql) ? null : expanded;
  }

  /** Returns the rows of a plain VALUES list, or null for any other source. */
  public static @Nullable List<ValuesRow> findValuesRows(Insert insert) {
    Query source = insert.source();
    return source != null
            && source.with().isEmpty()
            && source.orderBy().isEmpty()
            && !source.hasRowLimit()
            && source.body() instanceof QueryBody.Values values
        ? values.rows()
        : null;
  }

  /** Writes out some defaults of one of the statement's writes. Returns null if none remains. */
  public static @Nullable String expandDefaults(Analysis analysis) {
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      if (table == null) {
        continue;
      }
      String expandedSql = expandAssignedDefaults(analysis.sql(), write.getStatement(), table);
      if (expandedSql == null && write.getStatement() instanceof Insert insert) {
        expandedSql =
            insert.source() == null || findValuesRows(insert) != null
                ? expandValues(analysis.sql(), insert, table)
                : TimeDefaults.expandDefaults(analysis, write, insert, table);
      }
      if (expandedSql != null) {
        return expandedSql;
      }
    }
    return null;
  }

  /**
   * Returns an equivalent INSERT ... VALUES whose column list has every column that the proxy
   * supplies, or null if there is nothing to change. An identity remains DEFAULT.
   */
  private static @Nullable String expandValues(String sql, Insert insert, Table table) {
    List<ValuesRow> rows = insert.source() == null ? List.of() : findValuesRows(insert);
    List<Column> supplied =
        table.columns().stream().filter(column -> isSuppliedByProxy(table, column)).toList();
    if (rows == null || supplied.isEmpty()) {
      return null;
    }
    var names = new ArrayList<>(insert.columns());
    if (names.isEmpty() && !rows.isEmpty()) {
      table.columns().stream()
          .limit(rows.getFirst().cells().size())
          .forEach(column -> names.add(column.name()));
    }
    if (rows.stream().anyMatch(row -> row.cells().size() != names.size())) {
      return null;
    }
    var splicer = new Splicer(sql);
    var addedCells = new ArrayList<String>();
    for (Column column : supplied) {
      int index = names.indexOf(column.name());
      if (index < 0) {
        names.add(column.name());
        addedCells.add(formatDefault(column));
      } else {
        rows.stream()
            .map(row -> row.cells().get(index))
            .filter(cell -> cell instanceof Expression.DefaultValue)
            .forEach(cell -> splicer.replaceSpan(cell.span(), formatDefault(column)));
      }
    }
    if (!names.equals(insert.columns())) {
      splicer.replaceSpan(
          insert.columnsSpan(),
          names.stream().map(SqlText::quoteIdentifier).collect(joining(", ", "(", ")")));
    }
    String addedText = String.join(", ", addedCells);
    if (rows.isEmpty()) {
      splicer.replaceSpan(insert.sourceSpan(), "VALUES (" + addedText + ")");
    } else if (!addedCells.isEmpty()) {
      rows.forEach(row -> splicer.insertText(row.span().end() - 1, ", " + addedText));
    }
    String expanded = splicer.renderSpan(new Span(0, sql.length()));
    return expanded.equals(sql) ? null : expanded;
  }

  /**
   * Returns SQL that converts {@code expression} to the type of {@code column} without truncating
   * it.
   */
  public static String formatAssignment(Table table, Column column, String expression) {
    return "kiloshard.assign_value((NULL::%s).%s, %s)"
        .formatted(table.name().toSql(), SqlText.quoteIdentifier(column.name()), expression);
  }

  private static String formatDefault(Column column) {
    if (column.generation() != Column.Generation.NONE) {
      return "DEFAULT";
    }
    return column.defaultExpression() == null ? "NULL" : column.defaultExpression();
  }
}
