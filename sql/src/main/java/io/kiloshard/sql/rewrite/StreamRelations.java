package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code pg_replication_slots}, {@code pg_stat_replication} and the current WAL position
 * describe the cluster's change stream, from a JSON parameter.
 */
public final class StreamRelations {
  private static final Map<String, String> FUNCTIONS_BY_VIEW =
      Map.of(
          "pg_replication_slots",
          "pg_list_replication_slots",
          "pg_stat_replication",
          "pg_list_consumers");

  private StreamRelations() {}

  /** Returns the rewritten text, or null if the statement uses none. */
  public static @Nullable String replaceReferences(
      Analysis analysis, List<Token> tokens, int parameterNumber) {
    var splicer = new Splicer(analysis.sql());
    var replacedSpans = new HashSet<Span>();
    List<Source> sources = analysis.root().getSubtreeSources();
    for (Source source : sources) {
      String function = FUNCTIONS_BY_VIEW.get(source.getSystemRelationName());
      if (function != null && replacedSpans.add(source.getItem().span())) {
        ViewExpander.replaceRelation(
            splicer,
            source,
            "SELECT * FROM kiloshard.%s($%d)".formatted(function, parameterNumber));
      }
    }
    if (!replacedSpans.isEmpty()) {
      ViewExpander.removeColumnSchemas(
          splicer,
          analysis.sql(),
          name -> name.schema().equals("pg_catalog") && FUNCTIONS_BY_VIEW.containsKey(name.name()));
      return splicer.renderSpan(new Span(0, analysis.sql().length()));
    }
    // Beside a distributed table, the position is that of the row's shard.
    if (sources.stream().anyMatch(Source::isDistributed)) {
      return null;
    }
    return CallReplacer.replaceAll(
        analysis.sql(),
        tokens,
        (name, cursor) -> {
          if (name.is(".")) {
            cursor.next();
          }
          return name.isIdentifier()
                  && name.value().matches("pg_current_wal_(insert_|flush_)?lsn")
                  && cursor.acceptTokens("(")
              ? "kiloshard.pg_current_wal_lsn($" + parameterNumber
              : null;
        });
  }
}
