package io.kiloshard.sql.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.KeyColumns;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text of an INSERT ... VALUES, from which parts and variants are rendered. Immutable. */
public final class InsertText {
  private static final Pattern RANDOM_UUID =
      Pattern.compile("(?i)\\(*(\\w+\\.)?(gen_random_uuid|uuid_generate_v[147]|uuidv[47])\\(\\)+");

  private final String sql;
  private final Insert insert;
  private final Table table;
  private final int[] parameterTypes;
  private final List<ValuesRow> rows;
  private final String suffix;

  /** A statement for some of the rows, with its arguments. */
  public record RenderedRows(String sql, int[] parameterTypes, Parameters parameters) {}

  /**
   * The query for each row's shard key and {@link KeySql#formatKeyColumns}.
   *
   * @param unknownRows for each key, the rows whose values are unknown until they are written
   */
  public record KeyQuery(RenumberedSql sql, List<BitSet> unknownRows) {}

  /** {@code sql} is the text of {@code insert}, followed by more entries of RETURNING. */
  public InsertText(String sql, Insert insert, Table table, int[] parameterTypes) {

    this.sql = sql;
    this.insert = insert;
    this.table = table;
    this.parameterTypes = parameterTypes;
    rows = requireNonNull(InsertDefaults.findValuesRows(insert));
    suffix = sql.substring(insert.sourceSpan().end());
  }

  public Table getTable() {
    return table;
  }

  public int getRowCount() {
    return rows.size();
  }

  public int[] getParameterTypes() {
    return parameterTypes;
  }

  public Insert.@Nullable OnConflict getOnConflict() {
    return insert.onConflict();
  }

  private String getWithClause() {
    return sql.substring(
        insert.span().start(),
        insert.with().isEmpty() ? insert.span().start() : insert.with().getLast().bodySpan().end());
  }

  /** Returns an INSERT of no rows with the same conflict target, or null if there is none. */
  public @Nullable String formatArbiterProbe() {
    var cursor = new TokenCursor(requireNonNull(insert.onConflict()).span().getText(sql));
    cursor.expectTokens("on", "conflict");
    if (cursor.isAt("do")) {
      return null;
    }
    while (!cursor.isAt("do")) {
      cursor.skipBalanced();
    }
    return "INSERT INTO %s SELECT WHERE false %s DO NOTHING"
        .formatted(
            insert.table().span().getText(sql),
            cursor.getSql().substring(0, cursor.getPreviousEnd()));
  }

  /** Returns SQL for the value that a row stores, or null if it cannot be evaluated beforehand. */
  private @Nullable String formatStoredValue(int rowIndex, Column column, Catalog catalog) {
    String cell = findCell(rowIndex, column);
    if (cell == null) {
      cell =
          column.generation() == Column.Generation.NONE
              ? Objects.requireNonNullElse(column.defaultExpression(), "NULL")
              : null;
    }
    return cell == null
            || Lexer.tokenize(cell).stream()
                .anyMatch(
                    token ->
                        token.isIdentifier()
                            && (token.is("select")
                                || token.is("table")
                                || Functions.isVolatileName(token.value())
                                || catalog
                                    .findRoutine(token.value())
                                    .filter(Routine::isVolatile)
                                    .isPresent()))
        ? null
        : formatCast(cell, column);
  }

  /**
   * Tests whether ON CONFLICT reads a column that {@link #renderRows} replaces in a diverted row.
   */
  public boolean readsExcludedKeys() {
    return !findExcludedKeys().isEmpty();
  }

  /**
   * Renders the rows from {@code start} to before {@code end}. A row with an entry in {@code
   * divertedKeys} takes that shard key, so that it meets the row with which it conflicts. If {@link
   * #readsExcludedKeys}, such a row must be the only one.
   */
  public RenderedRows renderRows(
      Parameters clientParameters, int start, int end, Map<Integer, String> divertedKeys) {
    return renderRows(clientParameters, start, end, divertedKeys, suffix);
  }

  /** Renders one row of an upsert, which fails with 21000 or 23505 unless a trigger skips it. */
  public RenderedRows renderFailingRow(Parameters clientParameters, int rowIndex) {
    // A scalar subquery fails if it has several rows.
    String failure = "(SELECT true UNION ALL SELECT true)";
    int end = requireNonNull(insert.onConflict()).assignments().getFirst().span().start();
    String column =
        SqlText.quoteIdentifier(insert.getAssignments().getFirst().columns().getFirst());
    return renderRows(
        clientParameters,
        rowIndex,
        rowIndex + 1,
        Map.of(),
        "%s %s = excluded.%2$s WHERE %s RETURNING %3$s"
            .formatted(sql.substring(insert.sourceSpan().end(), end), column, failure));
  }

