package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.ActivityNames;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replaces views by their queries, so that the planner sees the tables that they read. */
public final class ViewExpander {
  static final String TEXT_CAST = "::pg_catalog.text";

  private ViewExpander() {}

  /**
   * A statement without views, and the views at any depth that it replaces.
   *
   * @param ambiguousAliases the names of views in FROM that are used as a whole row or as a column
   *     of a relation whose columns are unknown; see {@link AmbiguousViewRows}
   */
  public record Expansion(String sql, Set<TableName> views, Set<String> ambiguousAliases) {}

  /** The entry of FROM that replaces a view. */
  private record Subquery(String alias, String text) {}

  /**
   * Returns a statement that a shard can run instead of {@code original}.
   *
   * @param rowAliases the ambiguous names that are known to mean whole rows
   */
  public static Expansion expandViews(
      Analysis original, Catalog catalog, List<String> searchPath, Set<String> rowAliases) {
    Expansion expansion = expandLevels(original, catalog, searchPath, rowAliases);
    checkOperators(expansion, catalog, searchPath);
    return expansion;
  }

  /** Returns a statement that reads the same tables as {@code original}, which writes no view. */
  public static Expansion expandForAnalysis(
      Analysis original, Catalog catalog, List<String> searchPath) {
    if (writesView(original)) {
      throw SqlException.unsupported(
          "writing to a view is not supported in this position", "Write to its tables.");
    }
    return expandLevels(original, catalog, searchPath, Set.of());
  }

  public static boolean writesView(Analysis analysis) {
    return analysis.writes().stream()
        .anyMatch(write -> write.getSources().getFirst().getView() != null);
  }

  private static Expansion expandLevels(
      Analysis original, Catalog catalog, List<String> searchPath, Set<String> rowAliases) {
    var views = new HashSet<TableName>();
    var ambiguousAliases = new HashSet<String>();
    Analysis analysis = original;
    var level = new HashMap<Subquery, TableName>();
    for (String sql = expandLevel(analysis, level);
        sql != null;
        sql = expandLevel(analysis, level)) {
      analysis = Analysis.analyzeStatement(sql, Parser.parseStatement(sql), catalog, searchPath);
      String typedSql = restoreRowTypes(analysis, level, rowAliases, ambiguousAliases);
      if (!typedSql.equals(sql)) {
        analysis =
            Analysis.analyzeStatement(
                typedSql, Parser.parseStatement(typedSql), catalog, searchPath);
      }
      views.addAll(level.values());
      level.clear();
    }
    return new Expansion(analysis.sql(), views, ambiguousAliases);
  }

  /** Returns the analysis of the result of {@link #expandForAnalysis}. */
  public static Analysis analyzeExpansion(Analysis original, List<String> searchPath) {
    Catalog catalog = original.catalog();
    String sql = expandForAnalysis(original, catalog, searchPath).sql();
    return sql.equals(original.sql())
        ? original
        : Analysis.analyzeStatement(sql, Parser.parseStatement(sql), catalog, searchPath);
  }

