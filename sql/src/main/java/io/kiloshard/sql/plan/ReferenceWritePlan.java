package io.kiloshard.sql.plan;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.ReferenceEntries;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The statements of a write to a reference table: the client's, which also returns the changed
 * rows, and the one that applies those rows to another copy.
 */
public final class ReferenceWritePlan {
  private final Table table;
  private final boolean isInsert;
  private final List<String> keyNames;
  private final List<String> assignedNames;

  /** The columns that travel from the home copy to the others. */
  private final List<String> shippedNames;

  /**
   * Whether DO UPDATE can change a generated column of the primary key. The shipped values are then
   * followed by whether the row was inserted, so that no copy inserts an updated row.
   */
  private final boolean mayRecomputeKey;

  private final String homeSql;
  private final boolean isInQuery;

  /**
   * {@code write} is the outermost block, or the result of {@link
   * ReferenceEntries#findWriteInQuery}.
   */
  public ReferenceWritePlan(Analysis analysis, Block write, int visibleColumnCount) {
    table = requireNonNull(write.findWrittenTable());
    isInQuery = write != analysis.root();
    Statement statement = write.getStatement();
    isInsert = statement instanceof Insert;
    List<String> storedNames = table.listStoredColumnNames();
    keyNames = table.requirePrimaryKey().getColumnNames();
    // A trigger runs on the home copy alone, and can set any column but the key.
    Stream<String> triggerNames =
        table.hasTrait(Table.Trait.TRIGGERS) && !statement.getAssignments().isEmpty()
            ? storedNames.stream()
                .filter(
                    name ->
                        !keyNames.contains(name)
                            && !hasGeneration(name, Column.Generation.IDENTITY_ALWAYS))
            : Stream.empty();
    assignedNames =
        Stream.concat(
                statement.getAssignments().stream()
                    .flatMap(assignment -> assignment.columns().stream()),
                triggerNames)
            .distinct()
            .toList();
    boolean shipsRows = isInsert && !storedNames.isEmpty();
    mayRecomputeKey = shipsRows && !assignedNames.isEmpty() && !storedNames.containsAll(keyNames);
    shippedNames =
        shipsRows && !mayRecomputeKey
            ? storedNames
            : Stream.concat(keyNames.stream(), (shipsRows ? storedNames : assignedNames).stream())
                .distinct()
                .toList();
    checkSupported(analysis);
    String qualifier = write.getSources().getFirst().getQualifier();
    String writeSql =
        statement.span().getText(analysis.sql())
            + (write.getItems().isEmpty() ? " RETURNING " : ", ")
            + shippedNames.stream()
                .map(name -> formatShippedValue(qualifier, name))
                .collect(joining(", "))
            + (mayRecomputeKey ? ", " + qualifier + ".xmax = 0" : "");
    homeSql = isInQuery ? formatQuery(analysis, write, writeSql, visibleColumnCount) : writeSql;
  }

  /**
   * Returns the client's query, whose rows are followed by those that {@code write} has changed.
   */
  private String formatQuery(
      Analysis analysis, Block write, String writeSql, int visibleColumnCount) {
    String sql = analysis.sql();
    Statement query = analysis.root().getStatement();
    CommonTable entry = ReferenceEntries.findEntry(analysis, write).orElseThrow();
    List<String> outputNames = write.getOutputNames();
    int columnCount = outputNames.size() + getColumnCount();
    var splicer = new Splicer(sql);
    int entryStart = entry.span().start();
    splicer.insertText(
        entryStart + (sql.startsWith(",", entryStart) ? "," : "WITH").length(),
        " kiloshard_write (%s) AS (%s),"
            .formatted(formatRange(0, columnCount, index -> "c" + index), writeSql));
    splicer.replaceSpan(
        entry.bodySpan(),
        "(SELECT %s FROM kiloshard_write)"
            .formatted(
                formatRange(
                    0,
                    outputNames.size(),
                    index -> "c" + index + " AS " + quoteIdentifier(outputNames.get(index)))));
    int withEnd = query.with().getLast().bodySpan().end();
    return "%s SELECT *, %s, false FROM (%s) kiloshard_query UNION ALL SELECT %s%s, true FROM kiloshard_write"
        .formatted(
            splicer.renderSpan(new Span(query.span().start(), withEnd)),
            formatRange(0, getColumnCount(), _ -> "NULL"),
            sql.substring(withEnd, query.span().end()),
            "NULL, ".repeat(visibleColumnCount),
            formatRange(outputNames.size(), columnCount, index -> "c" + index));
  }