  private RenderedRows renderRows(
      Parameters clientParameters,
      int start,
      int end,
      Map<Integer, String> divertedKeys,
      String defaultClauses) {
    if (start > 0) {
      checkLaterPart(start, end, defaultClauses);
    }
    var splicer = new Splicer(sql);
    var templates = new ArrayList<SqlTemplate>();
    var arguments = new ArrayList<String>();
    String clauses = defaultClauses;
    for (int rowIndex = start; rowIndex < end; rowIndex++) {
      String shardKey = divertedKeys.get(rowIndex);
      ValuesRow row = rows.get(rowIndex);
      if (shardKey == null) {
        templates.add(new SqlTemplate(row.span().getText(sql)));
        continue;
      }
      if ("user".equals(insert.overriding())) {
        throw createDiversionError("OVERRIDING USER VALUE");
      }
      arguments.add(shardKey);
      splicer.replaceSpan(
          getCell(row, table.shardKey()).span(), "$" + (parameterTypes.length + arguments.size()));
      if (table.routingId() != null && !table.routingId().equals(table.shardKey())) {
        splicer.replaceSpan(getCell(row, table.routingId()).span(), "DEFAULT");
      }
      templates.add(new SqlTemplate(splicer.renderSpan(row.span())));
      clauses = restoreExcludedKeys(rowIndex);
    }
    String prefix =
        sql.substring(insert.span().start(), insert.columnsSpan().end())
            + " OVERRIDING %s VALUE VALUES "
                .formatted(Objects.requireNonNullElse(insert.overriding(), "system"));
    RenumberedSql text =
        SqlTemplate.renderList(new SqlTemplate(prefix), templates, new SqlTemplate(clauses));
    int[] types = Arrays.copyOf(parameterTypes, parameterTypes.length + arguments.size());
    Arrays.fill(types, parameterTypes.length, types.length, table.getShardKeyColumn().typeOid());
    Parameters parameters = text.selectParameters(clientParameters.appendTexts(arguments));
    return new RenderedRows(text.sql(), text.selectTypes(types), parameters);
  }

  /** Tests whether a column is generated from the row's given shard key or routing ID. */
  public boolean generatesFromGivenKey(int rowIndex) {
    return table.columns().stream()
            .anyMatch(
                column ->
                    column.generation() == Column.Generation.COMPUTED
                        && KeyColumns.dependsOnKey(table, column.name()))
        && !hasArbitraryKey(rowIndex);
  }

  /** Tests whether a subquery of ON CONFLICT may be joined by the proposed shard key. */
  public boolean mayReadProposedBucket(Catalog catalog) {
    String text = suffix.toLowerCase(Locale.ROOT);
    return readsExcludedKeys()
        && catalog.tables().stream()
            .filter(other -> other.isDistributed() && !other.name().equals(table.name()))
            .anyMatch(other -> SqlText.containsName(text, other.name().name()));
  }

  /** Throws 0A000 if a subquery for these rows would see those that earlier parts have written. */
  private void checkLaterPart(int start, int end, String clauses) {
    Stream<String> cells =
        rows.subList(start, end).stream()
            .flatMap(row -> row.cells().stream())
            .map(cell -> cell.span().getText(sql));
    if (Stream.concat(Stream.of(getWithClause(), clauses), cells).anyMatch(this::mayQueryTarget)) {
      throw SqlException.unsupported(
          "a subquery that can see the writes of an INSERT into %s is not supported if its rows share a global unique key, or conflict with other shard keys"
              .formatted(table.name()),
          "Run the subquery first and pass its result, or insert one row in each statement.");
    }
  }

  /**
   * Tests for the table's name where a subquery can have a relation. Any subquery counts if a
   * trigger writes.
   */
  private boolean mayQueryTarget(String text) {
    WriteRules rules = table.writeRules();
    boolean hasWritingTrigger =
        rules != null
            && rules.triggers().stream().anyMatch(trigger -> !trigger.access().writes().isEmpty());
    // The depth of parentheses within the outermost open subquery, or 0 outside any.
    int depth = 0;
    for (var cursor = new TokenCursor(text); !cursor.isAtEnd(); cursor.next()) {
      if (depth == 0) {
        depth = cursor.isAtAny("select", "table") ? 1 : 0;
      } else if (cursor.isAtAny("(", ")")) {
        depth += cursor.isAt("(") ? 1 : -1;
      }
      boolean precedesTarget =
          cursor.isAtAny("from", "join", "only", "table", ",", "(", ".")
              && cursor.peek(1).isIdentifier()
              && cursor.peek(1).value().equals(table.name().name())
              && !cursor.peek(2).is(".");
      if (depth > 0 && (hasWritingTrigger || precedesTarget)) {
        return true;
      }
    }
    return false;
  }

