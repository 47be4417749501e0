package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code pg_replication_slots} and the current WAL position describe the cluster's change
 * stream, from a JSON parameter.
 */
public final class StreamRelations {
  private static final TableName VIEW_NAME = new TableName("pg_catalog", "pg_replication_slots");

  private StreamRelations() {}

  /** Returns the rewritten text, or null if the statement uses neither. */
  public static @Nullable String replaceReferences(
      Analysis analysis, List<Token> tokens, int parameterNumber) {
    var splicer = new Splicer(analysis.sql());
    var replacedSpans = new HashSet<Span>();
    List<Source> sources = analysis.root().getSubtreeSources();
    for (Source source : sources) {
      if (source.getSystemRelationName().equals(VIEW_NAME.name())
          && replacedSpans.add(source.getItem().span())) {
        ViewExpander.replaceRelation(
            splicer,
            source,
            "SELECT * FROM kiloshard.pg_list_replication_slots($" + parameterNumber + ")");
      }
    }
    if (!replacedSpans.isEmpty()) {
      ViewExpander.removeColumnSchemas(splicer, analysis.sql(), VIEW_NAME::equals);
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
