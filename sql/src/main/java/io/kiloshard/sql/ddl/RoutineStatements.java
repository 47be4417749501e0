package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableAccess;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.ActivityNames;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the SQL statements of one function stay in a bucket. Each variable that holds a key
 * of that bucket becomes a parameter, so that the planner's analysis finds the tables it confines.
 */
final class RoutineStatements {
  /** A variable, such as {@code new.buyer_id}, and the ways in which it can give the bucket. */
  record KeyVariable(List<List<String>> spellings, Set<KeyKind> kinds) {}

  /** Above any argument number, so that the function's own {@code $n} are no keys. */
  private static final int FIRST_KEY_NUMBER = 101;

  private final Catalog catalog;
  private final Set<String> sequenceNames;
  private final RoutineDefinition definition;
  private final List<KeyVariable> keys;

  /** The schemas in which no unqualified name is looked up. */
  private final Set<String> excludedSchemas;

  /** The statements that read views, with the views' queries in place. */
  final List<String> expandedTexts = new ArrayList<>();

  private boolean usesKeyName;
  TableAccess access = TableAccess.NONE;
  boolean readsTables;
  boolean writesTables;
  boolean usesHome;
  boolean usesBucket;
  boolean isVolatile;
  boolean callsVolatileReader;
  Routine.SettingUse settingUse = Routine.SettingUse.NONE;
  @Nullable String refusalReason;

  RoutineStatements(
      Catalog catalog,
      Set<String> sequenceNames,
      RoutineDefinition definition,
      List<KeyVariable> keys,
      Set<String> excludedSchemas) {
    this.excludedSchemas = excludedSchemas;
    this.catalog = catalog;
    this.sequenceNames = sequenceNames;
    this.definition = definition;
    this.keys = keys;
  }

  void analyzeStatement(String text) {
    try {
      Set<String> names =
          Lexer.tokenize(text).stream().map(Token::value).collect(Collectors.toSet());
      List<Table> namedTables =
          catalog.tables().stream().filter(table -> names.contains(table.name().name())).toList();
      String sql = replaceKeys(text, namedTables);
      Statement statement = Parser.parseStatement(sql);
      for (List<String> searchPath : listSearchPaths(names)) {
        Analysis analysis = Analysis.analyzeStatement(sql, statement, catalog, searchPath);
        String expandedSql = ViewExpander.expandForAnalysis(analysis, catalog, searchPath).sql();
        if (!expandedSql.equals(sql)) {
          expandedTexts.add(expandedSql);
        }
        if (!definition.isPlpgsql() && usesKeyName && mayHideArguments(analysis)) {
          refusalReason =
              "names its key argument where a column could have that name; write its number, such as $1";
        }
        checkAnalysis(
            Analysis.analyzeStatement(
                expandedSql, Parser.parseStatement(expandedSql), catalog, searchPath));
      }
    } catch (SqlException error) {
      refusalReason = "has a statement that is not supported (" + error.getMessage() + ")";
    }
  }

  /**
   * Without a setting of its own, a function resolves names in any schema that its caller chooses.
   */
  private List<List<String>> listSearchPaths(Set<String> names) {
    if (definition.searchPath() != null) {
      List<String> setting =
          Lexer.tokenize(definition.searchPath()).stream()
              .filter(Token::isIdentifier)
              .map(Token::value)
              .toList();
      return Stream.concat(
              Stream.of(setting),
              definition.userSchemas().stream()
                  .map(
                      user ->
                          setting.stream()
                              .map(name -> name.equals("$user") ? user : name)
                              .toList()))
          .distinct()
          .toList();
    }
    List<TableName> relations = listRelations(catalog, names);
    access =
        access.addAccess(
            new TableAccess(
                Set.of(),
                Set.of(),
                relations.stream()
                    .filter(name -> excludedSchemas.contains(name.schema()))
                    .collect(Collectors.toSet())));
    List<String> schemas =
        relations.stream()
            .map(TableName::schema)
            .filter(schema -> !excludedSchemas.contains(schema))
            .distinct()
            .toList();
    return schemas.isEmpty()
        ? List.of(List.of())
        : schemas.stream()
            .map(first -> Stream.concat(Stream.of(first), schemas.stream()).toList())
            .toList();
  }

  /** Returns the tables and views of all schemas that have one of {@code names}. */
  static List<TableName> listRelations(Catalog catalog, Set<String> names) {
    return Stream.concat(
            catalog.tables().stream().map(Table::name), catalog.views().stream().map(View::name))
        .filter(name -> names.contains(name.name()))
        .toList();
  }

