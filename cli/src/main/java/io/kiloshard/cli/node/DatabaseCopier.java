package io.kiloshard.cli.node;

import static io.kiloshard.core.config.ClusterConfig.DATABASE_NAME;
import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;

import io.kiloshard.agent.schema.ShardRoles;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.Address;
import io.kiloshard.replication.RowCopier;
import io.kiloshard.replication.SequencePositions;
import io.kiloshard.replication.TransferSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/**
 * Copies a shard's database into an empty one on the same server. Whatever can evaluate a user's
 * expression runs in a session of {@link #COPIER_NAME}, which is no superuser.
 */
final class DatabaseCopier {
  private static final String COPIER_NAME = "kiloshard_copier";
  private static final int NO_TIMEOUT = 0;

  /** The lines of {@code pg_restore --list}. The owner is last, but an extension has none. */
  private static final Pattern ENTRY =
      Pattern.compile("\\d+; \\d+ \\d+ (.* (\\S*))", Pattern.DOTALL);

  private static final Pattern EXTENSION_ENTRY =
      Pattern.compile("(?:EXTENSION -|COMMENT - EXTENSION) \"?(\\S+?)\"? ");

  private static final String LIST_TABLES_SQL =
      """
      SELECT rolname, format('SELECT %s FROM ONLY %s', selected, c.oid::regclass),
             format('COPY %s %s FROM STDIN', coalesce(pg_partition_root(c.oid), c.oid::regclass), '(' || names || ')')
        FROM pg_class c JOIN pg_roles r ON r.oid = relowner,
             LATERAL (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum),
                             string_agg(format(CASE WHEN kiloshard.has_inexact_output(atttypid) THEN 'kiloshard.format_exact(%I)' ELSE '%I' END,
                                               attname), ', ' ORDER BY attnum)
                        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') columns (names, selected)
       WHERE relkind = 'r' AND c.oid >= 16384
         AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
      """;

  private final ClusterConfig config;
  private final Address server;
  private final String copyName;
  private final PostgresInstallation installation;
  private final Connection original;
  private final List<String> userRoles;
  private final String filePrefix = "copy-" + UUID.randomUUID();

  private DatabaseCopier(ClusterConfig config, Address server, String copyName, Connection original)
      throws IOException, SQLException {
    this.config = config;
    this.server = server;
    this.copyName = copyName;
    this.original = original;
    installation = PostgresInstallation.findInstallation(config, server);
    userRoles =
        Queries.queryColumn(
            original,
            String.class,
            "SELECT rolname::text FROM pg_roles WHERE NOT rolsuper AND rolname <> ? AND pg_has_role(oid, 'kiloshard_read_only', 'MEMBER')",
            COPIER_NAME);
  }

  static void copyDatabase(ClusterConfig config, Address server, String copyName)
      throws IOException, SQLException {
    try (Connection original = openConnection(config, server, DATABASE_NAME, SUPERUSER_NAME)) {
      new DatabaseCopier(config, server, copyName, original).copyAsOwners();
    }
  }

  private void copyAsOwners() throws IOException, SQLException {
    Queries.execute(original, "DROP ROLE IF EXISTS " + COPIER_NAME);
    Queries.execute(
        original,
        "CREATE ROLE %s LOGIN IN ROLE %s"
            .formatted(
                COPIER_NAME,
                String.join(", ", userRoles.stream().map(SqlText::quoteIdentifier).toList())));
    try {
      original
          .unwrap(PGConnection.class)
          .alterUserPassword(
              COPIER_NAME, config.deriveShardPassword(COPIER_NAME).toCharArray(), "scram-sha-256");
      runTool(
          SUPERUSER_NAME,
          DATABASE_NAME,
          "pg_dump",
          "--schema-only",
          "--format=custom",
          "--file=" + getToolPath("dump"));
      List<String> privilegeEntries = new ArrayList<>(restoreSection("pre-data"));
      copyRows();
      privilegeEntries.addAll(restoreSection("post-data"));
      restoreEntries(SUPERUSER_NAME, privilegeEntries);
    } finally {
      Files.deleteIfExists(getFile("dump"));
      Files.deleteIfExists(getFile("list"));
      Queries.execute(original, "DROP ROLE " + COPIER_NAME);
    }
  }

