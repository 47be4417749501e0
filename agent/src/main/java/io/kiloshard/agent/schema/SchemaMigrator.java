package io.kiloshard.agent.schema;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.postgres.Queries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Brings the bookkeeping schema of a shard to {@link #VERSION}. The scripts in the resource
 * directory {@code schema/vN} lead to version N, and run in name order. Those in {@code
 * schema/functions} then replace every function. A new shard runs all of them.
 *
 * <p>Prepared transactions keep their locks until the shard is served. A migration therefore must
 * not alter or drop a table that they can have used, or update the catalog row.
 */
public final class SchemaMigrator {
  static final int OLDEST_VERSION = 2;
  public static final int VERSION = 6;

  private SchemaMigrator() {}

  /** Runs all scripts in the caller's transaction. */
  static void createSchema(Connection connection) throws SQLException {
    runScripts(connection, OLDEST_VERSION);
  }

  /**
   * Migrates in one transaction, so an interrupted attempt changes nothing. The backends of earlier
   * epochs must have exited.
   */
  public static void migrateSchema(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    int version =
        Queries.queryValue(
            connection, Integer.class, "SELECT format_version FROM kiloshard.shard FOR UPDATE");
    if (version < VERSION) {
      runScripts(connection, version + 1);
      Queries.execute(connection, "UPDATE kiloshard.shard SET format_version = ?", VERSION);
    }
    connection.setAutoCommit(true);
  }

  private static void runScripts(Connection connection, int firstVersion) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      // Function bodies bind their names now, so no object of a client may be visible.
      statement.execute("SET LOCAL search_path = pg_catalog, pg_temp");
      for (String script : readScripts(firstVersion)) {
        statement.execute(script);
      }
    }
  }

  private static List<String> readScripts(int firstVersion) {
    // A class from an AOT cache has no code source if the jars were moved after the training.
    URI location =
        URI.create(
            requireNonNull(SchemaMigrator.class.getResource("/schema/functions")).toString());
    String jarLocation =
        location.getRawSchemeSpecificPart().replaceFirst("!/schema/functions$", "");
    try (FileSystem jar =
        location.getScheme().equals("jar")
            ? FileSystems.newFileSystem(Path.of(URI.create(jarLocation)))
            : null) {
      Path root = jar == null ? Path.of(location).resolveSibling("") : jar.getPath("/schema");
      var scripts = new ArrayList<String>();
      for (int version = firstVersion; version <= VERSION; version++) {
        scripts.addAll(readDirectory(root.resolve("v" + version)));
      }
      scripts.addAll(readDirectory(root.resolve("functions")));
      return scripts;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the schema scripts in " + location, e);
    }
  }

  private static List<String> readDirectory(Path directory) throws IOException {
    var scripts = new ArrayList<String>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        scripts.add(Files.readString(file));
      }
    }
    return scripts;
  }
}