  public KeyQuery formatKeyQuery(List<GlobalUniqueKey> keys, Catalog catalog) {
    List<Column> keyColumns =
        table.columns().stream()
            .filter(
                column ->
                    column.name().equals(table.shardKey())
                        || keys.stream().anyMatch(key -> key.columns().contains(column.name())))
            .toList();
    List<Column> generatedColumns =
        keyColumns.stream().filter(column -> canPredictGenerated(column, catalog)).toList();
    List<Column> columns =
        keyColumns.stream()
            .flatMap(
                column ->
                    generatedColumns.contains(column)
                        ? KeyColumns.listInputs(table, column).stream()
                        : Stream.of(column))
            .distinct()
            .toList();
    List<BitSet> unknownRows = keys.stream().map(_ -> new BitSet()).toList();
    List<Boolean> isUnpredictable =
        keys.stream()
            .map(key -> isAssignedByTrigger(key) || new KeySql(table, key).readsWholeRow())
            .toList();
    var values = new StringJoiner(", ");
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      var cells = new StringJoiner(", ", "(", ")");
      for (Column column : columns) {
        String value = formatStoredValue(rowIndex, column, catalog);
        // Unlike a cast of NULL, a field of a NULL row passes the constraints of a domain.
        cells.add(
            value != null
                ? value
                : "(NULL::%s).%s"
                    .formatted(table.name().toSql(), SqlText.quoteIdentifier(column.name())));
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
          GlobalUniqueKey key = keys.get(keyIndex);
          if (isUnpredictable.get(keyIndex)
              || value == null && key.columns().contains(column.name())) {
            unknownRows.get(keyIndex).set(rowIndex);
          }
        }
      }
      values.add(cells.toString());
    }
    String source =
        "(VALUES %s) t %s"
            .formatted(values, SqlText.formatColumnList(columns.stream().map(Column::name)));
    RenumberedSql query =
        new SqlTemplate(
                "%s SELECT %s, %s FROM %s"
                    .formatted(
                        getWithClause(),
                        KeySql.formatShardKey(table, "t"),
                        keys.stream()
                            .map(key -> new KeySql(table, key))
                            .map(
                                sql ->
                                    sql.readsWholeRow() ? "NULL, NULL" : sql.formatKeyColumns("t"))
                            .collect(joining(", ")),
                        addGeneratedColumns(source, generatedColumns)))
            .renderSql();
    return new KeyQuery(query, unknownRows);
  }

  /**
   * Tests for a generated column that ON CONFLICT needs before the rows are written. A diversion
   * must not change its value, and no trigger may change or skip a row before it is computed.
   */
  private boolean canPredictGenerated(Column column, Catalog catalog) {
    WriteRules rules = table.writeRules();
    return column.generation() == Column.Generation.COMPUTED
        && insert.onConflict() != null
        && !KeyColumns.dependsOnKey(table, column.name())
        && !SqlText.containsName(requireNonNull(column.defaultExpression()), "tableoid")
        && rules != null
        && rules.triggers().stream()
            .noneMatch(
                trigger -> trigger.isBefore() && trigger.events().contains(WriteRules.Event.INSERT))
        && KeyColumns.listInputs(table, column).stream()
            .allMatch(
                input ->
                    IntStream.range(0, rows.size())
                        .allMatch(rowIndex -> formatStoredValue(rowIndex, input, catalog) != null));
  }

  /** Tests whether an INSERT trigger can set one of the columns of {@code key}. */
  private boolean isAssignedByTrigger(GlobalUniqueKey key) {
    WriteRules rules = table.writeRules();
    return key.isAssignedImplicitly()
        && (rules == null
            || rules.triggers().stream()
                .anyMatch(
                    trigger ->
                        trigger.events().contains(WriteRules.Event.INSERT)
                            && !Collections.disjoint(trigger.assignedColumns(), key.columns())));
  }

  /** Returns the FROM entry {@code t} with the rows of {@code source} and {@code columns}. */
  private static String addGeneratedColumns(String source, List<Column> columns) {
    return columns.isEmpty()
        ? source
        : "(SELECT *, %s FROM %s) t"
            .formatted(
                columns.stream()
                    .map(
                        column ->
                            formatCast(requireNonNull(column.defaultExpression()), column)
                                + " AS "
                                + SqlText.quoteIdentifier(column.name()))
                    .collect(joining(", ")),
                source);
  }

  /** Makes ON CONFLICT read the shard key and routing ID that the client has proposed. */
  private String restoreExcludedKeys(int rowIndex) {
    var splicer = new Splicer(suffix);
    findExcludedKeys()
        .forEach(
            (span, name) -> {
              Column column =
                  table
                      .findColumn(name)
                      .orElseThrow(() -> createDiversionError("the whole row \"excluded\""));
              splicer.replaceSpan(span, formatProposedValue(rowIndex, column));
            });
    return splicer.renderSpan(new Span(0, suffix.length()));
  }

  /**
   * Returns the value of {@code excluded.column} for the shard key that the client has proposed.
   */
  private String formatProposedValue(int rowIndex, Column column) {
    if (column.generation() == Column.Generation.COMPUTED) {
      return formatEvaluation(
          formatCast(requireNonNull(column.defaultExpression()), column),
          KeyColumns.listInputs(table, column),
          input -> formatProposedValue(rowIndex, input));
    }
    String cell = KeyColumns.dependsOnKey(table, column.name()) ? findCell(rowIndex, column) : null;
    if (cell == null && column.name().equals(table.shardKey())) {
      throw createDiversionError("the generated value of excluded." + column.name());
    }
    return cell != null
        ? formatCast(cell, column)
        : "excluded." + SqlText.quoteIdentifier(column.name());
  }

  /** Returns a subquery for {@code expression} over a row that has the given {@code columns}. */
  private static String formatEvaluation(
      String expression, List<Column> columns, Function<Column, String> valueFormatter) {
    return "(SELECT %s FROM (SELECT %s) kiloshard_row)"
        .formatted(
            expression,
            columns.stream()
                .map(
                    column ->
                        valueFormatter.apply(column)
                            + " AS "
                            + SqlText.quoteIdentifier(column.name()))
                .collect(joining(", ")));
  }

  /** Returns the CHECK constraints that read a key which a diversion replaces in the row. */
  public List<WriteRules.Check> listKeyChecks(int rowIndex) {
    WriteRules rules = table.writeRules();
    // A generated ID is as arbitrary as the key that replaces it.
    return rules == null
        ? List.of()
        : rules.keyChecks().stream()
            .filter(
                check ->
                    listColumns(check).stream()
                        .flatMap(
                            column ->
                                Stream.concat(
                                    Stream.of(column),
                                    KeyColumns.listInputs(table, column).stream()))
                        .anyMatch(
                            column ->
                                KeyColumns.dependsOnKey(table, column.name())
                                    && findCell(rowIndex, column) != null))
            .toList();
  }

  /**
   * Returns a query for the names of the {@link #listKeyChecks} that the given rows violate with
   * their own keys, or null if there is no such constraint. Throws 0A000 if a diversion would show
   * in another way.
   */
  public @Nullable RenumberedSql formatDiversionCheck(
      Collection<Integer> rowIndexes, Catalog catalog) {
    boolean hasArbitraryKeys = rowIndexes.stream().allMatch(this::hasArbitraryKey);
    if (WriteReach.readsInsertedKey(
        catalog, table, trigger -> hasArbitraryKeys && hasNoLastingEffect(trigger))) {
      throw createDiversionError("a BEFORE INSERT trigger that reads the shard key");
    }
    var results = new StringJoiner(", ");
    for (int rowIndex : rowIndexes) {
      for (WriteRules.Check check : listKeyChecks(rowIndex)) {
        results.add(
            "(%s, %s)"
                .formatted(
                    SqlText.quoteLiteral(check.name()),
                    formatEvaluation(
                        check.expression(),
                        listColumns(check),
                        column -> formatCheckedValue(rowIndex, column, catalog))));
      }
    }
    return results.length() == 0
        ? null
        : new SqlTemplate(
                getWithClause()
                    + " SELECT name FROM (VALUES "
                    + results
                    + ") checks (name, passes) WHERE NOT passes LIMIT 1")
            .renderSql();
  }

  /** Tests whether the row's shard key and routing ID are generated IDs or random values. */
  private boolean hasArbitraryKey(int rowIndex) {
    return table.columns().stream()
        .filter(column -> KeyKind.findForColumn(table, column.name()) != null)
        .allMatch(
            column -> {
              String cell = findCell(rowIndex, column);
              return cell == null ? column.isIdentity() : RANDOM_UUID.matcher(cell).matches();
            });
  }

  /** Tests whether nothing that {@code trigger} computes for a conflicting row can be stored. */
  private boolean hasNoLastingEffect(WriteRules.Trigger trigger) {
    return trigger.access().reads().isEmpty()
        && trigger.access().writes().isEmpty()
        && findExcludedColumns().values().stream()
            .flatMap(name -> table.findColumn(name).stream())
            .flatMap(
                column ->
                    Stream.concat(Stream.of(column), KeyColumns.listInputs(table, column).stream()))
            .noneMatch(column -> trigger.assignedColumns().contains(column.name()));
  }

  private String formatCheckedValue(int rowIndex, Column column, Catalog catalog) {
    if (column.generation() == Column.Generation.COMPUTED) {
      return formatEvaluation(
          formatCast(requireNonNull(column.defaultExpression()), column),
          KeyColumns.listInputs(table, column),
          input -> formatCheckedValue(rowIndex, input, catalog));
    }
    // A diversion replaces the cells of the keys, so this is their only evaluation.
    String keyCell =
        KeyColumns.dependsOnKey(table, column.name()) ? findCell(rowIndex, column) : null;
    String value =
        keyCell != null
            ? formatCast(keyCell, column)
            : formatStoredValue(rowIndex, column, catalog);
    if (value == null
        || requireNonNull(table.writeRules()).triggers().stream()
            .anyMatch(
                trigger ->
                    trigger.events().contains(WriteRules.Event.INSERT)
                        && trigger.assignedColumns().contains(column.name()))) {
      throw createDiversionError(
          "a CHECK constraint on the shard key and the computed value of column \""
              + column.name()
              + '"');
    }
    return value;
  }

  private List<Column> listColumns(WriteRules.Check check) {
    return check.columns().stream().map(name -> table.findColumn(name).orElseThrow()).toList();
  }

  /** Returns those of {@link #findExcludedColumns} that a diversion changes. */
  private Map<Span, String> findExcludedKeys() {
    Map<Span, String> references = findExcludedColumns();
    references.values().removeIf(name -> !name.isEmpty() && !KeyColumns.dependsOnKey(table, name));
    return references;
  }

  /** Returns the column of each use of {@code excluded} in the suffix, or "" for a whole row. */
  private Map<Span, String> findExcludedColumns() {
    var references = new HashMap<Span, String>();
    for (var cursor = new TokenCursor(suffix); !cursor.isAtEnd(); cursor.next()) {
      if (cursor.isAt(".")) {
        // A column can have that name.
        cursor.next();
      } else if (cursor.peek().isIdentifier()
          && cursor.peek().value().equals("excluded")
          && (cursor.peek(1).is(".") || table.findColumn("excluded").isEmpty())) {
        String name =
            cursor.peek(1).is(".") && cursor.peek(2).isIdentifier() ? cursor.peek(2).value() : "";
        references.put(new Span(cursor.peek().start(), cursor.peek(2).end()), name);
      }
    }
    return references;
  }

  /** Returns null if the column gets its default. */
  private @Nullable String findCell(int rowIndex, Column column) {
    int index = insert.columns().indexOf(column.name());
    boolean isOverridden =
        "user".equals(insert.overriding()) && column.generation() != Column.Generation.NONE;
    Expression cell = index < 0 || isOverridden ? null : rows.get(rowIndex).cells().get(index);
    return cell == null || cell instanceof Expression.DefaultValue
        ? null
        : cell.span().getText(sql);
  }

  private Expression getCell(ValuesRow row, @Nullable String columnName) {
    return row.cells().get(insert.columns().indexOf(columnName));
  }

  private static String formatCast(String expression, Column column) {
    return "CAST((%s) AS %s)".formatted(expression, column.typeName())
        + (column.collation() == null
            ? ""
            : " COLLATE " + SqlText.quoteIdentifier(column.collation()));
  }

  public SqlException createDiversionError(String construct) {
    return SqlException.unsupported(
        construct
            + " is not supported when a row conflicts with one of another shard key in "
            + table.name(),
        "Name the needed columns and pass their values as parameters, or UPDATE by the unique key first.");
  }
}
