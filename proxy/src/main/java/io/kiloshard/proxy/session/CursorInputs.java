package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.routing.OpenPortals;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.rewrite.ViewExpander;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
          "search_path", Set.of("current_schema", "current_schemas"));

  /** These return one of their arguments, or do not read its value. */
  private static final Set<String> NEUTRAL_FUNCTIONS =
      Set.of("count", "min", "max", "coalesce", "greatest", "least", "array_agg");

  private final StatementText text;
  private final Catalog catalog;
  private final List<String> searchPath;
  private final Map<String, String> startValues;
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
    Map<String, String> values = getShardValues(session);
    if (portals.evaluatesOnDemand()
        || changedTables.isEmpty() && values.equals(acceptedValues)
        || !text.isQuery()) {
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
            .filter(name -> !Objects.equals(startValues.get(name), values.get(name)))
            .filter(name -> readsSetting(query, name))
            .toList();
    if (!names.isEmpty()) {
      return createError(
          "a change of parameter \"" + names.getFirst() + "\", which its expressions can read",
          "Set the parameter before the cursor is opened, or restore its value before the fetch.");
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
        || query.conversions().stream().anyMatch(conversion -> convertsColumn(conversion, name));
  }

  /** Tests for a cast or call over a column whose text depends on setting {@code name}. */
  private static boolean convertsColumn(Analysis.Conversion conversion, String name) {
    Expression expression = conversion.expression();
    return !(expression instanceof Expression.FunctionCall call
            && NEUTRAL_FUNCTIONS.contains(call.getName()))
        && conversion.block().getReferences().entrySet().stream()
            .anyMatch(
                reference -> {
                  Column column = reference.getValue().findDefinition();
                  return column != null
                      && expression.span().contains(reference.getKey())
                      && OutputSettings.affectsType(name, column.typeOid());
                });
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

  private static SqlException createError(String change, String hint) {
    return SqlException.unsupported(
        "a cursor whose rows are read ahead cannot continue after " + change, hint);
  }
}
