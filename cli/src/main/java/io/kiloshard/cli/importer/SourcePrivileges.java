package io.kiloshard.cli.importer;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each user what its access level allows and the source grants to the role of the same name.
 * What the source grants to PUBLIC goes to the access levels. A user's write privileges go to its
 * {@link UserConfig#getWriterRole}, so that they depend on its current access level.
 */
record SourcePrivileges(List<UserConfig> users) {
  private static final String LIST_SQL =
      """
      WITH grantees (source_role, name, writer_role) AS (
        SELECT 'public', 'kiloshard_read_only', NULL UNION ALL SELECT 'public', 'kiloshard_application', 'kiloshard_application'
        UNION ALL
        SELECT name, name, writer_role FROM unnest(?::text[], ?::text[]) users (name, writer_role) JOIN pg_roles ON rolname = name
      ), objects AS (
        SELECT * FROM (
          SELECT oid, CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, relnamespace, relname::text, oid::regclass::text,
                 CASE relkind WHEN 'S' THEN 'SEQUENCE' WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END
            FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'S')
          UNION ALL
          SELECT oid, 'ROUTINE', pronamespace,
                 proname || '(' || CASE WHEN prokind = 'a' AND pronargs = 0 THEN '*' ELSE oidvectortypes(proargtypes) END || ')', oid::regprocedure::text,
                 CASE prokind WHEN 'p' THEN 'PROCEDURE' WHEN 'a' THEN 'AGGREGATE' ELSE 'FUNCTION' END
            FROM pg_proc WHERE proacl IS NOT NULL OR NOT has_schema_privilege('public', pronamespace, 'USAGE')
        ) o (oid, kind, namespace, entry_name, name, entry_type)
         WHERE format('%s %s.%s', entry_type, (SELECT nspname FROM pg_namespace WHERE oid = namespace), entry_name) = ANY (?::text[])
      ), grants AS (
        SELECT o.name, format('; GRANT %s%s ON %s %s TO %I', privilege, CASE WHEN NOT is_whole THEN columns END, kind, o.name,
                              CASE WHEN is_write THEN writer_role ELSE g.name END) AS sql
          FROM objects o
          JOIN (VALUES ('TABLE', 'SELECT', false), ('TABLE', 'INSERT', true), ('TABLE', 'UPDATE', true), ('TABLE', 'DELETE', true),
                       ('TABLE', 'TRUNCATE', true), ('SEQUENCE', 'SELECT', false), ('SEQUENCE', 'USAGE', true), ('SEQUENCE', 'UPDATE', true),
                       ('ROUTINE', 'EXECUTE', false)
               ) p (kind, privilege, is_write) USING (kind)
          JOIN grantees g ON (writer_role IS NOT NULL OR NOT is_write) AND has_schema_privilege(source_role, namespace, 'USAGE'),
               LATERAL (SELECT CASE kind
                   WHEN 'TABLE' THEN has_table_privilege(source_role, o.oid, privilege)
                   WHEN 'ROUTINE' THEN has_function_privilege(source_role, o.oid, privilege)
                   -- The cluster calls nextval for an identity column with the writer's privileges.
                   ELSE has_sequence_privilege(source_role, o.oid, privilege) OR privilege = 'USAGE' AND (
                     has_sequence_privilege(source_role, o.oid, 'UPDATE') OR EXISTS (
                       SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = o.oid AND deptype = 'i'
                          AND has_any_column_privilege(source_role, refobjid, 'INSERT'))) END) whole (is_whole),
               LATERAL (SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')' FROM pg_attribute
                         WHERE attrelid = o.oid AND attnum > 0 AND CASE WHEN kind = 'TABLE' AND privilege NOT IN ('DELETE', 'TRUNCATE')
                               THEN has_column_privilege(source_role, o.oid, attnum, privilege) END) part (columns)
         WHERE is_whole OR columns IS NOT NULL
      )
      SELECT o.name, format('REVOKE ALL ON %s %s FROM PUBLIC, %s', kind, o.name,
                            (SELECT string_agg(quote_ident(name), ', ' ORDER BY name) FROM grantees))
                     || format('; GRANT ALL ON %s %s TO %I', kind, o.name, ?::text)
                     || coalesce(string_agg(sql, '' ORDER BY sql), '')
        FROM objects o LEFT JOIN grants USING (name) GROUP BY kind, o.name ORDER BY 1
      """;

  /** Migration users own every object. */
  SourcePrivileges {
    users = users.stream().filter(user -> user.access() != AccessLevel.MIGRATION).toList();
  }

  /** Returns the script that sets each imported object's privileges, by the object's name. */
  Map<String, String> readScripts(SourceDatabase database, ImportPlan plan) throws SQLException {
    try (Connection source = database.openConnection();
        PreparedStatement statement = source.prepareStatement(LIST_SQL)) {
      statement.setObject(1, users.stream().map(UserConfig::name).toArray(String[]::new));
      statement.setObject(
          2,
          users.stream()
              .map(
                  user ->
                      user.access() == AccessLevel.APPLICATION
                          ? UserConfig.getWriterRole(user.name())
                          : null)
              .toArray(String[]::new));
      statement.setObject(3, plan.listLabels());
      statement.setString(4, ClusterConfig.IMPORT_USER_NAME);
      var scripts = new LinkedHashMap<String, String>();
      for (ResultSet row = statement.executeQuery(); row.next(); ) {
        scripts.put(row.getString(1), row.getString(2));
      }
      return scripts;
    }
  }

  /**
   * The cluster reads the rows that it writes across shards, and supplies their defaults itself.
   */
  List<String> listMissingPrivileges(Connection source, TableName table) throws SQLException {
    return Queries.queryColumn(
        source,
        String.class,
        """
        SELECT format('run GRANT %s ON %s TO %I on the source; the cluster needs that privilege for this user''s writes',
                      privilege, regexp_replace(t.oid::text, '^public[.]', ''), rolname)
          FROM (SELECT ?::regclass) t (oid), pg_roles, LATERAL (
            SELECT 'SELECT' WHERE NOT has_table_privilege(rolname, t.oid, 'SELECT')
               AND (has_any_column_privilege(rolname, t.oid, 'INSERT, UPDATE') OR has_table_privilege(rolname, t.oid, 'DELETE'))
            UNION ALL
            SELECT format('INSERT (%I)', attname) FROM pg_attribute
             WHERE attrelid = t.oid AND attgenerated = '' AND (atthasdef OR attidentity <> '')
               AND has_any_column_privilege(rolname, t.oid, 'INSERT') AND NOT has_column_privilege(rolname, t.oid, attnum, 'INSERT')
          ) missing (privilege)
         WHERE rolname = ANY (?::text[])
        """,
        table.toSql(),
        users.stream()
            .filter(user -> user.access() == AccessLevel.APPLICATION)
            .map(UserConfig::name)
            .toArray(String[]::new));
  }

  /**
   * Every user of the cluster can use every schema, so it gets no privilege in a schema that its
   * role cannot use. Whatever uses such a function or sequence for that user, such as a default,
   * would then fail.
   */
  List<String> listMissingSchemaPrivileges(Connection source, ImportPlan plan) throws SQLException {
    return Queries.queryColumn(
        source,
        String.class,
        """
        WITH RECURSIVE edges (refclassid, refobjid, classid, objid) AS (
          -- A trigger's own function needs no privilege, and a SECURITY DEFINER caller has its owner's.
          SELECT refclassid, refobjid, classid, objid FROM pg_depend
           WHERE (refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
                  OR classid <> 'pg_type'::regclass AND (refclassid, refobjid) IN (SELECT tableoid, oid FROM pg_class WHERE relkind IN ('S', 'v')))
             AND (classid, objid, refobjid) NOT IN (SELECT tableoid, oid, tgfoid FROM pg_trigger)
             AND (classid, objid) NOT IN (SELECT tableoid, oid FROM pg_proc WHERE prosecdef)
          UNION ALL SELECT tableoid, oid, 'pg_type'::regclass, contypid FROM pg_constraint WHERE contypid <> 0
          UNION ALL SELECT tableoid, oid, 'pg_type'::regclass, reltype FROM pg_class WHERE relkind = 'c'
          UNION ALL SELECT tableoid, oid, 'pg_class'::regclass, ev_class FROM pg_rewrite WHERE rulename = '_RETURN'
        ), objects (classid, oid, namespace, entry_type, name) AS (
          SELECT tableoid, oid, pronamespace, CASE prokind WHEN 'a' THEN 'AGGREGATE' ELSE 'FUNCTION' END,
                 format('%s(%s)', proname, CASE WHEN prokind = 'a' AND pronargs = 0 THEN '*' ELSE oidvectortypes(proargtypes) END)
            FROM pg_proc
          UNION ALL SELECT tableoid, oid, relnamespace, 'SEQUENCE', relname FROM pg_class WHERE relkind = 'S'
        ), dependents (oid, entry_type, namespace, classid, objid) AS (
          SELECT o.oid, entry_type, namespace, classid, o.oid FROM objects o JOIN pg_namespace n ON n.oid = namespace
           WHERE format('%s %s.%s', entry_type, nspname, name) = ANY (?::text[])
          UNION
          SELECT d.oid, entry_type, namespace, e.classid, e.objid FROM dependents d JOIN edges e ON (refclassid, refobjid) = (d.classid, d.objid)
        ), relations (classid, objid, relation) AS (
          SELECT tableoid, oid, adrelid FROM pg_attrdef
          UNION ALL SELECT tableoid, oid, ev_class FROM pg_rewrite
          UNION ALL SELECT tableoid, oid, conrelid FROM pg_constraint
          UNION ALL SELECT tableoid, oid, tgrelid FROM pg_trigger
          UNION ALL SELECT 'pg_class'::regclass, indexrelid, indrelid FROM pg_index
          UNION ALL SELECT tableoid, oid, oid FROM pg_class
        )
        SELECT format('run GRANT USAGE ON SCHEMA %s TO %s on the source; the cluster needs that privilege for %s',
                      namespace::regnamespace, coalesce(quote_ident(rolname), 'PUBLIC'), min(pg_describe_object(classid, objid, 0)))
          FROM dependents d LEFT JOIN relations USING (classid, objid) LEFT JOIN pg_class c ON c.oid = relation
               LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid)
               LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (classid, objid)
               LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid),
               unnest(?::text[]) users (name) LEFT JOIN pg_roles ON rolname = name,
               LATERAL (SELECT coalesce(rolname, 'public')) source (role)
         WHERE CASE entry_type WHEN 'SEQUENCE' THEN has_sequence_privilege(role, d.oid, 'USAGE, UPDATE')
                               ELSE has_function_privilege(role, d.oid, 'EXECUTE') END
           AND NOT has_schema_privilege(role, namespace, 'USAGE')
           AND (classid = 'pg_cast'::regclass
                OR has_schema_privilege(role, coalesce(relnamespace, p.pronamespace, oprnamespace, typnamespace), 'USAGE')
                   AND coalesce(has_any_column_privilege(role, c.oid, 'SELECT, INSERT, UPDATE') OR has_table_privilege(role, c.oid, 'DELETE'),
                                has_function_privilege(role, p.oid, 'EXECUTE'), true))
         GROUP BY namespace, rolname ORDER BY 1
        """,
        plan.listLabels(),
        users.stream().map(UserConfig::name).toArray(String[]::new));
  }

  /** The cluster reads a view's tables with the reader's privileges, and not with the owner's. */
  List<String> listMissingViewPrivileges(Connection source, ImportPlan plan) throws SQLException {
    return Queries.queryColumn(
        source,
        String.class,
        """
        WITH RECURSIVE reads (view_oid, relation, number) AS (
          SELECT c.oid, c.oid, 0 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
           WHERE format('VIEW %s.%s', nspname, relname) = ANY (?::text[])
             AND NOT EXISTS (SELECT FROM pg_options_to_table(reloptions)
                              WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
          UNION
          SELECT view_oid, refobjid, refobjsubid FROM reads JOIN pg_rewrite r ON ev_class = relation AND rulename = '_RETURN'
            JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass)
           -- A regclass constant has such a dependency too, but reads nothing.
           WHERE strpos(ev_action::text, format(':relid %s ', refobjid)) > 0
        )
        SELECT format('grant %s SELECT on the columns of %s that view %s reads, and USAGE on their schema, or revoke its SELECT on the view; the cluster does not use the privileges of a view''s owner',
                      coalesce(quote_ident(rolname), 'PUBLIC'), relation::regclass, view_oid::regclass)
          FROM reads JOIN pg_class v ON v.oid = view_oid JOIN pg_class t ON t.oid = relation AND t.relkind IN ('r', 'p'),
               unnest(?::text[]) users (name) LEFT JOIN pg_roles ON rolname = name,
               LATERAL (SELECT coalesce(rolname, 'public')) source (role)
         WHERE has_schema_privilege(role, v.relnamespace, 'USAGE') AND has_any_column_privilege(role, v.oid, 'SELECT')
           AND NOT (has_schema_privilege(role, t.relnamespace, 'USAGE')
                    AND CASE number WHEN 0 THEN has_any_column_privilege(role, t.oid, 'SELECT')
                                    ELSE has_column_privilege(role, t.oid, number::int2, 'SELECT') END)
         GROUP BY rolname, relation, view_oid ORDER BY 1
        """,
        plan.listLabels(),
        users.stream().map(UserConfig::name).toArray(String[]::new));
  }

  /** Returns the users that get only the privileges of PUBLIC. */
  List<String> listUsersWithoutRole(Connection source) throws SQLException {
    List<String> roles =
        Queries.queryColumn(source, String.class, "SELECT rolname::text FROM pg_roles");
    return users.stream().map(UserConfig::name).filter(name -> !roles.contains(name)).toList();
  }
}
