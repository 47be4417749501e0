package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.TemporarySchemaNames;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hides Kiloshard's own objects from the system relations that tools list, and shows Kiloshard's
 * options in {@code reloptions} and {@code attoptions}, from where pg_dump copies them.
 */
public final class InternalObjects {
  /** Names the added subqueries, and so marks a statement that has been rewritten. */
  private static final String MARKER = "kiloshard_hidden";

  /** Includes the temporary schemas of other sessions. */
  private static final String SCHEMA_NAMES =
      """
      (SELECT %1$s.nspname FROM pg_catalog.pg_namespace %1$s WHERE %1$s.nspname IN ('kiloshard', '%2$s') \
      OR %1$s.nspname ~ '^%3$s' AND %1$s.nspname <> ALL (pg_catalog.current_schemas(false)))"""
          .formatted(MARKER, GlobalUniqueKey.CLAIM_SCHEMA, TemporarySchemaNames.PREFIX);

  private static final String RELATION_PATTERN = "'^kiloshard_(index|build)_'";
  private static final String SCHEMA_OIDS =
      "(SELECT %1$s.oid FROM pg_catalog.pg_namespace %1$s WHERE %1$s.nspname IN %2$s)"
          .formatted(MARKER, SCHEMA_NAMES);
  private static final String RELATION_OIDS =
      "(SELECT %1$s.oid FROM pg_catalog.pg_class %1$s WHERE %1$s.relnamespace IN %2$s OR %1$s.relname ~ %3$s)"
          .formatted(MARKER, SCHEMA_OIDS, RELATION_PATTERN);

  /**
   * For each relation the conditions on its columns, in which {@code @} stands for its qualifier.
   */
  private static final Map<String, List<String>> CONDITIONS = new HashMap<>();

  static {
    String schemaOid = "NOT IN " + SCHEMA_OIDS;
    String relationOid = "NOT IN " + RELATION_OIDS;
    String schemaName = "NOT IN " + SCHEMA_NAMES;
    String relationName = "!~ " + RELATION_PATTERN;
    addConditions(
        schemaName,
        "pg_namespace.nspname schemata.schema_name sequences.sequence_schema routines.routine_schema"
            + " parameters.specific_schema triggers.trigger_schema referential_constraints.constraint_schema check_constraints.constraint_schema");
    addConditions(
        schemaOid,
        "pg_class.relnamespace pg_type.typnamespace pg_proc.pronamespace pg_constraint.connamespace pg_default_acl.defaclnamespace");
    addConditions(
        relationOid,
        "pg_type.typrelid pg_constraint.conrelid pg_index.indrelid pg_index.indexrelid pg_trigger.tgrelid"
            + " pg_attribute.attrelid pg_attrdef.adrelid pg_sequence.seqrelid pg_rewrite.ev_class");
    addConditions(
        relationName,
        "pg_class.relname pg_tables.tablename pg_indexes.indexname"
            + " pg_trigger.tgname triggers.trigger_name");
    addConditions(
        "!~ '^kiloshard_(moves$|placement_)'",
        "pg_publication.pubname pg_publication_tables.pubname");
    addConditions(
        "|| '.' || @.tablename IN (SELECT (entry #>> '{name,schema}') || '.' || (entry #>> '{name,name}')"
            + " FROM kiloshard.list_publishable_tables())",
        "pg_publication_tables.schemaname");
    for (String view : "pg_tables pg_views pg_indexes pg_sequences".split(" ", -1)) {
      addConditions(schemaName, view + ".schemaname");
    }
    for (String view :
        "pg_stat_user_tables pg_stat_all_tables pg_stat_user_indexes pg_stat_all_indexes pg_statio_user_tables pg_statio_all_tables pg_statio_user_indexes pg_statio_all_indexes"
            .split(" ", -1)) {
      addConditions(schemaName, view + ".schemaname");
      addConditions(relationName, view + ".relname");
    }
    for (String view :
        "tables columns views table_constraints key_column_usage constraint_column_usage table_privileges column_privileges role_table_grants"
            .split(" ", -1)) {
      addConditions(schemaName, view + ".table_schema");
      addConditions(relationName, view + ".table_name");
    }
  }

