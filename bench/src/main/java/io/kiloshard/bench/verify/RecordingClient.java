package io.kiloshard.bench.verify;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.postgres.Queries;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.replication.LogSequenceNumber;

/** A pgjdbc client that sends each request to a random endpoint and records it. Not thread-safe. */
final class RecordingClient implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 20;
  private static final Duration ERROR_BACKOFF = Duration.ofMillis(20);
  private static final String CONNECTION_FAILURE = "08006";

  /** The statements of one operation. */
  @FunctionalInterface
  interface Request {
    List<long[]> send() throws SQLException, InterruptedException;
  }

  private final List<Endpoint> endpoints;
  private final History history;
  private final RandomGenerator random;
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private Endpoint endpoint;

  /** Whether the last message that was sent can commit a write. */
  private boolean mayCommit;

  RecordingClient(List<Endpoint> endpoints, History history, RandomGenerator random) {
    this.endpoints = endpoints;
    this.history = history;
    this.random = random;
    endpoint = endpoints.getFirst();
  }

  Operation recordOperation(OperationType type, long[] arguments, Request request)
      throws InterruptedException {
    switchEndpoint();
    mayCommit = false;
    long startNanos = history.getElapsedNanos();
    var outcome = Operation.Outcome.ACKNOWLEDGED;
    List<long[]> rows = List.of();
    String error = null;
    try {
      rows = request.send();
    } catch (SQLException e) {
      String sqlState = Objects.requireNonNullElse(e.getSQLState(), CONNECTION_FAILURE);
      outcome =
          mayCommit && sqlState.startsWith("08")
              ? Operation.Outcome.UNKNOWN
              : Operation.Outcome.NOT_APPLIED;
      error = sqlState + " " + e.getMessage();
    }
    var operation =
        new Operation(type, arguments, startNanos, history.getElapsedNanos(), outcome, rows, error);
    history.addOperation(operation);
    if (!operation.isAcknowledged()) {
      Thread.sleep(ERROR_BACKOFF);
    }
    return operation;
  }

  /** Records {@code rows} that have just arrived, without a request of their own. */
  void recordResult(OperationType type, long[] arguments, List<long[]> rows) {
    long nanos = history.getElapsedNanos();
    history.addOperation(
        new Operation(type, arguments, nanos, nanos, Operation.Outcome.ACKNOWLEDGED, rows, null));
  }

  Connection openReplicationConnection() throws SQLException {
    return endpoint.openReplicationConnection(TIMEOUT_SECONDS);
  }

  long readCurrentLsn() throws SQLException {
    return LogSequenceNumber.valueOf(
            Queries.queryValue(getConnection(), String.class, "SELECT pg_current_wal_lsn()::text"))
        .asLong();
  }

  void switchEndpoint() {
    endpoint = endpoints.get(random.nextInt(endpoints.size()));
  }

  /** Runs a statement with bigint parameters and columns. In a transaction, rows use a portal. */
  List<long[]> executeStatement(String sql, long... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      statement.setFetchSize(sql.startsWith("SELECT") ? random.nextInt(5, 50) : 0);
      return statement.execute() ? readRows(statement.getResultSet()) : List.of();
    }
  }

  /** Runs a write with bigint parameters, and returns its row count. */
  int executeUpdate(String sql, long... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  private PreparedStatement prepareStatement(String sql, long... parameters) throws SQLException {
    Connection connection = getConnection();
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setLong(index + 1, parameters[index]);
    }
    mayCommit = connection.getAutoCommit();
    return statement;
  }

  /** Runs a query with bigint columns, which pgjdbc then always requests as text. */
  List<long[]> executeUnprepared(String sql) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      return readRows(statement.executeQuery(sql));
    }
  }

  /** Runs a statement and ignores its result. */
  void executeCommand(String sql) throws SQLException {
    Connection connection = getConnection();
    try (Statement statement = connection.createStatement()) {
      mayCommit = connection.getAutoCommit();
      statement.execute(sql);
    }
  }

  /** Releases the advisory locks of the last operation's session, or else ends that session. */
  void releaseSessionLocks() {
    Connection connection = connections.get(endpoint);
    if (connection != null) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("SELECT pg_advisory_unlock_all()");
      } catch (SQLException e) {
        closeAfterError(connection, e);
      }
    }
  }

  long getElapsedNanos() {
    return history.getElapsedNanos();
  }

  List<long[]> copyOut(String sql) throws SQLException {
    Connection connection = getConnection();
    var output = new StringWriter();
    try {
      connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (SQLException e) {
      closeAfterError(connection, e);
      throw e;
    }
    return output
        .toString()
        .lines()
        .map(line -> Arrays.stream(line.split("\t", -1)).mapToLong(Long::parseLong).toArray())
        .toList();
  }

  List<long[]> copyIn(String sql, String data) throws SQLException {
    Connection connection = getConnection();
    try {
      CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
      byte[] bytes = data.getBytes(StandardCharsets.UTF_8);
      copy.writeToCopy(bytes, 0, bytes.length);
      mayCommit = connection.getAutoCommit();
      copy.endCopy();
    } catch (SQLException e) {
      // After an I/O error, pgjdbc can leave the connection open and in COPY mode.
      closeAfterError(connection, e);
      throw e;
    }
    return List.of();
  }

  /** Commits the statements of {@code body}, or rolls them back if it throws. */
  List<long[]> runTransaction(Request body) throws SQLException, InterruptedException {
    Connection connection = getConnection();
    connection.setAutoCommit(false);
    try {
      List<long[]> rows = body.send();
      mayCommit = true;
      connection.commit();
      connection.setAutoCommit(true);
      return rows;
    } catch (SQLException e) {
      try {
        connection.rollback();
        connection.setAutoCommit(true);
      } catch (SQLException rollbackError) {
        e.addSuppressed(rollbackError);
        closeAfterError(connection, e);
      }
      throw e;
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections.values()) {
      // Unlike close(), this writes nothing, so it cannot fail on a socket whose peer has exited.
      connection.abort(Runnable::run);
    }
  }

  private Connection getConnection() throws SQLException {
    Connection connection = connections.get(endpoint);
    if (connection == null || connection.isClosed()) {
      connection = endpoint.openConnection(TIMEOUT_SECONDS);
      connections.put(endpoint, connection);
    }
    return connection;
  }

  /** A failure to close must not replace {@code error}, which decides the outcome. */
  private static void closeAfterError(Connection connection, SQLException error) {
    try {
      connection.close();
    } catch (SQLException closeError) {
      error.addSuppressed(closeError);
    }
  }

  private static List<long[]> readRows(ResultSet result) throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    var rows = new ArrayList<long[]>();
    while (result.next()) {
      long[] row = new long[columnCount];
      for (int index = 0; index < columnCount; index++) {
        row[index] = result.getLong(index + 1);
      }
      rows.add(row);
    }
    return rows;
  }
}