  private static String formatRange(int startIndex, int endIndex, IntFunction<String> formatter) {
    return IntStream.range(startIndex, endIndex).mapToObj(formatter).collect(joining(", "));
  }

  /**
   * Tests whether {@link #getHomeSql} returns the rows of a query and then the changed rows. One
   * more column is true for the latter.
   */
  public boolean isInQuery() {
    return isInQuery;
  }

  /** Returns the client's statement, with {@link #getColumnCount} more entries in RETURNING. */
  public String getHomeSql() {
    return homeSql;
  }

  /** Tests whether a repeated execution can leave a gap in a serial or identity column. */
  public boolean mayUseSequence() {
    return isInsert && table.columns().stream().anyMatch(Column::isIdentity);
  }

  public int getColumnCount() {
    return shippedNames.size() + (mayRecomputeKey ? 1 : 0);
  }

  /** Tests whether a returned value is a binary parameter, or else the text of one. */
  public boolean isShippedInBinary(int columnIndex) {
    return columnIndex == shippedNames.size() || hasExactBinaryForm(shippedNames.get(columnIndex));
  }

  private boolean hasExactBinaryForm(String name) {
    return ExactText.hasExactBinaryForm(table.findColumn(name).orElseThrow().typeOid());
  }

  private String formatShippedValue(String qualifier, String name) {
    String value = qualifier + '.' + quoteIdentifier(name);
    return hasExactBinaryForm(name) ? value : ExactText.formatExactValue(value);
  }

  /** Returns the statement for another copy. Its parameters are the returned values, row by row. */
  public String formatApplySql(int rowCount) {
    String target = table.name().toSql();
    String columns = formatList(shippedNames, name -> name);
    if (isInsert && table.listStoredColumnNames().isEmpty()) {
      return "INSERT INTO %s SELECT FROM (%s) AS changed".formatted(target, formatValues(rowCount));
    }
    if (isInsert) {
      String insert =
          "INSERT INTO %s AS target (%s) OVERRIDING SYSTEM VALUE %s"
              .formatted(
                  target,
                  formatList(table.listStoredColumnNames(), name -> name),
                  formatInsertedRows(rowCount));
      return assignedNames.isEmpty()
          ? insert
          : "%s ON CONFLICT (%s) DO UPDATE SET %s"
              .formatted(insert, formatList(keyNames, name -> name), formatAssignments("excluded"));
    }
    String join =
        "(%s) AS changed (%s) WHERE %s = %s"
            .formatted(
                formatValues(rowCount),
                columns,
                formatIdentity("target"),
                formatIdentity("changed"));
    return assignedNames.isEmpty()
        ? "DELETE FROM %s AS target USING %s".formatted(target, join)
        : "UPDATE %s AS target SET %s FROM %s"
            .formatted(target, formatAssignments("changed"), join);
  }

  /** Leaves out an updated row whose key has changed, so that the row count differs. */
  private String formatInsertedRows(int rowCount) {
    return !mayRecomputeKey
        ? formatValues(rowCount)
        : "SELECT %s FROM (%s) AS changed (%s, kiloshard_is_inserted) WHERE kiloshard_is_inserted OR EXISTS (SELECT FROM %s AS existing WHERE %s = %s)"
            .formatted(
                formatList(table.listStoredColumnNames(), name -> name),
                formatValues(rowCount),
                formatList(shippedNames, name -> name),
                table.name().toSql(),
                formatIdentity("existing"),
                formatIdentity("changed"));
  }

