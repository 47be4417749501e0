package io.kiloshard.cli.importer;

import io.kiloshard.cli.importer.SchemaDump.Entry;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Lists every change that an import needs. It changes neither database. */
public final class ImportCheck {
  /** Each query returns one message for each problem of the source. */
  private static final List<String> SOURCE_QUERIES =
      List.of(
          "SELECT 'the source needs PostgreSQL 14 or newer' WHERE current_setting('server_version_num')::int < 140000",
          "SELECT 'set wal_level = logical on the source, and restart it' WHERE current_setting('wal_level') <> 'logical'",
          "SELECT 'the source is a standby; import from its primary' WHERE pg_is_in_recovery()",
          """
          SELECT 'raise max_replication_slots on the source; all are in use'
           WHERE (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int
          """,
          """
          SELECT format('run ALTER ROLE %I REPLICATION on the source', rolname) FROM pg_roles
           WHERE rolname = current_user AND NOT rolsuper AND NOT rolreplication
          """,
          """
          SELECT format('run GRANT CREATE ON DATABASE %I TO %I on the source', current_database(), current_user)
           WHERE NOT has_database_privilege(current_database(), 'CREATE')
          """,
          "SELECT 'large objects are not imported; store them in bytea columns' FROM pg_largeobject_metadata LIMIT 1");

  private static final String LOCALE_SQL =
      "SELECT datcollate::text FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()";

  private final ImportPlan plan;
  private final Connection source;
  private final Connection rowReader;
  private final Connection target;
  private final List<String> problems = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  /**
   * The findings.
   *
   * @param problems what must change before an import can start
   * @param notes what will differ from the source
   */
  public record Report(List<String> problems, List<String> notes) {}

  private ImportCheck(ImportPlan plan, Connection source, Connection rowReader, Connection target) {
    this.plan = plan;
    this.source = source;
    this.rowReader = rowReader;
    this.target = target;
  }

  static Report checkPlan(
      ImportPlan plan, SourceDatabase database, TargetCluster cluster, SourcePrivileges privileges)
      throws SQLException {
    try (Connection source = database.openConnection();
        Connection rowReader = database.openRowConnection();
        Connection target = cluster.openOwnerConnection()) {
      var check = new ImportCheck(plan, source, rowReader, target);
      for (String sql : SOURCE_QUERIES) {
        check.problems.addAll(Queries.queryColumn(source, String.class, sql));
      }
      check.checkPlacement();
      for (SourceTable table : plan.listLeafTables()) {
        check.checkTable(table);
      }
      for (String name : privileges.listUsersWithoutRole(source)) {
        check.notes.add(
            "the source has no role %1$s, so the user %1$s gets only the privileges of PUBLIC; GRANT it others before the cutover"
                .formatted(name));
      }
      for (SourceTable table : plan.tables()) {
        if (plan.placement().findEntry(table.name()).isPresent()) {
          check.problems.addAll(privileges.listMissingPrivileges(source, table.name()));
        }
      }
      check.problems.addAll(privileges.listMissingSchemaPrivileges(source, plan));
      check.problems.addAll(privileges.listMissingViewPrivileges(source, plan));
      check.checkEscapedStrings();
      check.checkDefiners();
      check.checkHashPartitions();
      check.checkLocale();
      check.checkSessionDefaults();
      check.checkSchema();
      return new Report(check.problems, check.notes);
    }
  }

