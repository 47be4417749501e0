package io.kiloshard.agent.backend;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/**
 * The types that the users' PL/pgSQL functions may depend on. A backend resolves them at a
 * function's first call and keeps the result until it exits. Any word of a body counts as a name.
 */
public final class RoutineTypes {
  static final RoutineTypes NONE = new RoutineTypes(Set.of(), false, PathDependentRoutines.NONE);

  private static final String SELECT_DEFINITIONS =
      """
      WITH user_schemas AS (
        SELECT oid FROM pg_catalog.pg_namespace
         WHERE nspname !~ '^(pg_|(information_schema|kiloshard)$)'),
      bodies AS (
        SELECT DISTINCT pg_catalog.lower(p.prosrc) AS body
          FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = p.prolang
         WHERE l.lanname = 'plpgsql' AND p.pronamespace IN (TABLE user_schemas)),
      words AS (
        SELECT word[1] AS word, pg_catalog.bool_or(is_declared) AS is_declared
          FROM bodies,
               LATERAL (VALUES (body, false),
                               (substring(body FROM '\\mdeclare\\M.*\\mbegin\\M'), true))
                 part (source, is_declared),
               (VALUES ('[\\w$]+'), ('(?<=")[^"]+(?=")')) patterns (pattern),
               pg_catalog.regexp_matches(source, pattern, 'g') word
         GROUP BY 1),
      types AS (
        SELECT t.oid, t.typname, t.typrelid, is_declared
          FROM pg_catalog.pg_type t JOIN words ON word = pg_catalog.lower(t.typname::text)
         WHERE t.typnamespace IN (TABLE user_schemas))
      SELECT pg_catalog.array_agg(oid ORDER BY oid)::text, pg_catalog.bool_or(is_declared)
        FROM types GROUP BY typname
      UNION ALL
      SELECT (attrelid, attname, atttypid, atttypmod, attcollation)::text, false
        FROM pg_catalog.pg_attribute
       WHERE attnum > 0 AND NOT attisdropped
         AND attrelid IN (SELECT typrelid FROM types
                          UNION SELECT tgrelid FROM pg_catalog.pg_trigger t
                                  JOIN pg_catalog.pg_proc p ON p.oid = t.tgfoid
                                 WHERE p.pronamespace IN (TABLE user_schemas))
      """;

  /**
   * One entry for each such type name, and for each column of such a type or of a table with a
   * trigger.
   */
  private final Set<String> definitions;

  /** Whether a DECLARE section may name a user's type or table. */
  final boolean hasDeclarations;

  final PathDependentRoutines pathDependentRoutines;

  private RoutineTypes(
      Set<String> definitions,
      boolean hasDeclarations,
      PathDependentRoutines pathDependentRoutines) {
    this.definitions = definitions;
    this.hasDeclarations = hasDeclarations;
    this.pathDependentRoutines = pathDependentRoutines;
  }

  public static RoutineTypes load(Connection connection) throws SQLException {
    var definitions = new HashSet<String>();
    boolean hasDeclarations = false;
    try (var query = connection.prepareStatement(SELECT_DEFINITIONS);
        var rows = query.executeQuery()) {
      while (rows.next()) {
        definitions.add(rows.getString(1));
        hasDeclarations |= rows.getBoolean(2);
      }
    }
    return new RoutineTypes(definitions, hasDeclarations, PathDependentRoutines.load(connection));
  }

  /** Tests whether functions that were compiled for {@code earlier} are still right. */
  boolean isCompatibleWith(RoutineTypes earlier) {
    return definitions.containsAll(earlier.definitions);
  }
}
