package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adjusts the catalog queries of the tools that export a schema, so that the export restores as it
 * was. {@link InternalObjects} adds the options in {@code pg_class.reloptions}. See
 * journal/schema-export.md.
 */
public final class SchemaExports {
  /** Active Record exports no storage parameter to schema.rb, but the result of this query. */
  private static final String[] ACTIVE_RECORD_COMMENT_QUERY =
      "select pg_catalog . obj_description ( c . oid ,".split(" ", -1);

  private static final String[] DUMP_DEFAULT_PRIVILEGES_QUERY =
      "select oid , tableoid , defaclrole , defaclnamespace , defaclobjtype , defaclacl , case"
          .split(" ", -1);

  private static final String[] DUMP_SEQUENCE_COLUMNS =
      "format_type ( seqtypid , null ) , seqstart , seqincrement ,".split(" ", -1);

  private static final String[] DUMP_DEPENDENCIES_QUERY =
      "select classid , objid , refclassid , refobjid , deptype from pg_depend where deptype"
          .split(" ", -1);

  private static final String[] DUMP_FUNCTION_QUERY =
      "select proretset , prosrc , probin , provolatile ,".split(" ", -1);

  /** Reverses TriggerNotifications, which a restore through a proxy applies again. */
  private static final String PORTABLE_FUNCTION_BODY =
      "pg_catalog.replace(prosrc, 'kiloshard.queue_notification(', 'pg_catalog.pg_notify(') AS prosrc";

  private SchemaExports() {}

  /** Returns the rewritten text, or null if the statement needs no change. */
  public static @Nullable String rewriteStatement(Analysis analysis, List<Token> tokens) {
    String sql = analysis.sql();
    var splicer = new Splicer(sql);
    for (Source source : analysis.root().getSubtreeSources()) {
      if (source.getSystemRelationName().equals("pg_init_privs")) {
        ViewExpander.replaceRelation(
            splicer, source, "SELECT * FROM kiloshard.pg_list_initial_privileges()");
        return splicer.renderSpan(new Span(0, sql.length()));
      }
    }
    if (new TokenCursor(sql, tokens).isAt(DUMP_DEFAULT_PRIVILEGES_QUERY)
        && sql.contains("END AS acldefault FROM pg_default_acl")) {
      return "SELECT * FROM kiloshard.pg_list_default_privileges()";
    }
    var sequenceCursor = new TokenCursor(sql, tokens);
    sequenceCursor.acceptTokens("select");
    // From PostgreSQL 18 on, pg_dump reads all sequences at once.
    sequenceCursor.acceptTokens("seqrelid", ",");
    if (sequenceCursor.acceptTokens(DUMP_SEQUENCE_COLUMNS) && sequenceCursor.isAt("seqmax", ",")) {
      Token maximum = sequenceCursor.next();
      splicer.replaceSpan(
          new Span(maximum.start(), maximum.end()),
          "kiloshard.pg_get_exported_maximum(seqrelid, seqmax) AS seqmax");
      return splicer.renderSpan(new Span(0, sql.length()));
    }
    if (new TokenCursor(sql, tokens).isAt(DUMP_FUNCTION_QUERY)) {
      Token body = tokens.get(Arrays.asList(DUMP_FUNCTION_QUERY).indexOf("prosrc"));
      splicer.replaceSpan(new Span(body.start(), body.end()), PORTABLE_FUNCTION_BODY);
      return splicer.renderSpan(new Span(0, sql.length()));
    }
    var cursor = new TokenCursor(sql, tokens);
    if (cursor.acceptTokens(ACTIVE_RECORD_COMMENT_QUERY)
        && !cursor.isAtEnd()
        && cursor.next().value().equals("pg_class")
        && cursor.isAt(")", "from", "pg_catalog", ".", "pg_class", "c", "left", "join")) {
      splicer.replaceSpan(
          new Span(tokens.get(1).start(), cursor.next().end()),
          "kiloshard.describe_table(c.oid) AS obj_description");
      return splicer.renderSpan(new Span(0, sql.length()));
    }
    if (analysis.catalog().tables().stream().allMatch(table -> table.globalIndexes().isEmpty())) {
      return null;
    }
    return new TokenCursor(sql, tokens).isAt(DUMP_DEPENDENCIES_QUERY)
            && sql.contains("SELECT 'pg_opfamily'::regclass AS classid")
        ? "SELECT * FROM kiloshard.pg_list_index_dependencies() UNION ALL " + sql
        : RedirectedFunctions.replaceIndexDefinitionCalls(sql, tokens);
  }
}
