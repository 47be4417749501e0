package io.kiloshard.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The source's schema as {@code pg_dump} prints it, without owners and privileges.
 *
 * @param preData what must exist before the rows
 * @param postData indexes, constraints and triggers
 */
record SchemaDump(List<Entry> preData, List<Entry> postData) {
  private static final Pattern HEADER =
      Pattern.compile("\n--\n-- Name: (.*); Type: (.*); Schema: (.*); Owner: .*\n--\n\n");
  private static final Pattern TRAILER =
      Pattern.compile("\n--\n-- PostgreSQL database dump complete\n");

  /** The statements for one object. The name of a constraint or trigger starts with its table's. */
  record Entry(String name, String type, String schema, String sql) {
    String getLabel() {
      return type + " " + (schema.equals("-") ? "" : schema + ".") + name;
    }

    /** A schema can remain from an aborted import. */
    String formatStatements() {
      return sql.replaceFirst("^CREATE SCHEMA ", "CREATE SCHEMA IF NOT EXISTS ");
    }

    /** Tests a name with or without a schema. pg_dump itself omits the skipped tables. */
    boolean matchesName(String other) {
      return !type.startsWith("TABLE")
          && Stream.of(name, name.replaceFirst("\\(.*", ""), name.substring(name.indexOf(' ') + 1))
              .anyMatch(
                  candidate -> other.equals(candidate) || other.equals(schema + "." + candidate));
    }

    boolean isInOtherSchema() {
      return !schema.equals("public") && !schema.equals("-");
    }
  }

  static SchemaDump dumpSchema(Endpoint source, Connection connection, List<String> skippedNames)
      throws IOException, SQLException {
    List<Entry> preData =
        splitEntries(runDump(source, skippedNames, "--section=pre-data", "--clean", "--if-exists"));
    List<Entry> postData = splitEntries(runDump(source, skippedNames, "--section=post-data"));
    for (String name : skippedNames) {
      if (isRelation(connection, name)) {
        continue;
      }
      // A name without a schema applies to other schemas only if public has no such object.
      boolean isInPublic =
          Stream.concat(preData.stream(), postData.stream())
                  .anyMatch(entry -> !entry.isInOtherSchema() && entry.matchesName(name))
              || Queries.queryValue(
                  connection,
                  Boolean.class,
                  "SELECT EXISTS (SELECT FROM pg_class WHERE relname = ? AND relnamespace = to_regnamespace('public'))",
                  name);
      for (List<Entry> entries : List.of(preData, postData)) {
        entries.removeIf(
            entry -> entry.matchesName(name) && !(isInPublic && entry.isInOtherSchema()));
      }
    }
    return new SchemaDump(preData, postData);
  }

  /** Tests whether pg_dump has omitted the object, so that its namesakes must stay. */
  private static boolean isRelation(Connection source, String name) throws SQLException {
    TableName table = PlacementFile.parseName(name);
    return Queries.queryValue(
        source,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace"
            + " WHERE nspname = ? AND relname = ? AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S'))",
        table.schema(),
        table.name());
  }

  Set<TableName> listTableNames() {
    return Set.copyOf(
        preData.stream()
            .filter(entry -> entry.type.equals("TABLE"))
            .map(entry -> new TableName(entry.schema, entry.name))
            .toList());
  }

  private static String runDump(Endpoint source, List<String> skippedNames, String... options)
      throws IOException {
    Path outputFile = Files.createTempFile("kiloshard-schema", ".sql");
    try {
      var command =
          new ArrayList<>(
              List.of(
                  PostgresInstallation.findInstallation().getProgram("pg_dump").toString(),
                  "--file=" + outputFile,
                  "--encoding=UTF8",
                  "--no-password",
                  "--no-owner",
                  "--no-privileges",
                  "--no-publications",
                  "--no-subscriptions",
                  "--no-security-labels",
                  "--no-tablespaces",
                  "--no-table-access-method",
                  "--exclude-schema=" + SourceDatabase.OBJECT_NAME));
      command.addAll(List.of(options));
      for (String name : skippedNames) {
        command.add("--exclude-table=" + PlacementFile.parseName(name).toSql());
      }
      var builder = new ProcessBuilder(command);
      builder.environment().put("PGHOST", source.host());
      builder.environment().put("PGPORT", Integer.toString(source.port()));
      builder.environment().put("PGDATABASE", source.database());
      builder.environment().put("PGUSER", source.user());
      builder.environment().put("PGPASSWORD", source.password());
      builder.environment().put("PGSSLMODE", source.tls() ? "require" : "prefer");
      // pg_dump quotes literals for its session's value, and the cluster supports only this one.
      builder
          .environment()
          .merge("PGOPTIONS", " -c standard_conforming_strings=on", String::concat);
      PostgresInstallation.runToCompletion(builder, "");
      return Files.readString(outputFile, UTF_8);
    } finally {
      Files.delete(outputFile);
    }
  }

  private static List<Entry> splitEntries(String dump) {
    String body = TRAILER.split(dump, 2)[0];
    List<MatchResult> headers = HEADER.matcher(body).results().toList();
    var entries = new ArrayList<Entry>();
    for (int index = 0; index < headers.size(); index++) {
      MatchResult header = headers.get(index);
      int end = index + 1 < headers.size() ? headers.get(index + 1).start() : body.length();
      var entry =
          new Entry(
              header.group(1),
              header.group(2),
              header.group(3),
              body.substring(header.end(), end).strip());
      if (!isBuiltIn(entry)) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Matches what belongs to the server or to an earlier cutover. */
  private static boolean isBuiltIn(Entry entry) {
    return entry.type.equals("SCHEMA") && entry.name.equals("public")
        || entry.type.equals("COMMENT") && entry.name.matches("EXTENSION .*|SCHEMA public")
        || entry.name.matches(".* " + SourceDatabase.OBJECT_NAME + "(_row)?");
  }
}
