package io.kiloshard.sql.rewrite;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.ActivityNames;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the views and functions of {@link ActivityNames} read a JSON parameter. */
public final class ActivityRelations {
  /** {@code runsOnAnyShard} tells whether the statement needs nothing but system catalogs. */
  public record Rewrite(String sql, Set<ActivitySection> sections, boolean runsOnAnyShard) {}

  private final String parameter;
  private final Set<ActivitySection> sections = EnumSet.noneOf(ActivitySection.class);

  private ActivityRelations(int parameterNumber) {
    parameter = "$" + parameterNumber;
  }

  /** Returns null if the statement uses none of them. */
  public static @Nullable Rewrite rewriteStatement(Analysis analysis, int parameterNumber) {
    if (!analysis.hasFeature(Analysis.Feature.READS_ACTIVITY)
        && !analysis.hasFeature(Analysis.Feature.SHARD_LOCAL_VALUE)) {
      return null;
    }
    var rewrite = new ActivityRelations(parameterNumber);
    String sql = rewrite.replaceRelations(analysis);
    sql =
        Objects.requireNonNullElse(
            CallReplacer.replaceAll(sql, Lexer.tokenize(sql), rewrite::replaceCall), sql);
    if (sql.equals(analysis.sql())) {
      return null;
    }
    List<Source> sources = analysis.root().getSubtreeSources();
    // Each shard would evaluate the call, also for rows that a LIMIT then discards.
    if (rewrite.sections.contains(ActivitySection.SIGNALS)
        && sources.stream().anyMatch(Source::isDistributed)) {
      throw SqlException.unsupported(
          "pg_cancel_backend and pg_terminate_backend are not supported in a statement on a sharded table",
          "Select the PIDs first, and pass them as an array to unnest.");
    }
    return new Rewrite(
        sql,
        Set.copyOf(rewrite.sections),
        !analysis.hasFeature(Analysis.Feature.WRITES_HOME)
            && !analysis.hasFeature(Analysis.Feature.CALLS_ROUTINE)
            && sources.stream().allMatch(ActivityRelations::isOnEveryShard));
  }

  private static boolean isOnEveryShard(Source source) {
    String name = source.getSystemRelationName();
    return source.getTable() == null
        && (!source.isHome() || name.startsWith("pg_") && !name.matches("pg_sequences|.*_seq"));
  }

  private String replaceRelations(Analysis analysis) {
    var splicer = new Splicer(analysis.sql());
    var replacedSpans = new HashSet<Span>();
    var replacedNames = new HashSet<String>();
    for (Source source : analysis.root().getSubtreeSources()) {
      String name = source.getSystemRelationName();
      Set<ActivitySection> needed = ActivityNames.RELATIONS.getOrDefault(name, Set.of());
      if (!needed.isEmpty() && replacedSpans.add(source.getItem().span())) {
        sections.addAll(needed);
        replacedNames.add(name);
        ViewExpander.replaceRelation(splicer, source, "SELECT * FROM " + formatCall(name));
      }
    }
    ViewExpander.removeColumnSchemas(
        splicer,
        analysis.sql(),
        name -> name.schema().equals("pg_catalog") && replacedNames.contains(name.name()));
    return splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  private String formatCall(String relationName) {
    return switch (relationName) {
      case "pg_stat_activity" -> "kiloshard.pg_list_sessions(" + parameter + ")";
      case "pg_locks" -> "kiloshard.pg_list_locks(" + parameter + ")";
      case "pg_stat_statements" -> "kiloshard.pg_list_statements(" + parameter + ")";
      default ->
          "kiloshard.pg_sum_counters(NULL::pg_catalog.%s, %s)".formatted(relationName, parameter);
    };
  }

  private @Nullable String replaceCall(Token name, TokenCursor cursor) {
    if (name.is(".")) {
      cursor.next();
      return null;
    }
    Set<ActivitySection> needed =
        name.value().equals("pg_backend_pid")
            ? Set.of()
            : ActivityNames.FUNCTIONS.get(name.value());
    if (needed == null || !name.isIdentifier() || !cursor.acceptTokens("(")) {
      return null;
    }
    sections.addAll(needed);
    return "kiloshard." + name.value() + "(" + parameter + (cursor.isAt(")") ? "" : ", ");
  }
}