  /** Returns the users' privileges, which must come last because they can restrict an owner. */
  private List<String> restoreSection(String section) throws IOException, SQLException {
    String listing =
        PostgresInstallation.runToCompletion(
            installation.createProcess(
                "pg_restore",
                config.getSocketDirectory(),
                "--list",
                "--section=" + section,
                getToolPath("dump")),
            "");
    var privilegeEntries = new ArrayList<String>();
    var pendingEntries = new ArrayList<String>();
    String pendingOwner = SUPERUSER_NAME;
    for (Matcher entry : listing.lines().map(ENTRY::matcher).filter(Matcher::matches).toList()) {
      String owner = findOwner(entry);
      if (!owner.equals(SUPERUSER_NAME) && entry.group(1).matches("(?s)(DEFAULT )?ACL .*")) {
        privilegeEntries.add(entry.group());
        continue;
      }
      if (!owner.equals(pendingOwner)) {
        restoreEntries(pendingOwner, pendingEntries);
        pendingEntries.clear();
        pendingOwner = owner;
      }
      pendingEntries.add(entry.group());
    }
    restoreEntries(pendingOwner, pendingEntries);
    return privilegeEntries;
  }

  private String findOwner(Matcher entry) throws SQLException {
    Matcher extension = EXTENSION_ENTRY.matcher(entry.group(1));
    String owner =
        extension.matches()
            ? Queries.queryValue(
                original,
                String.class,
                "SELECT pg_get_userbyid(extowner)::text FROM pg_extension WHERE extname = ?",
                extension.group(1))
            : entry.group(2);
    return owner.isEmpty()
        ? ShardRoles.OWNER_ROLE
        : userRoles.contains(owner) ? owner : SUPERUSER_NAME;
  }

  private void restoreEntries(String owner, List<String> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    // Only the numbers are read, and a long line would be taken for several.
    installation.writePrivateFile(
        getFile("list"),
        String.join(
                "\n", entries.stream().map(line -> line.substring(0, line.indexOf(';'))).toList())
            + "\n");
    runTool(
        owner.equals(SUPERUSER_NAME) ? SUPERUSER_NAME : COPIER_NAME,
        copyName,
        "pg_restore",
        "--exit-on-error",
        "--role=" + owner,
        "--use-list=" + getToolPath("list"),
        getToolPath("dump"));
  }

  /** Rows go through the root of their partitions, whose bounds the locale can reorder. */
  private void copyRows() throws SQLException {
    try (Connection copy = openConnection(config, server, copyName, SUPERUSER_NAME);
        Connection userReader = openConnection(config, server, DATABASE_NAME, COPIER_NAME);
        Connection userWriter = openConnection(config, server, copyName, COPIER_NAME);
        Statement statement = original.createStatement()) {
      for (ResultSet table = statement.executeQuery(LIST_TABLES_SQL); table.next(); ) {
        String owner = table.getString(1);
        if (userRoles.contains(owner)) {
          Queries.execute(userWriter, "SELECT pg_catalog.set_config('role', ?, false)", owner);
          RowCopier.copyRows(userReader, table.getString(2), userWriter, table.getString(3));
        } else {
          RowCopier.copyRows(original, table.getString(2), copy, table.getString(3));
        }
      }
      List<String> sequenceNames =
          Queries.queryColumn(
              original, String.class, "SELECT seqrelid::regclass::text FROM pg_sequence");
      for (String name : sequenceNames) {
        Queries.execute(
            copy,
            "SELECT " + SequencePositions.listSetvalCalls(original, List.of(name)).getFirst());
      }
    }
  }

  private void runTool(String user, String databaseName, String program, String... arguments)
      throws IOException {
    ProcessBuilder process =
        new SuperuserTools(config, installation)
            .createProcess(program, config.getSocketDirectory(), arguments);
    process
        .command()
        .add(
            "--dbname=%s dbname=%s user=%s"
                .formatted(Replication.formatConnectionString(config, server), databaseName, user));
    process.environment().put("PGPASSWORD", config.deriveShardPassword(user));
    PostgresInstallation.runToCompletion(process, "");
  }

  private Path getFile(String suffix) {
    return config.getSocketDirectory().resolve(filePrefix + "." + suffix);
  }

  private String getToolPath(String suffix) throws IOException {
    installation.createPrivateDirectory(config.getSocketDirectory());
    return installation.getProcessPath(config.getSocketDirectory())
        + "/"
        + getFile(suffix).getFileName();
  }

  private static Connection openConnection(
      ClusterConfig config, Address server, String databaseName, String user) throws SQLException {
    Properties properties = config.createSuperuserProperties();
    properties.setProperty("user", user);
    properties.setProperty("password", config.deriveShardPassword(user));
    Connection connection =
        SuperuserConnections.openConnection(properties, server, databaseName, NO_TIMEOUT);
    try {
      if (user.equals(SUPERUSER_NAME)) {
        Queries.execute(connection, ExactText.formatSetStatements());
      } else {
        TransferSettings.applySettings(connection);
      }
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }
}