  private void checkPlacement() {
    Set<TableName> names =
        plan.tables().stream().map(SourceTable::name).collect(Collectors.toSet());
    for (Map.Entry<String, PlacementFile.Entry> entry : plan.placement().tables().entrySet()) {
      TableName name = PlacementFile.parseName(entry.getKey());
      PlacementFile.Entry options = entry.getValue();
      boolean isSharded = options.shardKey() != null || options.parent() != null;
      String parent = options.parent();
      if (!names.contains(name)) {
        problems.add("the placement file names table %s, which the source lacks".formatted(name));
      } else if (isSharded && options.reference()) {
        problems.add("table %s cannot be both sharded and a reference table".formatted(name));
      } else if (options.reference()
          && plan.tables().stream()
              .anyMatch(table -> table.isPartitioned() && table.name().equals(name))) {
        problems.add(
            "a partitioned reference table is not supported; give table %s a shard_key, or remove its entry"
                .formatted(name));
      } else if (parent != null && !plan.shardKeys().containsKey(PlacementFile.parseName(parent))) {
        problems.add("the parent %s of table %s is not a sharded table".formatted(parent, name));
      } else if (isSharded && !plan.shardKeys().containsKey(name)) {
        problems.add(
            "give table %s a shard_key: it has no single foreign key to its parent"
                .formatted(name));
      } else if (parent != null) {
        notes.add(
            "existing IDs carry no bucket, so the rows of %s are stored with their parent only if they hold its shard key %s"
                .formatted(name, plan.shardKeys().get(PlacementFile.parseName(parent))));
      }
    }
    List<String> unshardedNames =
        plan.tables().stream()
            .map(SourceTable::rootName)
            .distinct()
            .filter(name -> plan.placement().findEntry(name).isEmpty())
            .map(TableName::toString)
            .toList();
    if (!unshardedNames.isEmpty()) {
      notes.add("these tables stay whole on one shard: " + String.join(", ", unshardedNames));
    }
  }

  private void checkTable(SourceTable table) throws SQLException {
    String name = table.name().toSql();
    if (!Queries.queryValue(
        source,
        Boolean.class,
        "SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = ?::regclass",
        name)) {
      problems.add("connect to the source as the owner of table " + table.name());
      return;
    }
    if (table.name().toString().equals(TargetCluster.STEP_TABLE)) {
      problems.add(
          "rename or skip table %s; the import records its progress under that name"
              .formatted(table.name()));
    }
    if (!table.hasIdentity()) {
      problems.add(
          "run ALTER TABLE %s REPLICA IDENTITY FULL on the source, or give it a primary key"
              .formatted(name));
    }
    if (table.hasVirtualColumn() && !plan.hasKeyBeforeRows(table)) {
      problems.add(
          "give table %s a primary key, or make its virtual generated columns STORED"
              .formatted(table.name()));
    }
    String shardKey = plan.shardKeys().get(table.rootName());
    if (shardKey != null
        && table.storedColumns().contains(shardKey)
        && hasRow(table.formatSelection(SqlText.quoteIdentifier(shardKey) + " IS NULL"))) {
      problems.add(
          "table %s has rows whose shard key %s is NULL".formatted(table.name(), shardKey));
    }
  }

  private boolean hasRow(String selection) throws SQLException {
    return Queries.queryValue(rowReader, Boolean.class, "SELECT EXISTS (SELECT " + selection + ")");
  }

  /** The body of a function is text, which the cluster reads with standard strings. */
  private void checkEscapedStrings() throws SQLException {
    problems.addAll(
        Queries.queryColumn(
            source,
            String.class,
            """
            SELECT format('make the backslashes in %s independent of standard_conforming_strings, and turn that on in the source', p.oid::regprocedure)
              FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace, pg_settings s
             WHERE s.name = 'standard_conforming_strings' AND s.reset_val = 'off' AND strpos(prosrc, chr(92)) > 0
               AND format('%s %s.%s(%s)', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END,
                          nspname, proname, oidvectortypes(proargtypes)) = ANY (?::text[])
            """,
            (Object) plan.listLabels()));
  }