  /**
   * Returns the primary key of a DELETE whose rows can refer to each other, so that a copy must
   * delete them in one statement. Returns an empty list otherwise, or if no array can carry a
   * column.
   */
  public List<ResultColumn> listUndividedKeyColumns() {
    if (isInsert
        || !assignedNames.isEmpty()
        || table.foreignKeys().stream().noneMatch(key -> key.target().equals(table.name()))) {
      return List.of();
    }
    List<ResultColumn> columns =
        keyNames.stream()
            .map(name -> table.findColumn(name).orElseThrow())
            .map(
                column ->
                    new ResultColumn(
                        column.name(), column.typeOid(), column.typeName(), null, false))
            .toList();
    // The binary form of these two types is their text.
    return columns.stream()
            .allMatch(
                column ->
                    column.isBinary()
                        || column.typeOid() == TypeOids.TEXT
                        || column.typeOid() == TypeOids.VARCHAR
                        || !hasExactBinaryForm(column.name()))
        ? columns
        : List.of();
  }

  /** Returns a DELETE for another copy, with an array parameter for each of {@code keyColumns}. */
  public String formatArrayDeleteSql(List<ResultColumn> keyColumns) {
    return "DELETE FROM %s AS target USING ROWS FROM (%s) AS changed (%s) WHERE %s = (%s)"
        .formatted(
            table.name().toSql(),
            formatRange(0, keyColumns.size(), index -> "pg_catalog.unnest($" + (index + 1) + ')'),
            formatList(keyNames, name -> name),
            formatIdentity("target"),
            keyColumns.stream()
                .map(
                    column ->
                        "changed." + quoteIdentifier(column.name()) + "::" + column.typeName())
                .collect(joining(", ")));
  }

  private void checkSupported(Analysis analysis) {
    analysis.routineCalls().checkReferenceWrite(table);
    if (analysis.root().getSubtreeSources().stream().anyMatch(Source::isDistributed)) {
      throw SqlException.unsupported(
          "reading a sharded table is not supported in this write to reference table "
              + table.name(),
          "Query the sharded table in a separate statement, or use INSERT ... SELECT.");
    }
    // PostgreSQL lets no UPDATE store a given value in such a column of the other copies.
    if (assignedNames.stream()
        .anyMatch(name -> hasGeneration(name, Column.Generation.IDENTITY_ALWAYS))) {
      throw SqlException.unsupported(
          "assigning a GENERATED ALWAYS identity column is not supported in reference table "
              + table.name(),
          "Declare the column GENERATED BY DEFAULT AS IDENTITY.");
    }
  }

  private String formatAssignments(String source) {
    return assignedNames.stream()
        .map(
            name ->
                (hasGeneration(name, Column.Generation.COMPUTED)
                        ? "%1$s = DEFAULT"
                        : "%1$s = %2$s.%1$s")
                    .formatted(quoteIdentifier(name), source))
        .collect(joining(", "));
  }

  private boolean hasGeneration(String name, Column.Generation generation) {
    return table.findColumn(name).orElseThrow().generation() == generation;
  }

  private String formatIdentity(String qualifier) {
    return '(' + formatList(keyNames, name -> qualifier + '.' + name) + ')';
  }

  private String formatValues(int rowCount) {
    List<String> typeNames =
        shippedNames.stream().map(name -> table.findColumn(name).orElseThrow().typeName()).toList();
    var rows = new StringJoiner(", ", "VALUES ", "");
    int parameterNumber = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      var row = new StringJoiner(", ", "(", ")");
      for (String typeName : typeNames) {
        row.add("$" + ++parameterNumber + "::" + typeName);
      }
      if (mayRecomputeKey) {
        row.add("$" + ++parameterNumber + "::pg_catalog.bool");
      }
      rows.add(row.toString());
    }
    return rows.toString();
  }

  private static String formatList(List<String> names, UnaryOperator<String> formatter) {
    return names.stream()
        .map(name -> formatter.apply(quoteIdentifier(name)))
        .collect(joining(", "));
  }
}