  /**
   * Expands one level of views, and adds them to {@code views}. Returns null if the statement uses
   * none.
   */
  private static @Nullable String expandLevel(Analysis analysis, Map<Subquery, TableName> views) {
    var splicer = new Splicer(analysis.sql());
    // A WITH entry is bound once for each reference to it.
    var expandedSpans = new HashSet<Span>();
    for (Block write : analysis.writes()) {
      Source target = write.getSources().getFirst();
      View view = target.getView();
      if (view != null && expandedSpans.add(target.getItem().span())) {
        views.put(
            new Subquery(target.getItem().getVisibleName(), view.name().toSql()), view.name());
        new ViewTarget(analysis, write, view).replaceTarget(splicer);
      }
    }
    for (Source source : analysis.root().getSubtreeSources()) {
      View view = source.getView();
      if (view != null && expandedSpans.add(source.getItem().span())) {
        analysis.checkRowTypeUnused(source);
        views.put(
            new Subquery(source.getItem().getVisibleName(), '(' + view.query() + ')'), view.name());
        replaceRelation(splicer, source, view.query());
      }
    }
    if (expandedSpans.isEmpty()) {
      return null;
    }
    analysis.root().getSubtreeSources().forEach(ViewExpander::checkExpandable);

    removeColumnSchemas(
        splicer, analysis, source -> source.getView() == null ? null : source.getView().name());
    return splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  /**
   * Casts the whole rows of the subqueries in {@code views}, which have the type record, and adds
   * to {@code ambiguousAliases}.
   */
  private static String restoreRowTypes(
      Analysis analysis,
      Map<Subquery, TableName> views,
      Set<String> rowAliases,
      Set<String> ambiguousAliases) {
    String sql = analysis.sql();
    var splicer = new Splicer(sql);
    var replacedSpans = new HashSet<Span>();
    for (Source source : analysis.root().getSubtreeSources()) {
      TableName view =
          source.getItem() instanceof FromItem.DerivedTable table
              ? views.get(new Subquery(table.getVisibleName(), table.querySpan().getText(sql)))
              : null;
      if (view == null) {
        continue;
      }
      if (rowAliases.contains(source.getItem().getVisibleName())) {
        source.confirmRowReferences();
      } else if (!source.getPossibleRowReferences().isEmpty()) {
        ambiguousAliases.add(source.getItem().getVisibleName());
      }
      String row = SqlText.quoteIdentifier(source.getItem().getVisibleName()) + ".*";
      if (source.getBlock().getGroupings().stream()
          .anyMatch(key -> groupsByWholeRow(key, source))) {
        restoreGroupedRowType(analysis, splicer, source, row, view, replacedSpans);
        continue;
      }
      for (Span span : source.getRowReferences()) {
        if (replacedSpans.add(span)) {
          splicer.replaceSpan(span, formatRowCast(row, view));
        }
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /** The cast alone would turn an outer join's NULL into a row of NULLs. */
  static String formatRowCast(String row, TableName view) {
    return "CASE WHEN pg_catalog.num_nulls(%1$s) = 1 THEN NULL ELSE (%1$s)::%2$s END"
        .formatted(row, view.toSql());
  }

  /**
   * A direct cast reads the columns, which are not grouped. So the row stays the grouping term and
   * the argument of GROUPING, and its other uses get a cast through text.
   */
  private static void restoreGroupedRowType(
      Analysis analysis,
      Splicer splicer,
      Source source,
      String row,
      TableName view,
      Set<Span> replacedSpans) {
    Block block = source.getBlock();
    for (Block.Grouping key : block.getGroupings()) {
      if (groupsByWholeRow(key, source) && replacedSpans.add(key.span())) {
        splicer.replaceSpan(key.span(), row);
      }
    }
    for (Analysis.Conversion conversion : analysis.conversions()) {
      if (conversion.expression() instanceof Expression.FunctionCall call
          && call.getName().equals("grouping")) {
        call.arguments().stream()
            .map(Expression::span)
            .filter(source.getRowReferences()::contains)
            .forEach(replacedSpans::add);
      }
    }
    for (Span span : source.getRowReferences()) {
      if (replacedSpans.add(span)) {
        splicer.replaceSpan(span, "((" + row + ")" + TEXT_CAST + "::" + view.toSql() + ")");
      }
    }
  }

  /** Beside unknown columns, the binder leaves open whether a name in GROUP BY means an output. */
  private static boolean groupsByWholeRow(Block.Grouping key, Source source) {
    if (key.outputIndex() >= 0) {
      Block.Output output = source.getBlock().getOutputs().get(key.outputIndex());
      if (output.name().equals(source.getItem().getVisibleName())) {
        return isWholeRow(output.term(), source);
      }
    }
    return isWholeRow(key.term(), source);
  }

  private static boolean isWholeRow(Term term, Source source) {
    return term.expression() instanceof Expression.Star star
        ? star.qualifier().equals(List.of(source.getItem().getVisibleName()))
        : term.expression() != null && source.getRowReferences().contains(term.expression().span());
  }

  private static void checkExpandable(Source source) {
    if (source.getView() != null && ((FromItem.TableReference) source.getItem()).isSampled()) {
      throw SqlException.unsupported(
          "TABLESAMPLE cannot be applied to a view", "Sample its table.");
    }
    // A view's query names system relations without their schema.
    if (source.getBlock().getStatement().with().stream()
        .anyMatch(entry -> entry.name().startsWith("pg_"))) {
      throw SqlException.unsupported(
          "a WITH query whose name starts with pg_ is not supported together with a view",
          "Rename it.");
    }
  }

  /**
   * ORMs write {@code schema.relation.column}, but a subquery's alias has no schema. This removes
   * it for each relation that {@code nameFinder} names, unless another has the same visible name.
   */
  public static void removeColumnSchemas(
      Splicer splicer, Analysis analysis, Function<Source, @Nullable TableName> nameFinder) {
    var relationsByVisibleName = new HashMap<String, Optional<TableName>>();
    for (Source source : analysis.root().getSubtreeSources()) {
      FromItem.Alias alias = source.getItem().alias();
      if (alias != null) {
        relationsByVisibleName.put(alias.name(), Optional.empty());
      } else if (source.getItem() instanceof FromItem.TableReference reference) {
        relationsByVisibleName.merge(
            reference.getVisibleName(),
            Optional.ofNullable(nameFinder.apply(source)),
            (first, second) -> first.equals(second) ? first : Optional.empty());
      }
    }
    removeColumnSchemas(
        splicer,
        analysis.sql(),
        name -> Optional.of(name).equals(relationsByVisibleName.get(name.name())));
  }

  public static void removeColumnSchemas(
      Splicer splicer, String sql, Predicate<TableName> isReplaced) {
    for (var cursor = new TokenCursor(sql); !cursor.isAtEnd(); cursor.next()) {
      var name = new TableName(cursor.peek().value(), cursor.peek(2).value());
      // The schema cannot be left out after the name of the database.
      if (cursor.peek(1).is(".")
          && cursor.peek(3).is(".")
          && isReplaced.test(name)
          && !sql.startsWith(".", cursor.peek().start() - 1)) {
        splicer.replaceSpan(new Span(cursor.peek().start(), cursor.peek(2).start()), "");
      }
    }
  }

  /**
   * Throws 0A000 if a shard would choose other operators for {@code expansion} than its views have.
   */
  private static void checkOperators(
      Expansion expansion, Catalog catalog, List<String> searchPath) {
    for (View view : catalog.views()) {
      if (expansion.views().contains(view.name())
          && !searchPath.containsAll(view.operatorSchemas())) {
        throw SqlException.unsupported(
            "view %s is not supported unless search_path has schema %s, whose operator = it uses"
                .formatted(view.name(), String.join(", ", view.operatorSchemas())),
            "Add the schema to search_path, or write = instead of USING, CASE, NULLIF and IS DISTINCT FROM in the view.");
      }
    }
  }

  /** Throws 0A000 for a view that no statement could read. */
  public static void checkSupported(View view, Catalog catalog) {
    try {
      ActivityNames.checkUnused(
          Analysis.analyzeStatement(
              view.query(), Parser.parseStatement(view.query()), catalog, List.of()));
    } catch (SqlException error) {
      throw SqlException.unsupported(
          "the query of view " + view.name() + " is not supported: " + error.getMessage(),
          "See docs/sql.md for the supported statements.");
    }
  }

  static void replaceRelation(Splicer splicer, Source source, String query) {
    var reference = (FromItem.TableReference) source.getItem();
    QueryBody.Select select = source.getBlock().getSelect();
    if (select != null) {
      select.expandTableCommand(splicer);
    }
    List<String> columnNames =
        reference.alias() == null ? List.of() : reference.alias().columnNames();
    splicer.replaceSpan(
        reference.span(),
        "("
            + query
            + ") AS "
            + source.getQualifier()
            + SqlText.formatColumnList(columnNames.stream()));
  }
}
