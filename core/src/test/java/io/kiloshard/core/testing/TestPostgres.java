package io.kiloshard.core.testing;

import static io.kiloshard.core.config.ClusterConfig.DATABASE_NAME;
import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/**
 * A temporary PostgreSQL server that looks like an empty shard: database "kiloshard", superuser
 * "kiloshard_admin", SCRAM, logical WAL and prepared transactions.
 */
public final class TestPostgres implements AutoCloseable {
  public static final String HOST = "127.0.0.1";

  /** The cluster secret from which {@link #PASSWORD} is derived. */
  public static final String CLUSTER_SECRET = "test-secret-test-secret-test-secret";

  public static final String PASSWORD =
      ClusterConfig.createLocal(CLUSTER_SECRET, Path.of("."), List.of(), List.of())
          .deriveShardPassword(SUPERUSER_NAME);

  private final PostgresInstallation installation = PostgresInstallation.findInstallation();
  private final PortBlock ports = PortBlock.reserve();
  private final Path directory = Files.createTempDirectory(Path.of("/tmp"), "kiloshard-postgres");
  private Process process;

  private TestPostgres() throws IOException {}

  /** Starts a server. Each of {@code settings} is an additional line of postgresql.conf. */
  public static TestPostgres start(String... settings) {
    try {
      TestPostgres postgres = new TestPostgres();
      Runtime.getRuntime().addShutdownHook(new Thread(postgres::close));
      postgres.initializeDirectory(settings);
      postgres.startServer();
      return postgres;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int getPort() {
    return ports.getPort(0);
  }

  /** Returns the data directory, which also holds the Unix socket and server.log. */
  public Path getDirectory() {
    return directory;
  }

  /** Returns a libpq URL with the superuser's credentials. */
  public String getUrl() {
    return "postgresql://%s:%s@%s:%d/%s"
        .formatted(SUPERUSER_NAME, PASSWORD, HOST, getPort(), DATABASE_NAME);
  }

  /** Opens a superuser connection. */
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s".formatted(HOST, getPort(), DATABASE_NAME),
        SUPERUSER_NAME,
        PASSWORD);
  }

  /** Starts the stopped server and waits until it accepts connections. */
  public void startServer() throws IOException {
    Path logFile = directory.resolve("server.log");
    process =
        installation
            .createProcess("postgres", directory)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    Polling.waitUntil("PostgreSQL accepts connections", () -> !process.isAlive() || canConnect());
    if (!process.isAlive()) {
      throw new IOException("PostgreSQL exited: " + Files.readString(logFile));
    }
  }

  /** Stops the server without a checkpoint, so that the next start runs crash recovery. */
  public void stopServer() throws IOException {
    if (process != null && process.isAlive()) {
      PostgresInstallation.runToCompletion(
          installation.createProcess("pg_ctl", directory, "stop", "--mode=immediate"), "");
      process.onExit().join();
    }
  }

  @Override
  public synchronized void close() {
    try (ports) {
      stopServer();
      DurableFiles.deleteTree(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean canConnect() throws SQLException {
    try (Connection connection = openConnection()) {
      return connection.isValid(0);
    }
  }

  private void initializeDirectory(String... settings) throws IOException {
    installation.initializeDirectory(directory, SUPERUSER_NAME, PASSWORD, 4);
    installation.executeOffline(
        directory,
        /* maxConnections= */ 100,
        DatabaseLocale.DEFAULT.formatCreateDatabase(DATABASE_NAME));
    String configuration =
        """
        listen_addresses = '%s'
        port = %d
        unix_socket_directories = '%s'
        shared_buffers = 32MB
        fsync = off
        wal_level = logical
        max_prepared_transactions = 100
        timezone = 'UTC'
        %s
        """
            .formatted(HOST, getPort(), directory, String.join("\n", settings));
    Files.writeString(
        directory.resolve("postgresql.conf"), configuration, StandardOpenOption.APPEND);
  }
}
