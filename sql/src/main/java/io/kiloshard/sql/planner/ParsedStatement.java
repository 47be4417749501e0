package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.PlanDependencies;
import io.kiloshard.sql.rewrite.InternalObjects;
import io.kiloshard.sql.rewrite.LiteralExtractor;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.kiloshard.sql.rewrite.NowLiterals;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Token;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One text on its way through the planner. It is tokenized, parsed and analyzed at most once. */
public final class ParsedStatement {
  private final String sql;
  private final int[] declaredTypes;
  private final Catalog catalog;
  private final List<String> searchPath;
  private @Nullable List<Token> tokens;
  private @Nullable Statement statement;
  private @Nullable Analysis analysis;
  private boolean keepsLiterals;

  /** Missing and zero entries of {@code declaredTypes} are inferred. */
  public ParsedStatement(
      String sql, int[] declaredTypes, Catalog catalog, List<String> searchPath) {
    this.sql = sql;
    this.declaredTypes = declaredTypes;
    this.catalog = catalog;
    this.searchPath = searchPath;
  }

  String getSql() {
    return sql;
  }

  int[] getDeclaredTypes() {
    return declaredTypes;
  }

  List<Token> getTokens() {
    if (tokens == null) {
      tokens = Lexer.tokenize(sql);
    }
    return tokens;
  }

  Statement getStatement() {
    if (statement == null) {
      statement = Parser.parseStatement(sql, getTokens());
    }
    return statement;
  }

  Analysis getAnalysis() {
    if (analysis == null) {
      analysis = Analysis.analyzeStatement(sql, getStatement(), declaredTypes, catalog, searchPath);
    }
    return analysis;
  }

  PlanDependencies findDependencies() {
    try {
      return PlanDependencies.findDependencies(getAnalysis(), getTokens());
    } catch (SqlException e) {
      // As with MERGE, only the rewritten text can be analyzed.
      return PlanDependencies.UNKNOWN;
    }
  }

  int countParameters() {
    return Math.max(declaredTypes.length, Lexer.findParameters(getTokens()).length());
  }

  /** Returns the number of a parameter that a rewrite adds. */
  int getNextParameterNumber() {
    return countParameters() + 1;
  }

  /**
   * Returns the template that can replace {@code sql} before any other rewrite, under any catalog.
   * Returns null if there is none, or if {@code sql} is invalid.
   */
  public static @Nullable LiteralTemplate findSharedTemplate(String sql) {
    return findSharedTemplate(sql, null);
  }

  /** The same, with the nested literals whose spans pass {@code nestedFilter}. */
  public static @Nullable LiteralTemplate findSharedTemplate(
      String sql, @Nullable Predicate<Span> nestedFilter) {
    try {
      var parsed =
          new ParsedStatement(sql, new int[0], Catalog.createInitial(List.of()), List.of());
      return parsed.allowsSharedTemplate() && parsed.countParameters() == 0
          ? LiteralExtractor.extractLiterals(sql, parsed.getStatement(), nestedFilter)
          : null;
    } catch (SqlException reportedByPlanner) {
      return null;
    }
  }

  @Nullable LiteralTemplate findSharedTemplate() {
    return allowsSharedTemplate() ? extractTemplate() : null;
  }

  private boolean allowsSharedTemplate() {
    return !getTokens().isEmpty() && !getTokens().getFirst().is("explain") && !needsLiterals();
  }

  /** Makes the literals stay, because parameters would mean something else. */
  ParsedStatement withoutTemplate() {
    keepsLiterals = true;
    return this;
  }

  @Nullable LiteralTemplate extractTemplate() {
    return !keepsLiterals && countParameters() == 0
        ? LiteralExtractor.extractLiterals(sql, getStatement())
        : null;
  }

  /** The rewrites of "now" and of system objects look at literals. */
  boolean needsLiterals() {
    for (Token token : getTokens()) {
      if (token.isIdentifier()
          && (token.value().startsWith("pg_") || InternalObjects.isFiltered(token.value()))) {
        return true;
      }
    }
    return NowLiterals.containsLiteral(getTokens());
  }
}