  /** One role owns every object of the cluster, so such a function would gain privileges. */
  private void checkDefiners() throws SQLException {
    problems.addAll(
        Queries.queryColumn(
            source,
            String.class,
            """
            WITH labels AS (SELECT unnest(?::text[]) AS label)
            SELECT format('review %s, and make it SECURITY INVOKER or give it to the owner of %s; in the cluster it would run with all privileges, which %s lacks',
                          p.oid::regprocedure, min(c.oid::regclass::text), proowner::regrole)
              FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace,
                   pg_class c JOIN pg_namespace cn ON cn.oid = relnamespace
             WHERE prosecdef AND relkind IN ('r', 'p')
               AND format('%s %s.%s(%s)', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END,
                          n.nspname, proname, oidvectortypes(proargtypes)) IN (TABLE labels)
               AND format('TABLE %s.%s', cn.nspname, relname) IN (TABLE labels)
               AND NOT (SELECT bool_and(has_table_privilege(proowner, c.oid, privilege))
                          FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege)
             GROUP BY p.oid, proowner ORDER BY 1
            """,
            (Object) plan.listLabels()));
  }

  /** PostgreSQL hashes an enum by its OID, so each server chooses other partitions. */
  private void checkHashPartitions() throws SQLException {
    for (SourceTable table : plan.tables()) {
      if (table.isPartitioned()
          && Queries.queryValue(
              source,
              Boolean.class,
              "SELECT EXISTS (SELECT FROM pg_partitioned_table JOIN pg_opclass c ON c.oid = ANY (partclass)"
                  + " WHERE partrelid = ?::regclass AND partstrat = 'h' AND opcintype = 'anyenum'::regtype)",
              table.name().toSql())) {
        problems.add(
            "partition table %s by LIST on the source; the hash of an enum differs between servers"
                .formatted(table.name()));
      }
    }
  }

  private void checkLocale() throws SQLException {
    String sourceLocale = Queries.queryValue(source, String.class, LOCALE_SQL);
    String targetLocale = Queries.queryValue(target, String.class, LOCALE_SQL);
    if (!sourceLocale.equals(targetLocale)) {
      notes.add(
          "text sorts by %s on the source and by %s here; 'kiloshard locale set' changes that"
              .formatted(sourceLocale, targetLocale));
    }
  }

  /** A custom parameter's value can be a secret, so only names are printed. */
  private void checkSessionDefaults() throws SQLException {
    notes.addAll(
        Queries.queryColumn(
            source,
            String.class,
            """
            SELECT format('the source sets %s for %s, which is not imported; set it in section postgresql or in the connections',
                          split_part(setting, '=', 1), CASE setrole WHEN 0 THEN 'all roles' ELSE 'role ' || setrole::regrole END)
              FROM pg_db_role_setting, unnest(setconfig) setting
             WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY 1
            """));
  }

  /** The cluster itself judges each statement, in a transaction that is rolled back. */
  private void checkSchema() throws SQLException {
    var failedNames = new HashSet<List<String>>();
    target.setAutoCommit(false);
    for (Entry entry :
        Stream.concat(plan.beforeRows().stream(), plan.afterRows().stream()).toList()) {
      // The source does not replicate a materialized view's rows.
      if (entry.type().startsWith("MATERIALIZED VIEW")) {
        if (failedNames.add(List.of(entry.schema(), entry.name()))) {
          problems.add(entry.getLabel() + ": skip it, and create it again after the cutover");
        }
        continue;
      }
      Savepoint savepoint = target.setSavepoint();
      try {
        TargetCluster.executeScript(target, entry.formatStatements());
        target.releaseSavepoint(savepoint);
      } catch (PSQLException e) {
        ServerErrorMessage error = e.getServerErrorMessage();
        if (error == null || TargetCluster.isTransient(e)) {
          throw e;
        }
        target.rollback(savepoint);
        // Further entries of the same object only repeat its problem.
        if (failedNames.add(List.of(entry.schema(), entry.name()))) {
          problems.add(
              entry.getLabel()
                  + ": "
                  + error.getMessage()
                  + (error.getHint() == null ? "" : ". " + error.getHint()));
        }
      }
    }
    problems.addAll(Sequences.listIdCollisions(rowReader, target, plan));
    target.rollback();
  }
}