  private final Analysis analysis;
  private final Splicer splicer;
  private final Set<Span> rewrittenSpans = new HashSet<>();

  private InternalObjects(Analysis analysis) {
    this.analysis = analysis;
    splicer = new Splicer(analysis.sql());
  }

  private static void addConditions(String test, String qualifiedColumns) {
    for (String column : qualifiedColumns.split(" ", -1)) {
      int dotIndex = column.indexOf('.');
      CONDITIONS
          .computeIfAbsent(column.substring(0, dotIndex), _ -> new ArrayList<>())
          .add("@" + column.substring(dotIndex) + " " + test);
    }
  }

  /** Tests whether {@code name} is that of a relation which {@link #hideObjects} filters. */
  public static boolean isFiltered(String name) {
    return CONDITIONS.containsKey(name);
  }

  /** Returns the rewritten text, or null if the statement needs no change. */
  public static @Nullable String hideObjects(Analysis analysis, List<Token> tokens) {
    if (tokens.stream().anyMatch(token -> token.is(MARKER))) {
      return null;
    }
    var rewrite = new InternalObjects(analysis);
    analysis.root().getSubtreeSources().forEach(rewrite::rewriteSource);
    return rewrite.rewrittenSpans.isEmpty()
        ? null
        : rewrite.splicer.renderSpan(new Span(0, analysis.sql().length()));
  }

  /** A subquery in the relation's place would lose its system columns and its primary key. */
  private void rewriteSource(Source source) {
    List<String> conditions = CONDITIONS.get(source.getSystemRelationName());
    if (conditions == null) {
      return;
    }
    var reference = (FromItem.TableReference) source.getItem();
    boolean hasColumnAliases =
        reference.alias() != null && !reference.alias().columnNames().isEmpty();
    boolean isSystemRelation =
        reference.names().size() == 1
            || reference
                .names()
                .get(reference.names().size() - 2)
                .matches("pg_catalog|information_schema");
    QueryBody.Select select = source.getBlock().getSelect();
    if (select == null
        || hasColumnAliases
        || !isSystemRelation
        || !rewrittenSpans.add(reference.span())) {
      return;
    }
    String condition =
        String.join(" AND ", conditions).replace("@", source.getQualifier())
            + " AND EXISTS (SELECT 1 AS "
            + MARKER
            + ")";
    if (select.from().equals(List.of(reference))) {
      WhereClauses.addCondition(splicer, source.getBlock(), condition);
    } else {
      splicer.insertText(reference.span().start(), "(");
      splicer.insertText(
          reference.span().end(),
          " JOIN (SELECT) %s_%d ON %s)".formatted(MARKER, rewrittenSpans.size(), condition));
    }
    if (source.getSystemRelationName().equals("pg_class")) {
      addOptions(
          source,
          reference,
          "reloptions",
          "kiloshard.reloptions(%1$s.reloptions, %1$s.oid, (SELECT kiloshard.map_table_options()))");
    } else if (source.getSystemRelationName().equals("pg_attribute")) {
      addOptions(
          source,
          reference,
          "attoptions",
          "kiloshard.attoptions(%1$s.attoptions, %1$s.attrelid, %1$s.attnum, (SELECT kiloshard.map_column_options()))");
    }
  }

  private void addOptions(
      Source source, FromItem.TableReference reference, String columnName, String format) {
    source
        .getBlock()
        .getReferences()
        .forEach(
            (span, column) -> {
              if (!column.getName().equals(columnName) || column.getSource() != null) {
                return;
              }
              List<String> names =
                  new TokenCursor(span.getText(analysis.sql())).expectQualifiedName();
              if ((names.size() == 1
                      || names.get(names.size() - 2).equals(reference.getVisibleName()))
                  && rewrittenSpans.add(span)) {
                splicer.replaceSpan(span, format.formatted(source.getQualifier()));
              }
            });
  }
}