  private String replaceKeys(String sql, List<Table> namedTables) {
    usesKeyName = false;
    var splicer = new Splicer(sql);
    var cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd()) {
      int start = cursor.peek().start();
      var name = new ArrayList<String>();
      do {
        Token token = cursor.next();
        name.add(
            token.isIdentifier()
                ? token.value()
                : token.kind() == TokenKind.PARAMETER ? "$" + token.value() : "");
      } while (cursor.acceptTokens("."));
      // In the language SQL, a column hides an argument of the same name.
      boolean mayBeColumn =
          name.size() == 1
              && namedTables.stream()
                  .anyMatch(table -> table.findColumn(name.getFirst()).isPresent());
      for (int index = 0; index < keys.size(); index++) {
        if (!mayBeColumn && keys.get(index).spellings().contains(name)) {
          usesKeyName |= !name.getFirst().startsWith("$");
          splicer.replaceSpan(
              new Span(start, cursor.getPreviousEnd()), "$" + (FIRST_KEY_NUMBER + index));
        }
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** The columns of a view or a function are not known here. */
  private static boolean mayHideArguments(Analysis analysis) {
    return analysis.root().getSubtreeSources().stream()
        .anyMatch(
            source ->
                source.getView() != null || source.getItem() instanceof FromItem.FunctionTable);
  }

  private void checkAnalysis(Analysis analysis) {
    ActivityNames.checkUnused(analysis);
    for (Source source : analysis.root().getSubtreeSources()) {
      Table table = source.getTable();
      boolean isInsertTarget = source.getBlock().getStatement() instanceof Insert;
      readsTables |= table != null;
      if (table != null) {
        Set<TableName> names = Set.of(table.name());
        access =
            access.addAccess(
                new TableAccess(
                    source.isPlainInsertTarget() ? Set.of() : names,
                    source.isWriteTarget() ? names : Set.of(),
                    Set.of()));
      }
      usesHome |= table == null ? isHomeRelation(source) : table.kind() == Table.Kind.UNSHARDED;
      usesBucket |= source.isDistributed();
      if (table != null
          && table.isDistributed()
          && !isInsertTarget
          && !isConfined(source.getConstraint())) {
        refusalReason =
            "does not restrict table " + table.name() + " to the shard key of its row or argument";
      }
      if (table != null
          && table.kind() == Table.Kind.REFERENCE
          && analysis.lockingBlocks().contains(source.getBlock())) {
        refusalReason = "locks rows of reference table " + table.name();
      }
    }
    writesTables |= !analysis.writes().isEmpty() || !analysis.lockingBlocks().isEmpty();
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      if (table != null) {
        checkWrite(write.getStatement(), table);
      }
    }
  }

  /** Any other name is a table that does not exist yet. Each schema change repeats the analysis. */
  private boolean isHomeRelation(Source source) {
    String name = source.getSystemRelationName();
    return !name.isEmpty()
        && (name.startsWith("pg_")
            || sequenceNames.contains(name)
            || ((FromItem.TableReference) source.getItem())
                .names()
                .getFirst()
                .matches("information_schema|kiloshard"));
  }

  private boolean isConfined(BucketConstraint constraint) {
    return switch (constraint) {
      case BucketConstraint.Key key -> isKey(key.value(), key.kind());
      case BucketConstraint.Intersection intersection ->
          intersection.parts().stream().anyMatch(this::isConfined);
      case BucketConstraint.Union union -> union.parts().stream().allMatch(this::isConfined);
      default -> false;
    };
  }

  private boolean isKey(@Nullable KeyValue value, KeyKind kind) {
    int index =
        value instanceof KeyValue.Parameter parameter
            ? parameter.index() + 1 - FIRST_KEY_NUMBER
            : -1;
    return index >= 0 && index < keys.size() && keys.get(index).kinds().contains(kind);
  }

  private void checkWrite(Statement write, Table table) {
    if (table.kind() == Table.Kind.REFERENCE) {
      refusalReason = "writes reference table " + table.name();
    }
    if (!table.escrowColumns().isEmpty()) {
      refusalReason = "writes table " + table.name() + ", which has an escrow column";
    }
    List<String> assigned =
        write.getAssignments().stream()
            .flatMap(assignment -> assignment.columns().stream())
            .toList();
    Predicate<List<String>> isChanged =
        columns -> write instanceof Insert || !Collections.disjoint(columns, assigned);
    if (table.globalIndexes().stream().anyMatch(index -> isChanged.test(index.columns()))
        || table.globalUniqueKeys().stream()
            .anyMatch(
                key ->
                    isChanged.test(key.columns())
                        || key.isAssignedImplicitly() && !assigned.isEmpty())) {
      refusalReason = "changes a global index or a global unique key of table " + table.name();
    }
    for (Assignment assignment : write.getAssignments()) {
      if (assignment.columns().stream()
              .anyMatch(column -> KeyKind.findForColumn(table, column) != null)
          || assignment.value().containsMatch(Expression.DefaultValue.class::isInstance)) {
        refusalReason = "assigns DEFAULT, a shard key or a routing ID in table " + table.name();
      }
    }
    if (write instanceof Insert insert) {
      listRows(insert).forEach(cells -> checkRow(insert, cells, table));
    }
  }

  /** A row whose cells are not known has none. */
  private static List<List<Expression>> listRows(Insert insert) {
    Query source = insert.source();
    return switch (source == null || "user".equals(insert.overriding()) ? null : source.body()) {
      case QueryBody.Values values -> values.rows().stream().map(ValuesRow::cells).toList();
      case QueryBody.Select select ->
          List.of(select.items().stream().map(SelectItem::expression).toList());
      case null, default -> List.of(List.of());
    };
  }

  private void checkRow(Insert insert, List<Expression> allCells, Table table) {
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().map(Column::name).toList()
            : insert.columns();
    // The positions after a star are unknown.
    List<Expression> cells =
        allCells.stream()
            .takeWhile(
                cell ->
                    !(cell instanceof Expression.Star
                        || cell instanceof Expression.FieldSelection field
                            && field.field() == null))
            .toList();
    for (Column column : table.columns()) {
      int index = names.indexOf(column.name());
      Expression cell = index >= 0 && index < cells.size() ? cells.get(index) : null;
      KeyKind kind = KeyKind.findForColumn(table, column.name());
      if ((cell == null || cell instanceof Expression.DefaultValue)
          && InsertDefaults.needsWrittenDefault(table, column)) {
        refusalReason =
            "leaves column \"%s\" of table %s to a default that needs a proxy"
                .formatted(column.name(), table.name());
      } else if (kind != null
          && (cell == null || !isKey(KeyValue.extractValue(cell, kind), kind))) {
        refusalReason =
            "inserts into table " + table.name() + " without the shard key of its row or argument";
      }
    }
  }
}
