package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.routing.OpenPortals;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Span;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state that a cursor's expressions read outside its snapshot: the settings and, in a VOLATILE
 * function, the transaction's later writes. PostgreSQL evaluates a row at its FETCH, so a cursor
 * that reads ahead cannot continue once that state has changed.
 */
final class CursorInputs {
  private static final Map<String, Set<String>> KEYWORDS_BY_SETTING =
      Map.of(
          "role", Set.of("current_user", "current_role", "user"),
          "search_path", Set.of("current_schema", "current_schemas"),
          "timezone",
              Set.of(
                  "now",
                  "current_date",
                  "current_time",
                  "current_timestamp",
                  "localtime",
                  "localtimestamp",
                  "timestamptz",
                  "to_timestamp"));

  private final StatementText text;
  private final Catalog catalog;
  private final List<String> searchPath;
  private final Map<String, String> startValues;

  /** The values that the query's text has received from the proxy. */
  private final Map<String, @Nullable String> suppliedValues;

  private final OpenPortals portals;
  private TableSet changedTables = TableSet.EMPTY;
  private @Nullable Analysis analysis;

  /** The state that the last check has accepted, apart from {@code changedTables}. */
  private Map<String, String> acceptedValues;

  /** Must be called when the statement {@code text} has returned its first batch. */
  CursorInputs(Session session, StatementText text) {
    this.text = text;
    catalog = session.getGateway().getCatalog();
    searchPath = session.getSearchPath();
    startValues = getShardValues(session);
    acceptedValues = startValues;
    suppliedValues = SettingCalls.findReadValues(session, text);
    portals = session.getGateway().getOpenPortals();
  }

  void recordChanges(TableSet tables) {
    changedTables = changedTables.union(tables);
  }

  /** Makes the shards evaluate the cursor's further rows under the session's current settings. */
  CompletableFuture<?> applySettings(Session session) {
    return session.getGateway().applySettings(portals.transactionShardIds());
  }

  /** Returns the 0A000 error for a change that the unread rows would miss, or null. */
  @Nullable SqlException findMissedChange(Session session) {
    for (var entry : suppliedValues.entrySet()) {
      if (!Objects.equals(entry.getValue(), SettingCommands.findLocalValue(session, entry.getKey()))
          && getAnalysis().writes().isEmpty()) {
        return createSettingError(entry.getKey());
      }
    }
    Map<String, String> values = getShardValues(session);
    if (portals.evaluatesOnDemand()
        || changedTables.isEmpty() && values.equals(acceptedValues)
        || !text.isAnalyzableQuery()) {
      return null;
    }
    Analysis query = getAnalysis();
    // PostgreSQL too runs a statement with a write to its end at once.
    if (!query.writes().isEmpty()) {
      return null;
    }
    for (var call : query.routineCalls().getCalls()) {
      if (readsChangedTable(call.routine())) {
        return createError(
            "a write to a table that its VOLATILE function " + call.routine().name() + " reads",
            "Write before the cursor is opened, or declare the function STABLE.");
      }
    }
    List<String> names =
        Stream.concat(startValues.keySet().stream(), values.keySet().stream())
            .filter(name -> !Objects.equals(findValue(startValues, name), findValue(values, name)))
            .filter(name -> readsSetting(query, name))
            .toList();
    if (!names.isEmpty()) {
      return createSettingError(names.getFirst());
    }
    changedTables = TableSet.EMPTY;
    acceptedValues = values;
    return null;
  }

  private boolean readsChangedTable(Routine routine) {
    return routine.readsTables()
        && !routine.isDeclaredStable()
        && changedTables.intersects(
            TableSet.of(routine.access() == null ? null : routine.access().reads()));
  }

  private boolean readsSetting(Analysis query, String name) {
    Routine.SettingUse use =
        text.mayReadProxySetting() ? Routine.SettingUse.ANY : query.routineCalls().findSettingUse();
    if (use == Routine.SettingUse.ANY && name.contains(".")
        || use != Routine.SettingUse.NONE
            && (KEYWORDS_BY_SETTING.containsKey(name) || OutputSettings.isOutputSetting(name))) {
      return true;
    }
    String sql = query.sql().toLowerCase(Locale.ROOT);
    Set<String> keywords = KEYWORDS_BY_SETTING.getOrDefault(name, Set.of());
    return SqlText.containsName(sql, "current_setting") && sql.contains("'" + name + "'")
        || Lexer.tokenize(query.sql()).stream()
            .anyMatch(token -> keywords.stream().anyMatch(token::is))
        || mayComputeWithSetting(query, name);
  }

  /**
   * Tests for an expression over a column whose type depends on output setting {@code name}. The
   * column of a subquery can have any type of the query's tables.
   */
  private static boolean mayComputeWithSetting(Analysis query, String name) {
    List<Block> blocks =
        query.root().getSubtreeSources().stream().map(Source::getBlock).distinct().toList();
    if (blocks.stream()
        .flatMap(block -> block.getSources().stream())
        .flatMap(source -> source.getReferencedColumns().stream())
        .noneMatch(column -> isAffected(column, name))) {
      return false;
    }
    Set<Span> plainSpans =
        Stream.concat(
                blocks.stream()
                    .flatMap(block -> Stream.of(block.getOutputTerms(), block.getSortTerms()))
                    .flatMap(List::stream)
                    .map(Term::expression)
                    .filter(Objects::nonNull)
                    .map(CursorInputs::unwrapArray),
                blocks.stream()
                    .flatMap(block -> block.getAggregates().stream())
                    .filter(call -> call.getName().equals("count"))
                    .flatMap(call -> call.arguments().stream()))
            .map(Expression::span)
            .collect(Collectors.toSet());
    return blocks.stream()
        .flatMap(block -> block.getReferences().entrySet().stream())
        .filter(reference -> !plainSpans.contains(reference.getKey()))
        .map(Map.Entry::getValue)
        .anyMatch(column -> column.findDefinition() == null || isAffected(column, name));
  }

  /** An array of one element converts no value. */
  private static Expression unwrapArray(Expression expression) {
    return expression instanceof Expression.Operation operation
            && operation.operator() == Expression.Operator.ARRAY
            && operation.operands().size() == 1
        ? operation.operands().getFirst()
        : expression;
  }

  private static boolean isAffected(SourceColumn column, String name) {
    Column definition = column.findDefinition();
    return definition != null && OutputSettings.affectsType(name, definition.typeOid());
  }

  private Analysis getAnalysis() {
    if (analysis == null) {
      analysis =
          ViewExpander.analyzeExpansion(
              Analysis.analyzeStatement(
                  text.sql(), Parser.parseStatement(text.sql()), catalog, searchPath),
              searchPath);
    }
    return analysis;
  }

  private static Map<String, String> getShardValues(Session session) {
    return session.getSettingValues().getShardSettings(false).getValues();
  }

  /** A rollback leaves a custom parameter defined, with its default. */
  private static @Nullable String findValue(Map<String, String> values, String name) {
    return SessionSettings.DEFAULT_VALUE.equals(values.get(name)) ? null : values.get(name);
  }

  private static SqlException createSettingError(String name) {
    return createError(
        "a change of parameter \"" + name + "\", which its expressions can read",
        "Set the parameter before the cursor is opened, or restore its value before the fetch.");
  }

  private static SqlException createError(String change, String hint) {
    return SqlException.unsupported(
        "a cursor whose rows are read ahead cannot continue after " + change, hint);
  }
}
