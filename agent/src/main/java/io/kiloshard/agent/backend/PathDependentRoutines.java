package io.kiloshard.agent.backend;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.ShardStatement;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/**
 * The PL/pgSQL functions that declare a variable with an unqualified type name that several schemas
 * have, and the functions that may call those. A backend resolves the name only once.
 *
 * @param hasTriggers whether one of them is a trigger
 * @param hasOtherCallers whether a default, constraint, index or similar object calls one
 */
record PathDependentRoutines(Set<String> names, boolean hasTriggers, boolean hasOtherCallers) {
  static final PathDependentRoutines NONE = new PathDependentRoutines(Set.of(), false, false);

  /** The first replacement removes the variables' names, and the second their initial values. */
  private static final String SELECT_ROUTINES =
      """
      WITH RECURSIVE user_schemas AS (
        SELECT oid FROM pg_catalog.pg_namespace
         WHERE nspname !~ '^(pg_|(information_schema|kiloshard)$)'),
      routines AS (
        SELECT p.oid, proname, lanname, pg_catalog.lower(prosrc) AS body
          FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = p.prolang
         WHERE lanname IN ('plpgsql', 'sql') AND pronamespace IN (TABLE user_schemas)),
      ambiguous_names AS (
        SELECT pg_catalog.lower(typname::text) FROM pg_catalog.pg_type
         WHERE typnamespace IN (TABLE user_schemas) GROUP BY typname HAVING pg_catalog.count(*) > 1),
      dependent (proname) AS (
        SELECT proname
          FROM (SELECT DISTINCT proname, body FROM routines WHERE lanname = 'plpgsql') bodies,
               pg_catalog.regexp_replace(substring(body FROM '\\mdeclare\\M.*\\mbegin\\M'),
                 '(\\mdeclare\\M|;)\\s*("[^"]*"|[\\w$]+)', ';', 'g') declarations,
               pg_catalog.regexp_replace(declarations, '(:=|\\mdefault\\M)[^;\\n]*', '', 'g') types,
               pg_catalog.regexp_matches(types, '(\\.?)(?:"([^"\\n]+)"|([\\w$]+))', 'g') word
         WHERE word[1] = '' AND coalesce(word[2], word[3]) IN (TABLE ambiguous_names)
         UNION
        SELECT r.proname FROM dependent d JOIN routines r
            ON pg_catalog.strpos(r.body, pg_catalog.lower(d.proname::text)) > 0)
      SELECT proname,
             pg_catalog.bool_or(classid = 'pg_catalog.pg_trigger'::pg_catalog.regclass),
             pg_catalog.bool_or(classid NOT IN ('pg_catalog.pg_trigger'::pg_catalog.regclass,
                                                'pg_catalog.pg_rewrite'::pg_catalog.regclass))
        FROM dependent JOIN routines r USING (proname)
        LEFT JOIN pg_catalog.pg_depend
          ON refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND refobjid = r.oid
       GROUP BY proname
      """;

  static PathDependentRoutines load(Connection connection) throws SQLException {
    var names = new HashSet<String>();
    boolean hasTriggers = false;
    boolean hasOtherCallers = false;
    try (var query = connection.prepareStatement(SELECT_ROUTINES);
        var rows = query.executeQuery()) {
      while (rows.next()) {
        names.add(rows.getString(1));
        hasTriggers |= rows.getBoolean(2);
        hasOtherCallers |= rows.getBoolean(3);
      }
    }
    return new PathDependentRoutines(names, hasTriggers, hasOtherCallers);
  }

  /** A view is expanded in the statement's text, and a trigger makes its effects unknown. */
  boolean mayRunIn(ShardStatement statement) {
    if (names.isEmpty() || statement.access() == ShardStatement.Access.TRANSACTION_CONTROL) {
      return false;
    }
    String text = statement.sql().toLowerCase(Locale.ROOT);
    return hasOtherCallers
        || (hasTriggers
            && statement.access() != ShardStatement.Access.READ
            && statement.effects().readTables() == null)
        || names.stream().anyMatch(name -> SqlText.containsName(text, name));
  }
}
