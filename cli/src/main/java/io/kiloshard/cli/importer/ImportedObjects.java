package io.kiloshard.cli.importer;

import io.kiloshard.cli.importer.SchemaDump.Entry;
import io.kiloshard.core.catalog.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Drops the objects that an import has created, and nothing that depends on them. */
final class ImportedObjects {
  static final String DEPENDENT_OBJECTS_STILL_EXIST = "2BP01";
  private static final String DROP_TABLE = "DROP TABLE IF EXISTS ";
  private static final Pattern DROP_STATEMENT = Pattern.compile("DROP (.+?) IF EXISTS ([^(;]+).*");

  /** The cluster may have had these before. */
  private static final Set<String> RETAINED_TYPES = Set.of("SCHEMA", "EXTENSION");

  private ImportedObjects() {}

  /** Returns the statement that drops what {@code entry} creates, or an empty string. */
  static String formatDropStatement(Entry entry) {
    if (!entry.sql().startsWith("CREATE ") || RETAINED_TYPES.contains(entry.type())) {
      return "";
    }
    boolean hasArguments = entry.type().matches("FUNCTION|PROCEDURE|AGGREGATE");
    int nameEnd = hasArguments ? entry.name().indexOf('(') : entry.name().length();
    return "DROP %s IF EXISTS %s%s"
        .formatted(
            entry.type(),
            new TableName(entry.schema(), entry.name().substring(0, nameEnd)).toSql(),
            entry.name().substring(nameEnd));
  }

  /** Returns the statements of pg_dump's {@code dropScript} whose object {@code script} creates. */
  static List<String> selectDropStatements(String dropScript, String script) {
    var statements = new ArrayList<String>();
    for (String line : dropScript.lines().toList()) {
      Matcher drop = DROP_STATEMENT.matcher(line);
      if (drop.matches()
          && !RETAINED_TYPES.contains(drop.group(1))
          && Pattern.compile(
                  Pattern.quote("CREATE " + drop.group(1) + " " + drop.group(2)) + "[\\s(]")
              .matcher(script)
              .find()) {
        statements.add(line.replaceFirst(";$", ""));
      }
    }
    return statements;
  }

  /** Runs {@code statements} in the open transaction, in an order that dependencies allow. */
  static void dropObjects(Connection owner, List<String> statements) throws SQLException {
    List<String> remaining = new ArrayList<>(statements);
    // Tables with a cycle of foreign keys can only be dropped together.
    String tableNames =
        statements.stream()
            .filter(sql -> sql.startsWith(DROP_TABLE))
            .map(sql -> sql.substring(DROP_TABLE.length()))
            .collect(Collectors.joining(", "));
    if (!tableNames.isEmpty()) {
      remaining.add(DROP_TABLE + tableNames);
    }
    while (!remaining.isEmpty()) {
      var failedStatements = new ArrayList<String>();
      var failures = new ArrayList<SQLException>();
      for (String sql : remaining) {
        Savepoint savepoint = owner.setSavepoint();
        try {
          TargetCluster.executeScript(owner, sql);
        } catch (SQLException e) {
          if (!DEPENDENT_OBJECTS_STILL_EXIST.equals(e.getSQLState())) {
            throw e;
          }
          owner.rollback(savepoint);
          failedStatements.add(sql);
          failures.add(e);
        }
        owner.releaseSavepoint(savepoint);
      }
      if (failedStatements.size() == remaining.size()) {
        throw new IllegalStateException(
            "other objects of the cluster depend on imported ones, so nothing was dropped; remove those dependencies and repeat the command",
            failures.getLast());
      }
      remaining = failedStatements;
    }
  }
}
